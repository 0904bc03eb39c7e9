package dev.tidemark.testkit.checker;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Answers "the highest value among the attempts whose key is below a bound". Immutable. */
final class RunningMaximum {
  static final long NONE = Long.MIN_VALUE;

  private final long[] keys;
  private final long[] maxima;

  RunningMaximum(
      Stream<CommitAttempt> attempts,
      ToLongFunction<CommitAttempt> key,
      ToLongFunction<CommitAttempt> value) {
    CommitAttempt[] sorted = attempts.toArray(CommitAttempt[]::new);
    Arrays.parallelSort(sorted, Comparator.comparingLong(key));
    keys = Arrays.stream(sorted).mapToLong(key).toArray();
    maxima = Arrays.stream(sorted).mapToLong(value).toArray();
    Arrays.parallelPrefix(maxima, Math::max);
  }

  long getMaximumBelow(long keyExclusive) {
    int count = countBelow(keys, keys.length, keyExclusive);
    return count == 0 ? NONE : maxima[count - 1];
  }

  /** Returns how many of the first {@code length} ascending values are below {@code bound}. */
  static int countBelow(long[] values, int length, long bound) {
    int low = 0;
    int high = length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (values[middle] < bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
