package dev.tidemark.base.concurrent;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the iterations of a loop on the calling thread and on workers of {@code executor}. The
 * caller waits only for iterations that have started, so a busy, closed or simulated executor
 * cannot block it. Thread-safe.
 *
 * @param maxThreadCount includes the caller
 */
public record ParallelLoop(Executor executor, int maxThreadCount) {
  public static final ParallelLoop SERIAL = new ParallelLoop(_ -> {}, 1);

  /**
   * Calls {@code body} with each index in {@code [0, count)}. After an exception it skips the
   * remaining indexes, waits for the running ones and throws it, also an undeclared checked one.
   */
  public void forEachIndex(int count, IntConsumer body) {
    if (count <= 1 || maxThreadCount == 1) {
      for (int index = 0; index < count; index++) {
        body.accept(index);
      }
    } else {
      new Execution(executor, Math.min(count, maxThreadCount) - 1, count, body).runAndWait();
    }
  }

  private static final class Execution {
    /** Each thread wakes this many others, so that a short loop ends before all are woken. */
    private static final int FAN_OUT = 2;

    private final Executor executor;
    private final int count;
    private final IntConsumer body;
    private final AtomicInteger remainingWorkerCount;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final Semaphore finishedIterations = new Semaphore(0);
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Execution(Executor executor, int workerCount, int count, IntConsumer body) {
      this.executor = executor;
      this.count = count;
      this.body = body;
      remainingWorkerCount = new AtomicInteger(workerCount);
    }

    void runAndWait() {
      runIterations();
      finishedIterations.acquireUninterruptibly(count);
      Throwable first = failure.get();
      if (first != null) {
        Execution.<RuntimeException>throwUndeclared(first);
      }
    }

    @SuppressWarnings("unchecked")
    private static <E extends Throwable> void throwUndeclared(Throwable thrown) throws E {
      throw (E) thrown;
    }

    private void runIterations() {
      startWorkers();
      int finishedCount = 0;
      for (int index; (index = nextIndex.getAndIncrement()) < count; finishedCount++) {
        try {
          if (failure.get() == null) {
            body.accept(index);
          }
        } catch (Throwable e) {
          failure.compareAndSet(null, e);
        }
      }
      finishedIterations.release(finishedCount);
    }

    private void startWorkers() {
      try {
        for (int startedCount = 0;
            startedCount < FAN_OUT
                && nextIndex.get() < count - 1
                && remainingWorkerCount.getAndDecrement() > 0;
            startedCount++) {
          executor.execute(this::runIterations);
        }
      } catch (RejectedExecutionException | OutOfMemoryError _) {
        // The executor is closing, or cannot start a thread. The running threads finish the loop.
      }
    }
  }
}
