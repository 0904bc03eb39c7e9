package dev.tidemark.server;

import dev.tidemark.base.concurrent.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs tasks on the test's thread, in virtual time. */
public final class ManualScheduler implements Scheduler {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private long nowNanos;
  private long taskCount;

  /** The time that each reading of the clock takes, which stands for the work between two. */
  long clockReadNanos;

  @Override
  public long getNanos() {
    nowNanos += clockReadNanos;
    return nowNanos;
  }

  /** Lets the running task take {@code duration}. */
  void consumeTime(Duration duration) {
    nowNanos += duration.toNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
  }

  int getPendingTaskCount() {
    return tasks.size();
  }

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos());
      task.action().run();
    }
    nowNanos = Math.max(nowNanos, endNanos);
  }
}
