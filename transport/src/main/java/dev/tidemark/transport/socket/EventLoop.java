package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.DaemonThreads;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A daemon thread that runs timers and reports the readiness of sockets. It sleeps whenever it has
 * nothing to do. Tasks submitted after its close are dropped. Thread-safe.
 */
final class EventLoop implements Executor {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);
  private static final int MAX_TASKS_PER_ITERATION = 256;
  private static final long HEAP_RETRY_DELAY_NANOS = 100_000_000;

  private final Poller poller;
  private final Thread thread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sleeping = new AtomicBoolean();
  private volatile boolean closed;

  // Confined to the thread.
  private final TimerQueue timers = new TimerQueue();
  private final Executor timerRunner = this::runWithRetry;

  /** Starts the thread, which closes {@code poller} when it ends. */
  EventLoop(String threadName, Poller poller) throws IOException {
    this.poller = poller;
    thread = DaemonThreads.createThread(threadName, this::runUntilClosed);
    try {
      thread.start();
    } catch (OutOfMemoryError failure) {
      poller.close();
      throw new IOException(failure.getMessage(), failure);
    }
  }

  Poller getPoller() {
    return poller;
  }

  Thread getThread() {
    return thread;
  }

  @Override
  public void execute(Runnable task) {
    if (!closed) {
      tasks.add(task);
      if (sleeping.get() && sleeping.compareAndSet(true, false) && !isCurrentThread()) {
        poller.wakeUp();
      }
    }
  }

  /**
   * Runs {@code task} after {@code delayNanos}, and not before the sockets have been polled. It is
   * repeated while it throws {@link OutOfMemoryError}, so it must be idempotent.
   */
  void schedule(long delayNanos, Runnable task) {
    long deadlineNanos = timers.computeDeadlineNanos(delayNanos);
    if (isCurrentThread()) {
      timers.add(deadlineNanos, task);
    } else {
      Runnable addition = () -> timers.add(deadlineNanos, task);
      execute(() -> runWithRetry(addition));
    }
  }

  /** Makes the thread close its sockets and end. */
  void requestClose() {
    closed = true;
    poller.wakeUp();
  }

  private boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  private void runUntilClosed() {
    // Resolves the class, which needs heap, before runWithRetry needs it without any.
    LockSupport.parkNanos(0);
    try (poller) {
      while (!closed) {
        try {
          runIteration();
        } catch (RuntimeException | Error failure) {
          logTaskFailure(failure);
        }
      }
    } catch (IOException failure) {
      LOGGER.error("{} cannot poll its sockets", thread.getName(), failure);
    }
  }

  private void logTaskFailure(Throwable failure) {
    try {
      LOGGER.error("A task of {} failed", thread.getName(), failure);
    } catch (OutOfMemoryError _) {
      // The thread must outlast a shortage of the application's heap.
    }
  }

  private void runIteration() throws IOException {
    // An interrupt would keep a selector from sleeping.
    var _ = Thread.interrupted();
    long endSequence = timers.getNextSequence();
    sleeping.set(true);
    poller.poll(tasks.isEmpty() ? timers.computeTimeoutMillis(timers.getNextDeadlineNanos()) : 0);
    sleeping.set(false);
    for (int count = 0; count < MAX_TASKS_PER_ITERATION && !tasks.isEmpty(); count++) {
      tasks.remove().run();
    }
    timers.runDueTimers(endSequence, timerRunner);
  }

  /**
   * Allocates nothing. The thread holds no lock here, so an application can still free its heap.
   */
  private void runWithRetry(Runnable task) {
    while (!closed) {
      try {
        task.run();
        return;
      } catch (OutOfMemoryError _) {
        LockSupport.parkNanos(HEAP_RETRY_DELAY_NANOS);
      }
    }
  }
}
