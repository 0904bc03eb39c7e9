package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;

/**
 * The lowest and the highest <i>suffix</i> among some keys: the first eight bytes after the term,
 * as an unsigned number. In a word index sorted by date they tell the oldest and the newest
 * article, so a search for the newest matches opens only the newest runs.
 */
record SuffixRange(long min, long max) {
  static final SuffixRange EMPTY = new SuffixRange(-1, 0);
  static final SuffixRange ALL = new SuffixRange(0, -1);

  /** Returns a range with the first eight bytes of each of {@code suffixes}. */
  static SuffixRange fromInterval(KeyInterval suffixes) {
    byte[] low = suffixes.lowKey();
    byte[] high = suffixes.highKey();
    return new SuffixRange(
        readSuffix(low, 0, low.length, 0),
        high == null ? ALL.max : readSuffix(high, 0, high.length, 0));
  }

  static long readSuffix(byte[] data, int keyOffset, int keyLength, int termLength) {
    return TreeEntry.readPrefix(data, keyOffset + termLength, keyLength - termLength);
  }

  /** Returns a number that is higher for a suffix that comes earlier in the given order. */
  static long computeRank(long suffix, boolean descending) {
    return (descending ? suffix : ~suffix) + Long.MIN_VALUE;
  }

  SuffixRange include(long suffix) {
    if (Long.compareUnsigned(suffix, min) < 0) {
      return new SuffixRange(suffix, Long.compareUnsigned(suffix, max) > 0 ? suffix : max);
    }
    return Long.compareUnsigned(suffix, max) > 0 ? new SuffixRange(min, suffix) : this;
  }

  SuffixRange include(SuffixRange other) {
    return other.equals(EMPTY) ? this : include(other.min).include(other.max);
  }

  boolean overlaps(SuffixRange other) {
    return Long.compareUnsigned(min, other.max) <= 0 && Long.compareUnsigned(other.min, max) <= 0;
  }

  /** Returns whether all suffixes come before the one with {@code rank}, in the given order. */
  boolean isBefore(long rank, boolean descending) {
    return computeRank(descending ? min : max, descending) > rank;
  }

  /** Returns the {@linkplain #computeRank rank} of the first suffix in the given order. */
  long getFirstRank(boolean descending) {
    return computeRank(descending ? max : min, descending);
  }
}
