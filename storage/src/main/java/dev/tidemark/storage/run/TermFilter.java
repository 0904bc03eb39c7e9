package dev.tidemark.storage.run;

import it.unimi.dsi.fastutil.longs.LongList;

/** A Bloom filter of the terms of one run. Each term sets five bits of one word. */
record TermFilter(long[] words) {
  /** For about 1.5% of false positives. */
  private static final int TERMS_PER_WORD = 6;

  private static final int BITS_PER_TERM = 5;

  static TermFilter createFromHashes(LongList termHashes) {
    TermFilter filter = new TermFilter(new long[termHashes.size() / TERMS_PER_WORD + 1]);
    termHashes.forEach(
        (long hash) -> filter.words[filter.findWordIndex(hash)] |= computeMask(hash));
    return filter;
  }

  boolean mayContainTerm(long termHash) {
    long mask = computeMask(termHash);
    return (words[findWordIndex(termHash)] & mask) == mask;
  }

  private int findWordIndex(long termHash) {
    return (int) (((termHash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static long computeMask(long termHash) {
    long mask = 0;
    for (int index = 0; index < BITS_PER_TERM; index++) {
      mask |= 1L << (termHash >>> (6 * index));
    }
    return mask;
  }
}
