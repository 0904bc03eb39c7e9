package dev.tidemark.objects;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A direct-mapped table of the hashes of recently decoded versions. Threads share it without
 * synchronization: a lost update only costs a decoding.
 */
final class RepeatFilter {
  private static final int MIN_SLOT_COUNT = 1 << 8;
  private static final int MAX_SLOT_COUNT = 1 << 22;

  private final short[] hashes;

  RepeatFilter(long versionCount) {
    hashes =
        new short
            [HashCommon.nextPowerOfTwo(Math.clamp(versionCount, MIN_SLOT_COUNT, MAX_SLOT_COUNT))];
  }

  /** Adds a version, and returns whether it was probably present. */
  boolean testAndAdd(long oid, long startTid) {
    long hash = HashCommon.murmurHash3(HashCommon.mix(oid) + startTid);
    int index = (int) (hash >>> Short.SIZE) & (hashes.length - 1);
    boolean isPresent = hashes[index] == (short) hash;
    // Two versions that alternate in one slot would otherwise keep each other out.
    if (hashes[index] == 0 || ThreadLocalRandom.current().nextBoolean()) {
      hashes[index] = (short) hash;
    }
    if (isPresent) {
      hashes[index] = 0;
    }
    return isPresent;
  }
}
