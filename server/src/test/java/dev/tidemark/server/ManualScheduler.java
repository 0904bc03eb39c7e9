package dev.tidemark.server;

import dev.tidemark.protocol.transport.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs tasks on the test's thread, in virtual time. */
final class ManualScheduler implements Scheduler {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private long nowNanos;
  private long taskCount;

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }
}
