package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.base.concurrent.SerialExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scheduler that is a lock instead of a thread. A caller runs its own task, and so writes its own
 * request; it then reads its own reply through a {@link ReplyPoller}. An event loop takes the same
 * lock for timers, and for input that arrives while no caller polls (journal/caller-reads.md).
 *
 * <p>A virtual thread is pinned to its carrier while it may hold the lock. One that cannot be
 * pinned never takes the lock, and leaves its task and its reply to other threads.
 */
public final class InlineScheduler implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(InlineScheduler.class);

  /** Bounds the work that one caller does for others. */
  private static final int MAX_TASKS_PER_CALL = 16;

  private static final long WATCHDOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final SerialExecutor lock;
  private final ReplyPoller replyPoller;

  InlineScheduler(EventLoop loop) {
    this.loop = loop;
    lock = new SerialExecutor(MAX_TASKS_PER_CALL, loop);
    replyPoller = new ReplyPoller(lock);
  }

  /** Returns an executor that runs tasks in order on the event loop's thread, outside the lock. */
  public Executor getLoopExecutor() {
    return loop;
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallNanos() {
    return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
  }

  @Override
  public long getWallOffsetNanos() {
    while (true) {
      long startNanos = System.nanoTime();
      long wallNanos = getWallNanos();
      // A pause between the readings would pass for a change of the offset.
      if (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(1)) {
        return wallNanos - startNanos;
      }
    }
  }

  @Override
  public void execute(Runnable task) {
    Runnable guardedTask = () -> runTask(task);
    if (!Thread.currentThread().isVirtual() || lock.isHeldByCurrentThread()) {
      lock.execute(guardedTask);
    } else if (!CarrierPinning.tryRunPinned(() -> lock.execute(guardedTask))) {
      lock.executeOnOtherThread(guardedTask);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, new Timer(task));
  }

  @Override
  public void startWatchdog(BooleanSupplier task) {
    loop.schedule(WATCHDOG_INTERVAL_NANOS, new Watchdog(task));
  }

  @Override
  public void checkStackHeadroom() {
    if (!lock.isHeldByCurrentThread()) {
      StackProbe.checkHeadroom();
    }
  }

  @Override
  public void pollUntilDone(CompletableFuture<?> result, boolean durable) {
    if (Thread.currentThread().isVirtual() && !result.isDone()) {
      var _ = CarrierPinning.tryRunPinned(() -> replyPoller.pollUntilDone(result, durable));
    } else {
      replyPoller.pollUntilDone(result, durable);
    }
  }

  PolledSocket connect(InetSocketAddress address, Runnable readinessTask) throws IOException {
    return loop.getPoller().connect(address, () -> execute(readinessTask));
  }

  /** Notes that the next reply will arrive on {@code connection}. */
  void recordRequest(SocketConnection connection) {
    replyPoller.setConnection(connection);
  }

  /** A failure must not reach the submitter of another task. */
  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      try {
        LOGGER.error("A scheduler task failed", failure);
      } catch (OutOfMemoryError _) {
        // The task's failure was probably the same shortage.
      }
    }
  }

  /** The event loop may repeat it after an {@link OutOfMemoryError}, but its task runs once. */
  private final class Timer implements Runnable {
    private final Runnable task;
    private boolean started;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      replyPoller.revokeIfStalled();
      execute(
          () -> {
            if (!started) {
              started = true;
              task.run();
            }
          });
    }
  }

  /** The event loop schedules its next run, so that a failure of its task cannot end it. */
  private final class Watchdog implements Runnable {
    private final BooleanSupplier task;
    private volatile boolean ended;

    Watchdog(BooleanSupplier task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!ended) {
        execute(() -> ended = ended || !task.getAsBoolean());
        loop.schedule(WATCHDOG_INTERVAL_NANOS, this);
      }
    }
  }
}
