package dev.tidemark.storage.run;

import dev.tidemark.storage.run.EnvelopeBuffer.BufferedEnvelope;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one run map that one commit writes and deletes. New objects take the OIDs of
 * replaced ones where possible, because a store keeps an index entry for every OID forever.
 */
public final class RunChanges {
  /** Gets each changed object. */
  public interface Visitor {
    /** {@code envelope} is null for a delete. */
    void visitObject(long oid, @Nullable BufferedEnvelope envelope, boolean created);
  }

  /** The merges that the commit starts read it from other threads. */
  final Map<Long, BufferedEnvelope> envelopes = new ConcurrentHashMap<>(2);

  private final EnvelopeBuffer buffer;
  private final LongSupplier oidAllocator;
  private final LongArrayList freeOids = new LongArrayList(0);
  private long firstCreatedOid = Long.MAX_VALUE;

  RunChanges(EnvelopeBuffer buffer, LongSupplier oidAllocator) {
    this.buffer = buffer;
    this.oidAllocator = oidAllocator;
  }

  public void visitObjects(Visitor visitor) {
    envelopes.forEach(
        (oid, envelope) -> visitor.visitObject(oid, envelope, oid >= firstCreatedOid));
    freeOids.forEach((long oid) -> visitor.visitObject(oid, null, oid >= firstCreatedOid));
  }

  void writeObject(long oid, byte[] envelope) {
    envelopes.put(oid, buffer.addEnvelope(envelope));
  }

  long createObject(byte[] envelope) {
    long oid = freeOids.isEmpty() ? allocateOid() : freeOids.popLong();
    writeObject(oid, envelope);
    return oid;
  }

  /** Returns an OID that was never used. The OIDs of consecutive calls are consecutive. */
  long allocateOid() {
    long oid = oidAllocator.getAsLong();
    firstCreatedOid = Math.min(firstCreatedOid, oid);
    return oid;
  }

  void deleteObject(long oid) {
    envelopes.remove(oid);
    freeOids.add(oid);
  }
}
