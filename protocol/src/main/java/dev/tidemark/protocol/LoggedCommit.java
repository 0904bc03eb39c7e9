package dev.tidemark.protocol;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * One commit of the change log.
 *
 * @param invalidation one of the {@link InvalidationRecords}
 */
public record LoggedCommit(byte[] invalidation, CommitRecord record) {
  private static final int OVERHEAD_BYTES = 96;

  /** Returns about how much heap it takes. */
  public long getSizeBytes() {
    return (long) OVERHEAD_BYTES + invalidation.length + record.getBytes().length;
  }

  public long getTid() {
    return InvalidationRecords.getFirstTid(invalidation);
  }

  /** Returns the changed objects and nodes, in ascending order. */
  public long[] listInvalidatedOids() {
    LongArrayList oids = new LongArrayList();
    InvalidationRecords.decode(invalidation, (_, oid) -> oids.add(oid));
    return oids.toLongArray();
  }
}
