package dev.tidemark.client.cache;

/** The cache's hash function. Stored record headers depend on it. */
final class Hashing {
  private Hashing() {}

  /** A bijection in which every input bit affects the upper 40 bits of the result. */
  static long mixBits(long value) {
    long product = value * 0x9e3779b97f4a7c15L;
    return (product ^ (product >>> 32)) * 0xd6e8feb86659fd93L;
  }
}
