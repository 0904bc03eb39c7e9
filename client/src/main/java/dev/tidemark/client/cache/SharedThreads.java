package dev.tidemark.client.cache;

import dev.tidemark.base.concurrent.CompletionWaiter;
import dev.tidemark.base.concurrent.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A thread pool that exists while any cache of this JVM uses it. Its first thread runs for all that
 * time, so a task never depends on the start of another. Thread-safe.
 */
final class SharedThreads {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  private final int maxThreadCount;
  private final ThreadFactory threadFactory;
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private @Nullable ThreadPoolExecutor pool;
  private int handleCount;

  SharedThreads(String threadName, int maxThreadCount) {
    this(maxThreadCount, worker -> DaemonThreads.createThread(threadName, worker));
  }

  SharedThreads(int maxThreadCount, ThreadFactory threadFactory) {
    this.maxThreadCount = maxThreadCount;
    this.threadFactory = threadFactory;
  }

  /** Returns a handle that keeps the pool running, or throws if its first thread cannot start. */
  synchronized Handle acquire() throws IOException {
    if (pool == null) {
      ThreadPoolExecutor created =
          new ThreadPoolExecutor(
              maxThreadCount,
              maxThreadCount,
              0,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              this::createThread,
              new ThreadPoolExecutor.DiscardPolicy());
      try {
        created.prestartCoreThread();
      } catch (OutOfMemoryError failure) {
        throw new IOException(failure.getMessage(), failure);
      }
      pool = created;
    }
    handleCount++;
    return new Handle(pool);
  }

  private synchronized void release() {
    if (--handleCount == 0 && pool != null) {
      pool.shutdown();
      pool = null;
      DaemonThreads.joinThreads(threads, SHUTDOWN_TIMEOUT);
      threads.clear();
    }
  }

  private Thread createThread(Runnable worker) {
    threads.removeIf(thread -> thread.getState() == Thread.State.TERMINATED);
    Thread thread = threadFactory.newThread(worker);
    threads.add(thread);
    return thread;
  }

  /** One user's access to the pool. */
  final class Handle implements Executor, AutoCloseable {
    private final ThreadPoolExecutor executor;
    private final AtomicBoolean closed = new AtomicBoolean();

    private Handle(ThreadPoolExecutor executor) {
      this.executor = executor;
    }

    @Override
    public void execute(Runnable task) {
      try {
        executor.execute(task);
      } catch (OutOfMemoryError _) {
        // No further thread can start now, so a running one takes the task.
        threads.removeIf(thread -> thread.getState() == Thread.State.NEW);
        executor.getQueue().add(task);
      }
    }

    /**
     * Runs {@code task} in the pool and waits for it. On the calling thread, an interrupt would
     * close the file channels that it uses.
     */
    void runUninterruptibly(Runnable task) {
      CompletableFuture<Void> result = CompletableFuture.runAsync(task, this);
      CompletionWaiter.waitUninterruptibly(result);
      result.join();
    }

    /** Closing the last handle runs the queued tasks and waits for the threads to end. */
    @Override
    public void close() {
      if (closed.compareAndSet(false, true)) {
        release();
      }
    }
  }
}
