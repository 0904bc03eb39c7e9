package dev.tidemark.client.core;

import dev.tidemark.base.concurrent.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A scheduler that runs only when the test steps it, on a clock that the test moves. */
public final class ManualScheduler implements Scheduler {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private long nowNanos = 1_000_000_000;
  private long taskCount;
  private BooleanSupplier watchdog = () -> false;
  private long wallOffsetNanos;

  /** Runs when a caller starts to wait for a result. */
  Runnable onPoll = () -> {};

  @Override
  public void pollUntilDone(CompletableFuture<?> result, boolean durable) {
    onPoll.run();
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public void schedule(long delayNanos, Runnable action) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, action));
  }

  @Override
  public long getWallOffsetNanos() {
    return wallOffsetNanos;
  }

  @Override
  public void startWatchdog(BooleanSupplier task) {
    watchdog = task;
  }

  void runWatchdog() {
    var _ = watchdog.getAsBoolean();
  }

  /** Moves only the wall clock, as a suspend of the machine does. */
  public void suspend(Duration duration) {
    wallOffsetNanos += duration.toNanos();
  }

  /** Loses every timer, as an event loop does whose tasks fail before they start. */
  void discardTasks() {
    tasks.clear();
  }

  public void runDueTasks() {
    advance(Duration.ZERO);
  }

  public void advance(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos());
      task.action().run();
    }
    nowNanos = endNanos;
  }

  /** Moves the clock without running anything, as a stopped process experiences it. */
  public void pause(Duration duration) {
    nowNanos += duration.toNanos();
  }
}
