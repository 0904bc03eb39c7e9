package dev.tidemark.objects;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.client.internal.CallerProgress;
import dev.tidemark.client.internal.TransactionCaller;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads of one step of a bulk job. The calling thread is one of them. */
record BatchWorkers(int threadCount) {
  /** The size of the objects and entries at which a bulk transaction ends. */
  static final int TARGET_COMMIT_BYTES = 4 << 20;

  private static final int MAX_THREAD_COUNT = 16;

  /** The heap that one thread may need. The job takes at most a quarter of the heap. */
  private static final long THREAD_HEAP_BYTES = 8L * TARGET_COMMIT_BYTES;

  /** A thread waits for its commits about half of the time. */
  static BatchWorkers createForThisProcess() {
    Runtime runtime = Runtime.getRuntime();
    return new BatchWorkers(
        Math.clamp(
            runtime.maxMemory() / 4 / THREAD_HEAP_BYTES,
            1,
            Math.min(MAX_THREAD_COUNT, 2 * runtime.availableProcessors())));
  }

  /**
   * Passes batches from {@code source} to {@code consumer}, until it returns null. One thread at a
   * time calls {@code source}. After an exception, it waits for the running batches and throws it.
   */
  <B> void processBatches(Supplier<@Nullable B> source, Consumer<B> consumer) {
    ReentrantLock sourceLock = new ReentrantLock();
    AtomicBoolean stopped = new AtomicBoolean();
    Supplier<@Nullable B> guardedSource =
        () -> {
          sourceLock.lock();
          B batch = null;
          try {
            batch = stopped.get() ? null : source.get();
            return batch;
          } finally {
            stopped.compareAndSet(false, batch == null);
            sourceLock.unlock();
          }
        };
    ThreadFactory threads = createThreadFactory();
    new ParallelLoop(task -> threads.newThread(task).start(), threadCount)
        .forEachIndex(
            threadCount,
            _ -> {
              // A job has a fixed set of threads, so it needs no admission under overload.
              CallerProgress.HAS_LOADED.markReached();
              try {
                for (B batch; (batch = guardedSource.get()) != null; ) {
                  consumer.accept(batch);
                }
              } finally {
                stopped.set(true);
              }
            });
  }

  /** Returns a factory whose threads run transactions on behalf of the present caller. */
  static ThreadFactory createThreadFactory() {
    String caller = TransactionCaller.findCaller();
    return task -> {
      Supplier<Boolean> operation =
          () -> {
            task.run();
            return true;
          };
      return DaemonThreads.createThread(
          "tidemark-bulk", () -> TransactionCaller.callAs(caller, operation));
    };
  }
}
