package dev.tidemark.objects;

import java.time.Duration;

/**
 * Asks a thread to stop. A {@code CountDownLatch} that cannot allocate its queue node ignores the
 * timeout, also after the heap is free again, but a monitor needs no heap. Thread-safe.
 */
final class StopSignal {
  private volatile boolean isRequested;

  synchronized void requestStop() {
    isRequested = true;
    notifyAll();
  }

  boolean isRequested() {
    return isRequested;
  }

  /** Returns whether the stop was requested. It may return before {@code timeout} without that. */
  @SuppressWarnings("WaitNotInLoop")
  synchronized boolean awaitStop(Duration timeout) throws InterruptedException {
    if (!isRequested) {
      wait(Math.max(1, timeout.toMillis()));
    }
    return isRequested;
  }
}
