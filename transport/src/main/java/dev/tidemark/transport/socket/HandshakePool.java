package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.DaemonThreads;
import java.util.Comparator;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Runs the cryptography of accepted TLS handshakes, which takes milliseconds each, outside the
 * event loops. Urgent tasks run first. Any other that has waited for {@link #MAX_WAIT_NANOS} is
 * refused: its client would time out before the end, and can try another server instead
 * (journal/restart-storm.md). Each connection has at most one task here. Thread-safe.
 */
final class HandshakePool implements AutoCloseable {
  /** Under half of a client's silence timeout, which also covers the rest of the handshake. */
  static final long MAX_WAIT_NANOS = 500_000_000;

  /** A shorter queue is no overload: a pause of the JVM, or its first handshakes, delayed it. */
  static final int MIN_OVERLOAD_TASK_COUNT = 32;

  private final AtomicLong nextSequence = new AtomicLong();
  private final LongSupplier nanoClock;
  private final ThreadPoolExecutor executor;

  HandshakePool(int threadCount, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    Comparator<QueuedTask> order =
        Comparator.comparing((QueuedTask queued) -> !queued.isUrgent)
            .thenComparingLong(queued -> queued.sequence);
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(
                MIN_OVERLOAD_TASK_COUNT, Comparator.comparing(QueuedTask.class::cast, order)),
            task -> DaemonThreads.createThread("tidemark-tls", task),
            // Only a closed pool rejects a task, and its connections are closed too.
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Starts the threads now, so that a later shortage of threads cannot stop handshakes. */
  void startThreads() {
    executor.prestartAllCoreThreads();
  }

  /** Runs either {@code task} or {@code refusal} on one of the pool's threads. */
  void submitTask(Runnable task, boolean isUrgent, Runnable refusal) {
    executor.execute(new QueuedTask(task, isUrgent, refusal));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private final class QueuedTask implements Runnable {
    private final Runnable task;
    private final boolean isUrgent;
    private final Runnable refusal;
    private final long sequence = nextSequence.getAndIncrement();
    private final long submitNanos = nanoClock.getAsLong();

    QueuedTask(Runnable task, boolean isUrgent, Runnable refusal) {
      this.task = task;
      this.isUrgent = isUrgent;
      this.refusal = refusal;
    }

    @Override
    public void run() {
      boolean isRefused =
          !isUrgent
              && nanoClock.getAsLong() - submitNanos >= MAX_WAIT_NANOS
              && executor.getQueue().size() >= MIN_OVERLOAD_TASK_COUNT;
      (isRefused ? refusal : task).run();
    }
  }
}
