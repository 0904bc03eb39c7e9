package dev.tidemark.objects;

import dev.tidemark.client.TidemarkException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs the batches of a producer that cannot be asked for its next one, such as a stream. The
 * producer's thread owns it, and waits while all {@link BatchWorkers} are busy.
 */
final class BatchPipeline implements AutoCloseable {
  private final int threadCount;
  private final ExecutorService executor;
  private final Semaphore idleThreads;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  BatchPipeline(int threadCount, ThreadFactory threadFactory) {
    this.threadCount = threadCount;
    executor = Executors.newFixedThreadPool(threadCount, threadFactory);
    idleThreads = new Semaphore(threadCount);
  }

  /** Starts {@code batch} once a thread is idle. With one thread, the producer runs it. */
  void startBatch(Runnable batch) {
    if (threadCount == 1) {
      batch.run();
      return;
    }
    try {
      idleThreads.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException("Interrupted while waiting for a batch; nothing was saved", e);
    }
    try {
      executor.execute(() -> runBatch(batch));
    } catch (OutOfMemoryError notStarted) {
      idleThreads.release();
      throw notStarted;
    }
  }

  /** Throws the first failure of a batch, also an undeclared checked one. */
  @SuppressWarnings("unchecked")
  <E extends Throwable> void checkFailure() throws E {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw (E) failure;
    }
  }

  /** Waits for the started batches. An interrupt does not end the wait, and its status is kept. */
  @Override
  public void close() {
    executor.shutdown();
    idleThreads.acquireUninterruptibly(threadCount);
  }

  private void runBatch(Runnable batch) {
    try {
      if (firstFailure.get() == null) {
        batch.run();
      }
    } catch (Throwable failure) {
      firstFailure.compareAndSet(null, failure);
    } finally {
      idleThreads.release();
    }
  }
}
