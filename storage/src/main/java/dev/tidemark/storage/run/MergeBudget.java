package dev.tidemark.storage.run;

import java.util.concurrent.Semaphore;

/**
 * Bounds the input of the merges that run in the background, on all maps together. A running merge
 * holds its input, and about as much of results, on the heap. Thread-safe.
 */
final class MergeBudget {
  /** Lets two merges of the usual size run at once on the smallest heap. */
  private static final long MIN_BYTES = 10 << 20;

  private static final int BYTES_PER_PERMIT = 1024;

  private final int permitCount;
  private final Semaphore permits;

  MergeBudget(long maxBytes) {
    permitCount =
        Math.clamp(Math.max(maxBytes, MIN_BYTES) / BYTES_PER_PERMIT, 1, Integer.MAX_VALUE);
    permits = new Semaphore(permitCount, true);
  }

  /** Runs {@code merge} once its {@code inputBytes} fit, or alone if they exceed the budget. */
  void runMerge(long inputBytes, Runnable merge) {
    int count = Math.clamp(Math.ceilDiv(inputBytes, BYTES_PER_PERMIT), 1, permitCount);
    permits.acquireUninterruptibly(count);
    try {
      merge.run();
    } finally {
      permits.release(count);
    }
  }
}
