package dev.tidemark.testkit.simulation;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The only source of randomness in a run. */
final class SeededRandom implements RandomGenerator {
  private final SplittableRandom random;

  SeededRandom(long seed) {
    random = new SplittableRandom(seed);
  }

  static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  boolean isHit(double probability) {
    return nextDouble() < probability;
  }

  <T> T choose(List<T> options) {
    return options.get(nextInt(options.size()));
  }

  int choose(int... options) {
    return options[nextInt(options.length)];
  }

  double choose(double... options) {
    return options[nextInt(options.length)];
  }

  /** Returns a duration whose logarithm is uniform, so that every time scale is as likely. */
  long nextDurationNanos(long minMillis, long maxMillis) {
    return (long)
        (toNanos(minMillis) * StrictMath.pow((double) maxMillis / minMillis, nextDouble()));
  }
}
