package dev.tidemark.base;

/**
 * Admits a version to a cache at its second read. It is a direct-mapped table of the hashes of
 * recently read versions. Threads share it without synchronization: a lost update only costs a
 * miss.
 */
public final class RepeatFilter {
  private static final int MIN_SLOT_COUNT = 1 << 8;
  private static final int MAX_SLOT_COUNT = 1 << 22;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** Set in a new hash, which survives one collision: two versions could keep each other out. */
  private static final int SECOND_CHANCE_BIT = 1;

  private final char[] hashes;

  /** Remembers about {@code versionCount} versions. */
  public RepeatFilter(long versionCount) {
    hashes = new char[Math.clamp(versionCount, MIN_SLOT_COUNT, MAX_SLOT_COUNT)];
  }

  /** Records a read, and returns whether it probably repeats a recent one. */
  public boolean recordRead(long oid, long startTid) {
    long mixed = (oid * GOLDEN_RATIO + startTid) * GOLDEN_RATIO;
    int index = (int) (((mixed >>> Integer.SIZE) * hashes.length) >>> Integer.SIZE);
    int hash = (char) (mixed >>> Character.SIZE) | SECOND_CHANCE_BIT;
    int stored = hashes[index];
    if ((stored | SECOND_CHANCE_BIT) == hash) {
      hashes[index] = 0;
      return true;
    }
    hashes[index] = (char) ((stored & SECOND_CHANCE_BIT) == 0 ? hash : stored ^ SECOND_CHANCE_BIT);
    return false;
  }
}
