package dev.tidemark.replication.simulation;

import dev.tidemark.base.concurrent.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * A simulated thread. A task cannot wait, so one that blocks runs to its end, and its output and
 * the later tasks are held back instead.
 */
final class SerialExecutor implements Scheduler {
  private static final long MAX_WAKEUP_NANOS = 40_000;

  private final EventQueue events;
  private final BooleanSupplier isSuspended;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> heldOutput = new ArrayDeque<>();
  private BooleanSupplier isBlocked = () -> false;
  private long stallEndNanos;
  private boolean wakeupScheduled;
  private boolean running;
  private boolean stopped;

  /** No task starts while {@code isSuspended}. */
  SerialExecutor(EventQueue events, BooleanSupplier isSuspended) {
    this.events = events;
    this.isSuspended = isSuspended;
  }

  @Override
  public long getNanos() {
    return Math.max(events.getNanos(), stallEndNanos);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleWakeup(events.random.nextLong(MAX_WAKEUP_NANOS));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule(getNanos() - events.getNanos() + delayNanos, () -> execute(task));
  }

  /** Returns whether the caller is a task of this thread. */
  boolean isRunning() {
    return running;
  }

  /** Makes the running task take {@code durationNanos} longer, and last while {@code condition}. */
  void blockTask(long durationNanos, BooleanSupplier condition) {
    stallEndNanos = getNanos() + durationNanos;
    isBlocked = condition;
  }

  /** Runs {@code action} once the last task would have reached this call. */
  void emitOutput(Runnable action) {
    if (heldOutput.isEmpty() && !isTaskBlocked()) {
      action.run();
    } else {
      heldOutput.add(action);
      scheduleWakeup(0);
    }
  }

  void stopTasks() {
    stopped = true;
  }

  private boolean isTaskBlocked() {
    return events.getNanos() < stallEndNanos || isBlocked.getAsBoolean();
  }

  private void scheduleWakeup(long delayNanos) {
    if (!wakeupScheduled && !stopped) {
      wakeupScheduled = true;
      events.schedule(delayNanos, this::runNextTask);
    }
  }

  private void runNextTask() {
    wakeupScheduled = false;
    if (stopped || isTaskBlocked() || isSuspended.getAsBoolean()) {
      scheduleWakeup(EventQueue.POLL_NANOS);
      return;
    }
    isBlocked = () -> false;
    while (!heldOutput.isEmpty()) {
      heldOutput.remove().run();
    }
    if (!tasks.isEmpty()) {
      running = true;
      tasks.remove().run();
      running = false;
      scheduleWakeup(events.random.nextLong(MAX_WAKEUP_NANOS));
    }
  }
}
