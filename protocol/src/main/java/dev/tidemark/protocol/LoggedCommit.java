package dev.tidemark.protocol;

import java.util.stream.LongStream;

/**
 * One commit of the change log.
 *
 * @param invalidation one of the {@link InvalidationRecords}
 */
public record LoggedCommit(byte[] invalidation, CommitRecord record) {
  public long getTid() {
    return InvalidationRecords.getFirstTid(invalidation);
  }

  /** Returns the changed objects and nodes, in ascending order. */
  public long[] listInvalidatedOids() {
    LongStream.Builder oids = LongStream.builder();
    InvalidationRecords.decode(invalidation, (_, oid) -> oids.add(oid));
    return oids.build().toArray();
  }
}
