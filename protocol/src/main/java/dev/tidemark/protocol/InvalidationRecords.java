package dev.tidemark.protocol;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;

/**
 * The encoding of invalidations, shared by the change log and the wire. Records are self-contained,
 * so a batch is their concatenation.
 *
 * <pre>
 * commit:      tid:8  oidCount:varint (1 or more)  oidDelta:varint ...
 * epoch start: tid:8  0                            epochId:16
 * </pre>
 */
public final class InvalidationRecords {
  /** A longer batch is a single record. */
  public static final int MAX_BATCH_BYTES = 128 << 10;

  /** Receives the records of a batch in TID order. */
  public interface Visitor {
    void visitOid(long tid, long oid);

    /** Called after the last OID of the commit {@code tid}. */
    default void visitCommitEnd(long tid) {}

    default void visitEpochStart(long tid, UUID epochId) {}
  }

  private InvalidationRecords() {}

  /** Encodes a commit of one or more {@code oids}, given in ascending order. */
  public static byte[] encodeCommit(long tid, long[] oids) {
    Invariant.check(oids.length > 0, "a commit changes at least one object");
    // The deltas sum up to the OIDs' span, so a dense commit needs about a byte for each.
    long deltaBytes =
        Math.min(
            (long) Varints.MAX_BYTES * oids.length,
            oids.length + (oids[oids.length - 1] - oids[0]) / 128);
    ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES + 2 * Varints.MAX_BYTES + (int) deltaBytes);
    Varints.put(buffer.putLong(tid), oids.length);
    long previousOid = 0;
    for (long oid : oids) {
      Varints.put(buffer, oid - previousOid);
      previousOid = oid;
    }
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  public static byte[] encodeEpochStart(long tid, UUID epochId) {
    return ByteBuffer.allocate(3 * Long.BYTES + 1)
        .putLong(tid)
        .put((byte) 0)
        .putLong(epochId.getMostSignificantBits())
        .putLong(epochId.getLeastSignificantBits())
        .array();
  }

  /** Returns the TID of the first of one or more {@code records}. */
  public static long getFirstTid(byte[] records) {
    return ByteBuffer.wrap(records).getLong();
  }

  public static void decode(byte[] records, Visitor visitor) {
    InvalidationReader reader = new InvalidationReader(records);
    while (reader.advanceToRecord()) {
      UUID epochId = reader.getStartedEpochId();
      if (epochId != null) {
        visitor.visitEpochStart(reader.getTid(), epochId);
        continue;
      }
      while (reader.hasOid()) {
        visitor.visitOid(reader.getTid(), reader.readOid());
      }
      visitor.visitCommitEnd(reader.getTid());
    }
  }
}
