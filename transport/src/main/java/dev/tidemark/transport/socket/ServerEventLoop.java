package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.base.concurrent.Scheduler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * A scheduler with a daemon thread that serves many sockets. Its tasks run under a lock, which the
 * thread releases while it waits. Waking a thread takes longer than most tasks do, so the thread
 * polls for a moment before it sleeps, and {@link #executeInline} takes the lock in place of a
 * sleeping thread (journal/server-request-path.md).
 *
 * <p>No wake-up is lost: a submitter queues its task before it reads {@link #sleeping}, and the
 * thread sets that before it reads the queue. Tasks submitted after the close are dropped.
 */
final class ServerEventLoop implements Scheduler {
  private static final int MAX_TASKS_PER_ITERATION = 256;

  /** Bounds an inline task and those that it submits. The loop's thread runs the rest. */
  private static final int MAX_INLINE_TASKS = 8;

  /**
   * A thread runs no inline task for this multiple of the last one's duration, so that a busy
   * thread keeps most of its time for its own work.
   */
  private static final int INLINE_PAUSE_FACTOR = 4;

  /** Covers a caller's next miss. Longer polls mostly await others (journal/cpu-scheduling.md). */
  private static final long MAX_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

  /** The thread polls only within this time of an input that polling would have caught. */
  private static final long DENSE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final ThreadLocal<long[]> NEXT_INLINE_NANOS =
      ThreadLocal.withInitial(() -> new long[] {System.nanoTime()});

  private final SelectorPoller poller = new SelectorPoller();
  private final Thread thread;
  private final long pollNanos;
  private final Consumer<Throwable> failureHandler;
  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sleeping = new AtomicBoolean();
  private volatile boolean closed;

  // Guarded by the lock.
  private final TimerQueue timers = new TimerQueue();
  private final Queue<Runnable> inlineTasks = new ArrayDeque<>();
  private long wakeUpDeadlineNanos = Long.MAX_VALUE;

  // Confined to the thread.
  private final Queue<Runnable> readinessHandlers = new ArrayDeque<>();
  private final CpuContention contention = new CpuContention(0);
  private long lastInputNanos;
  private long denseUntilNanos;

  ServerEventLoop(String threadName, boolean polls, Consumer<Throwable> failureHandler)
      throws IOException {
    this.pollNanos = polls ? MAX_POLL_NANOS : 0;
    this.failureHandler = failureHandler;
    thread = DaemonThreads.createThread(threadName, this::runUntilClosed);
    thread.start();
  }

  Thread getThread() {
    return thread;
  }

  /** Starts to connect. {@code readinessHandler} runs as a task. */
  PolledSocket connect(InetSocketAddress address, Runnable readinessHandler) throws IOException {
    return poller.connect(address, () -> readinessHandlers.add(readinessHandler));
  }

  /** Takes over an accepted channel. {@code readinessHandler} runs as a task. */
  PolledSocket adopt(SocketChannel channel, Runnable readinessHandler) throws IOException {
    return poller.adopt(channel, () -> readinessHandlers.add(readinessHandler));
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    if (lock.isHeldByCurrentThread() && !Thread.currentThread().equals(thread)) {
      inlineTasks.add(task);
    } else {
      enqueue(task);
    }
  }

  @Override
  public void executeInline(Runnable task) {
    if (!sleeping.get() || lock.isHeldByCurrentThread()) {
      execute(task);
    } else if (!tryRunInline(task)) {
      enqueue(task);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long deadlineNanos = timers.computeDeadlineNanos(delayNanos);
    if (lock.isHeldByCurrentThread()) {
      timers.add(deadlineNanos, task);
    } else {
      enqueue(() -> timers.add(deadlineNanos, task));
    }
  }

  /** Makes the thread run the queued tasks, close its sockets and end. */
  void requestClose() {
    closed = true;
    poller.wakeUp();
  }

  private void enqueue(Runnable task) {
    if (!closed) {
      tasks.add(task);
      if (sleeping.get() && sleeping.compareAndSet(true, false)) {
        poller.wakeUp();
      }
    }
  }

  private boolean tryRunInline(Runnable task) {
    long[] nextInlineNanos = NEXT_INLINE_NANOS.get();
    long startNanos = System.nanoTime();
    if (startNanos - nextInlineNanos[0] < 0 || !lock.tryLock()) {
      return false;
    }
    try {
      // An inline task never passes a queued one.
      if (closed || !tasks.isEmpty()) {
        return false;
      }
      runTask(task);
      for (int count = 1; count < MAX_INLINE_TASKS && !inlineTasks.isEmpty(); count++) {
        runTask(inlineTasks.remove());
      }
      while (!inlineTasks.isEmpty()) {
        enqueue(inlineTasks.remove());
      }
      if (timers.getNextDeadlineNanos() < wakeUpDeadlineNanos) {
        enqueue(() -> {});
      }
    } finally {
      lock.unlock();
    }
    long endNanos = System.nanoTime();
    nextInlineNanos[0] = endNanos + INLINE_PAUSE_FACTOR * (endNanos - startNanos);
    return true;
  }

  private void runUntilClosed() {
    try (poller) {
      long deadlineNanos = Long.MAX_VALUE;
      do {
        awaitEvents(deadlineNanos);
        boolean hasInput = !readinessHandlers.isEmpty();
        long startNanos = timers.getElapsedNanos();
        deadlineNanos = runIteration();
        if (hasInput) {
          recordInput(startNanos);
        }
      } while (!closed || !tasks.isEmpty());
    } catch (IOException failure) {
      failureHandler.accept(failure);
    }
  }

  /** Scattered input, such as the pings of idle clients, starts no polling. */
  private void recordInput(long startNanos) {
    if (startNanos - lastInputNanos < pollNanos && contention.allowsPolling(startNanos)) {
      denseUntilNanos = startNanos + DENSE_PERIOD_NANOS;
    }
    lastInputNanos = timers.getElapsedNanos();
  }

  private void awaitEvents(long deadlineNanos) throws IOException {
    // An interrupt would keep the selector from sleeping.
    var _ = Thread.interrupted();
    long nowNanos = timers.getElapsedNanos();
    if (nowNanos >= deadlineNanos || !tasks.isEmpty()) {
      poller.poll(0);
    } else if (nowNanos >= denseUntilNanos || !pollForWork(deadlineNanos)) {
      sleeping.set(true);
      poller.poll(tasks.isEmpty() && !closed ? timers.computeTimeoutMillis(deadlineNanos) : 0);
      sleeping.set(false);
    }
  }

  /** Returns whether input, a task or a timer became due before the time for polling ended. */
  private boolean pollForWork(long deadlineNanos) throws IOException {
    while (true) {
      poller.poll(0);
      long nowNanos = timers.getElapsedNanos();
      boolean hasWork =
          !readinessHandlers.isEmpty() || nowNanos >= deadlineNanos || !tasks.isEmpty();
      if (hasWork || nowNanos >= lastInputNanos + pollNanos) {
        contention.recordUncontendedWait();
        return hasWork;
      }
      yieldCpu();
      long endNanos = timers.getElapsedNanos();
      if (endNanos - nowNanos > CpuContention.MAX_YIELD_NANOS) {
        contention.recordContendedWait(endNanos);
        denseUntilNanos = 0;
        return false;
      }
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // The thread that is waited for may need this CPU.
  private static void yieldCpu() {
    Thread.yield();
  }

  /** Returns the deadline of the next timer. */
  private long runIteration() {
    lock.lock();
    try {
      long endSequence = timers.getNextSequence();
      while (!readinessHandlers.isEmpty()) {
        runTask(readinessHandlers.remove());
      }
      for (int count = 0; count < MAX_TASKS_PER_ITERATION && !tasks.isEmpty(); count++) {
        runTask(tasks.remove());
      }
      timers.runDueTimers(endSequence, this::runTask);
      wakeUpDeadlineNanos = timers.getNextDeadlineNanos();
      return wakeUpDeadlineNanos;
    } finally {
      lock.unlock();
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      failureHandler.accept(failure);
    }
  }
}
