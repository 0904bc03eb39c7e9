package dev.tidemark.benchmark.workload;

import java.time.Duration;

/**
 * What a transaction does, fixed before its first attempt so that retries touch the same objects.
 *
 * @param readOids loaded first, in this order
 * @param updatedOids distinct objects that are loaded next, then updated
 * @param createdSizes the size of each new object
 * @param deletedOids distinct objects that are loaded last, then deleted if they exist
 * @param batchSize objects in each load call; 1 makes each load wait for the previous one
 * @param latest whether a read-only transaction needs every commit saved before it began
 * @param pause how long a read-only transaction waits after each load call
 */
public record TransactionPlan(
    long[] readOids,
    long[] updatedOids,
    int[] createdSizes,
    long[] deletedOids,
    int batchSize,
    boolean latest,
    Duration pause) {
  static final long[] NO_OIDS = {};
  static final int[] NO_SIZES = {};

  public static TransactionPlan createRead(
      long[] oids, int batchSize, boolean latest, Duration pause) {
    return new TransactionPlan(oids, NO_OIDS, NO_SIZES, NO_OIDS, batchSize, latest, pause);
  }

  static TransactionPlan createWrite(
      long[] readOids, long[] updatedOids, int[] createdSizes, long[] deletedOids, int batchSize) {
    return new TransactionPlan(
        readOids, updatedOids, createdSizes, deletedOids, batchSize, false, Duration.ZERO);
  }

  public boolean isReadOnly() {
    return getWriteCount() == 0;
  }

  public int getLoadCount() {
    return readOids.length + updatedOids.length + deletedOids.length;
  }

  public int getWriteCount() {
    return updatedOids.length + createdSizes.length + deletedOids.length;
  }
}
