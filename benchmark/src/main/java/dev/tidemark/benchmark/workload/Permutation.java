package dev.tidemark.benchmark.workload;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A pseudorandom permutation of {@code [0, size)} without a table: a cycle-walked Feistel network.
 */
final class Permutation {
  private static final int ROUND_COUNT = 4;

  private final int size;
  private final int halfBits;
  private final long key;

  Permutation(int size, long key) {
    this.size = size;
    this.key = key;
    halfBits = (Integer.SIZE - Integer.numberOfLeadingZeros(size) + 1) / 2;
  }

  int get(int index) {
    long mask = (1L << halfBits) - 1;
    long value = index;
    do {
      long left = value >>> halfBits;
      long right = value & mask;
      for (long round = 0; round < ROUND_COUNT; round++) {
        long next = left ^ (mix(key + (round << Integer.SIZE) + right) & mask);
        left = right;
        right = next;
      }
      value = left << halfBits | right;
    } while (value >= size);
    return (int) value;
  }

  private static long mix(long value) {
    return HashCommon.murmurHash3(value);
  }
}
