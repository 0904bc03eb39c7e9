package dev.tidemark.storage.run;

import dev.tidemark.protocol.Limits;
import java.util.stream.LongStream;

/**
 * Consecutive OIDs, whose {@link Slot}s commits fill in order. After its flush, a table is filled
 * again with a new generation.
 *
 * @param generation the tick at which it was started
 * @param sealedCount the number of its used slots, or 0 while commits still fill it
 */
record LogTable(long firstOid, int capacity, long generation, int sealedCount) {
  static final int MAX_CAPACITY = 1024;

  static LogTable decode(PayloadReader payload) {
    long firstOid = payload.getLong(Limits.MAX_OID - MAX_CAPACITY);
    int capacity = payload.getInt(MAX_CAPACITY);
    PayloadReader.checkCondition(capacity > 0, "a table has no slot");
    return new LogTable(
        firstOid, capacity, payload.getLong(Long.MAX_VALUE / 2), payload.getInt(capacity));
  }

  void encode(PayloadWriter payload) {
    payload.putVarint(firstOid).putVarint(capacity).putVarint(generation).putVarint(sealedCount);
  }

  LogTable withSealedCount(int count) {
    return new LogTable(firstOid, capacity, generation, count);
  }

  long[] listOids(int startIndex, int endIndex) {
    return LongStream.range(firstOid + startIndex, firstOid + endIndex).toArray();
  }

  /** Each slot refers to the next, so that the root needs one reference for a table. */
  long[] listSlotReferences(int index) {
    return index + 1 < capacity ? new long[] {firstOid + index + 1} : new long[0];
  }
}
