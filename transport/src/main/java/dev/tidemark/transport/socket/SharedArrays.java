package dev.tidemark.transport.socket;

import java.util.IdentityHashMap;

/** Counts the connections of all event loops that refer to each array. Thread-safe. */
final class SharedArrays {
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();

  synchronized void addReference(byte[] array) {
    referenceCounts.merge(array, 1, Integer::sum);
  }

  synchronized void removeReference(byte[] array) {
    referenceCounts.computeIfPresent(array, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Returns the length of {@code array} divided by its reference count. */
  synchronized int getBytesPerReference(byte[] array) {
    return Math.ceilDiv(array.length, referenceCounts.getOrDefault(array, 1));
  }
}
