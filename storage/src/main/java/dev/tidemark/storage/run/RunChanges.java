package dev.tidemark.storage.run;

import dev.tidemark.base.Invariant;
import dev.tidemark.storage.run.EnvelopeBuffer.BufferedEnvelope;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one run map that one commit writes and deletes. New objects take the OIDs of
 * replaced ones where possible, because a store keeps an index entry for every OID forever.
 */
public final class RunChanges {
  /** Gets each changed object once. The slots of a table come as one range, to save memory. */
  public interface Visitor {
    void visitObject(long oid, BufferedEnvelope envelope, boolean created);

    /**
     * Gets {@code count} consecutive OIDs.
     *
     * @param envelopeSource returns the envelope of an OID, or null for a delete
     */
    void visitRange(
        long firstOid, int count, LongFunction<byte @Nullable []> envelopeSource, boolean created);
  }

  /** The merges that the commit starts read it from other threads. */
  final Map<Long, BufferedEnvelope> envelopes = new ConcurrentHashMap<>(2);

  private final RunCommit commit;
  private final long rootOid;
  private final LongArrayList freeOids = new LongArrayList(0);

  /** Their slots are unused, except for the first ones that {@link #envelopes} has. */
  private final List<LogTable> createdTables = new ArrayList<>(0);

  private long firstCreatedOid = Long.MAX_VALUE;

  RunChanges(RunCommit commit, long rootOid) {
    this.commit = commit;
    this.rootOid = rootOid;
  }

  public void visitObjects(Visitor visitor) {
    envelopes.forEach(
        (oid, envelope) -> visitor.visitObject(oid, envelope, oid >= firstCreatedOid));
    createdTables.forEach(table -> visitUnusedSlots(table, rootOid, visitor));
    long[] oids = freeOids.toLongArray();
    Arrays.sort(oids);
    for (int start = 0, end = 1; start < oids.length; start = end++) {
      while (end < oids.length && oids[end] == oids[end - 1] + 1 && oids[end] != firstCreatedOid) {
        end++;
      }
      visitor.visitRange(oids[start], end - start, _ -> null, oids[start] >= firstCreatedOid);
    }
  }

  /** The source that {@code visitor} gets must not retain this object. */
  private void visitUnusedSlots(LogTable table, long rootOid, Visitor visitor) {
    int usedCount = 0;
    while (usedCount < table.capacity() && envelopes.containsKey(table.firstOid() + usedCount)) {
      usedCount++;
    }
    if (usedCount < table.capacity()) {
      visitor.visitRange(
          table.firstOid() + usedCount,
          table.capacity() - usedCount,
          oid -> Slot.UNUSED.encodeEnvelope(table, (int) (oid - table.firstOid()), rootOid),
          true);
    }
  }

  void writeObject(long oid, byte[] envelope) {
    envelopes.put(oid, commit.buffer.addEnvelope(envelope));
  }

  long createObject(byte[] envelope) {
    long oid = freeOids.isEmpty() ? allocateOid() : freeOids.popLong();
    writeObject(oid, envelope);
    return oid;
  }

  void deleteObject(long oid) {
    envelopes.remove(oid);
    freeOids.add(oid);
  }

  LogTable createTable(int slotCount, long generation) {
    LogTable table = new LogTable(allocateOid(), slotCount, generation, 0);
    for (int index = 1; index < slotCount; index++) {
      long oid = allocateOid();
      Invariant.check(
          oid == table.firstOid() + index,
          "the OIDs of a table are consecutive",
          oid,
          table.firstOid());
    }
    commit.createdSlotCount += slotCount;
    createdTables.add(table);
    return table;
  }

  void deleteTable(LogTable table) {
    createdTables.removeIf(created -> created.firstOid() == table.firstOid());
    Arrays.stream(table.listOids(0, table.capacity())).forEach(this::deleteObject);
  }

  /** Returns an OID that was never used. The OIDs of consecutive calls are consecutive. */
  private long allocateOid() {
    long oid = commit.oidAllocator.getAsLong();
    firstCreatedOid = Math.min(firstCreatedOid, oid);
    return oid;
  }
}
