package dev.tidemark.server.copy;

import dev.tidemark.storage.ObjectStore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Admits one large version at a time to one end of the repairs, which hold each whole and outside
 * the heap's shares. The two ends need separate locks, since servers repair each other.
 * Thread-safe.
 */
final class LargeVersionLock {
  private final Lock lock = new ReentrantLock(/* fair= */ true);

  /** Runs {@code load}, whose version has up to {@code sizeBytes}. */
  <T> T runLoad(long sizeBytes, Supplier<T> load) {
    if (sizeBytes <= ObjectStore.MAX_SCANNED_BYTES) {
      return load.get();
    }
    lock.lock();
    try {
      return load.get();
    } finally {
      lock.unlock();
    }
  }
}
