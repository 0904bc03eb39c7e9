package dev.tidemark.benchmark.promises;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/** What the clients of one process tell each other outside the database. It is thread-safe. */
final class SharedValues {
  private final AtomicLong highestTid = new AtomicLong();
  private final AtomicLongArray recentTids = new AtomicLongArray(256);
  private final AtomicLongArray recentOids = new AtomicLongArray(4);

  /** {@code tid} is {@link Event#NONE} for an unsaved commit. */
  void addSavedTid(long tid) {
    highestTid.accumulateAndGet(tid, Math::max);
    recentTids.set(chooseIndex(recentTids), tid);
  }

  long getHighestTid() {
    return highestTid.get();
  }

  long chooseRecentTid(long defaultTid) {
    long tid = recentTids.get(chooseIndex(recentTids));
    return tid == Event.NONE ? defaultTid : tid;
  }

  /** Publishes an OID before its object is created, so that other clients cache its absence. */
  void addRecentOid(long oid) {
    recentOids.set(chooseIndex(recentOids), oid);
  }

  long[] chooseRecentOids() {
    return LongStream.generate(() -> recentOids.get(chooseIndex(recentOids)))
        .limit(2)
        .filter(oid -> oid != 0)
        .toArray();
  }

  private static int chooseIndex(AtomicLongArray array) {
    return ThreadLocalRandom.current().nextInt(array.length());
  }
}
