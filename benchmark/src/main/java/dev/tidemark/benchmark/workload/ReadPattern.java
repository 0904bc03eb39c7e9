package dev.tidemark.benchmark.workload;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Which leaves the clients of a {@link VandelWorkload} read. Only {@link #SHARED} gives a score.
 *
 * @param clientCount the clients of all processes
 * @param workingSetCount the clients are divided into this many sets, each with leaves of its own
 * @param shiftCount returns how often the popular leaves have been replaced by others
 */
public record ReadPattern(int clientCount, int workingSetCount, LongSupplier shiftCount) {
  /** Every client reads by one ranking, which never changes. */
  public static final ReadPattern SHARED = new ReadPattern(1, 1, () -> 0);

  /** A prime, so that successive shifts make different leaves popular. */
  private static final long SHIFT_LEAF_COUNT = 104_729;

  /** Shifts at each multiple of {@code shiftInterval} of the wall clock, or never if that is 0. */
  public static ReadPattern create(int clientCount, int workingSetCount, Duration shiftInterval) {
    long intervalMillis = shiftInterval.toMillis();
    return new ReadPattern(
        clientCount,
        workingSetCount,
        () -> intervalMillis == 0 ? 0 : System.currentTimeMillis() / intervalMillis);
  }

  /** Returns the leaf that has {@code index} in the client's working set of {@code setSize}. */
  int findLeaf(int clientIndex, int index, int setSize) {
    int setIndex = (int) ((long) (clientIndex % clientCount) * workingSetCount / clientCount);
    return setIndex * setSize
        + Math.floorMod(index + shiftCount.getAsLong() * SHIFT_LEAF_COUNT, setSize);
  }
}
