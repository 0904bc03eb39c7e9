package dev.tidemark.client.cache;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one cache's disk work in submission order on an executor that many caches share. Each
 * submitter bounds the number of its own queued tasks.
 */
final class BackgroundQueue {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundQueue.class);

  /** A file operation whose failure costs cache hits, but no correctness. */
  interface DiskOperation {
    void run() throws IOException;
  }

  private final Executor executor;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final ReentrantLock runLock = new ReentrantLock();
  private final AtomicLong diskErrorCount = new AtomicLong();

  BackgroundQueue(Executor executor) {
    this.executor = executor;
  }

  void submit(Runnable task) {
    tasks.add(task);
    scheduleTasks();
  }

  /** Returns once every task that was submitted before the call has run. */
  void runPendingTasks() {
    runLock.lock();
    try {
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
      }
    } finally {
      runLock.unlock();
    }
  }

  /** Runs {@code operation} on this thread and returns whether it succeeded. */
  boolean tryDiskOperation(String description, DiskOperation operation) {
    try {
      operation.run();
      return true;
    } catch (IOException e) {
      reportDiskError(description, e);
      return false;
    }
  }

  void reportDiskError(String description, IOException e) {
    long errorCount = diskErrorCount.incrementAndGet();
    if (Long.bitCount(errorCount) == 1) {
      LOG.warn(
          "The object cache cannot {} (disk error {}); affected objects are loaded again: {}",
          description,
          errorCount,
          e.toString());
    }
  }

  long getDiskErrorCount() {
    return diskErrorCount.get();
  }

  private void scheduleTasks() {
    if (!tasks.isEmpty() && scheduled.compareAndSet(false, true)) {
      try {
        executor.execute(this::runScheduledTasks);
      } catch (OutOfMemoryError e) {
        scheduled.set(false);
        throw e;
      }
    }
  }

  private void runScheduledTasks() {
    try {
      runPendingTasks();
    } finally {
      scheduled.set(false);
      scheduleTasks();
    }
  }
}
