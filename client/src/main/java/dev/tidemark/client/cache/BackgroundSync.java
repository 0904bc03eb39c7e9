package dev.tidemark.client.cache;

import dev.tidemark.client.cache.BackgroundQueue.DiskOperation;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Syncs one file on another thread than its writer, to bound its dirty pages without delaying the
 * next write (journal/disk-stalls.md). Writes that arrive during a sync share the next one. The
 * writer waits only while a budget of unsynced bytes is used up. Thread-safe.
 */
final class BackgroundSync {
  private static final int MAX_UNSYNCED_BYTES = 128 << 20;

  // Shared by all files of this JVM, each of which has at most one task in the queue.
  private static final Semaphore SHARED_BUDGET = new Semaphore(MAX_UNSYNCED_BYTES, true);
  static final SharedThreads SHARED_THREADS = new SharedThreads("tidemark-cache-sync", 1);

  private final DiskOperation sync;
  private final Executor executor;
  private final Semaphore budget;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();

  BackgroundSync(DiskOperation sync, Executor executor, Semaphore budget) {
    this.sync = sync;
    this.executor = executor;
    this.budget = budget;
  }

  static BackgroundSync create(DiskOperation sync, Executor executor) {
    return new BackgroundSync(sync, executor, SHARED_BUDGET);
  }

  /**
   * Queues a sync of {@code byteCount} bytes that were just written.
   *
   * @throws IOException if a sync has failed since the previous call
   */
  void requestSync(int byteCount) throws IOException {
    budget.acquireUninterruptibly(byteCount);
    if (queuedBytes.getAndAdd(byteCount) == 0) {
      executor.execute(this::runSync);
    }
    IOException earlierFailure = failure.getAndSet(null);
    if (earlierFailure != null) {
      throw earlierFailure;
    }
  }

  private void runSync() {
    int byteCount = queuedBytes.getAndSet(0);
    try {
      sync.run();
    } catch (IOException e) {
      failure.set(e);
    } finally {
      budget.release(byteCount);
    }
  }
}
