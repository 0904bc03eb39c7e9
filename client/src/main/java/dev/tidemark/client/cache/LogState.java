package dev.tidemark.client.cache;

import java.util.Arrays;

/**
 * What a checkpoint stores about a {@link RecordLog}. Immutable.
 *
 * @param saltAddresses ascending addresses at which a process started to append
 * @param salts each of those processes' random value
 */
record LogState(long tailAddress, long headAddress, long[] saltAddresses, long[] salts) {
  static final LogState EMPTY = new LogState(0, 0, new long[0], new long[0]);

  /** Returns the state in which a new process appends with {@code salt}. */
  LogState withNewSalt(long salt) {
    int first = Math.max(0, findSaltIndex(tailAddress));
    int end = findSaltIndex(headAddress - 1) + 1;
    int keptCount = Math.max(0, end - first);
    long[] newAddresses = Arrays.copyOfRange(saltAddresses, first, first + keptCount + 1);
    long[] newSalts = Arrays.copyOfRange(salts, first, first + keptCount + 1);
    newAddresses[keptCount] = headAddress;
    newSalts[keptCount] = salt;
    return new LogState(tailAddress, headAddress, newAddresses, newSalts);
  }

  /** Returns the seed of the {@link RecordHeader} at {@code address}. */
  long getSeed(long address) {
    return address + salts[Math.max(0, findSaltIndex(address))];
  }

  private int findSaltIndex(long address) {
    int index = Arrays.binarySearch(saltAddresses, address);
    return index >= 0 ? index : -index - 2;
  }
}
