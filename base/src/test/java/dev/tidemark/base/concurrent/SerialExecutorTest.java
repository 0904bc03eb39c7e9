package dev.tidemark.base.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/** Lincheck explores the interleavings of two submitters and a thread that polls. */
class SerialExecutorTest {
  private static final int INVOCATION_COUNT = 1_000;

  @Test
  void everyTaskRunsOnceAloneAndInSubmissionOrder() {
    Lincheck.runConcurrentTest(INVOCATION_COUNT, () -> runScenario(16));
  }

  @Test
  void tasksBeyondTheLimitOfACallRunOnTheOverflowExecutor() {
    Lincheck.runConcurrentTest(INVOCATION_COUNT, () -> runScenario(1));
  }

  private static void runScenario(int maxTasksPerCall) {
    Queue<Runnable> overflowTasks = new ConcurrentLinkedQueue<>();
    SerialExecutor executor = new SerialExecutor(maxTasksPerCall, overflowTasks::add);
    TaskLog log = new TaskLog();
    AtomicBoolean polled = new AtomicBoolean();
    Thread submitter =
        new Thread(
            () -> {
              executor.execute(() -> log.append(1));
              executor.execute(() -> log.append(2));
            });
    Thread poller = new Thread(() -> polled.set(executor.tryExecute(() -> log.append(3))));
    submitter.start();
    poller.start();
    executor.execute(
        () -> {
          executor.execute(() -> log.append(5));
          log.append(4);
        });
    try {
      submitter.join();
      poller.join();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    while (!overflowTasks.isEmpty()) {
      overflowTasks.remove().run();
    }
    List<Integer> order = log.taskIds;
    if (log.overlapped
        || order.size() != (polled.get() ? 5 : 4)
        || order.indexOf(1) > order.indexOf(2)
        || order.indexOf(4) > order.indexOf(5)) {
      throw new AssertionError("Ran " + order + "; overlapped: " + log.overlapped);
    }
  }

  private static final class TaskLog {
    final List<Integer> taskIds = new ArrayList<>();
    volatile boolean overlapped;
    private final AtomicBoolean running = new AtomicBoolean();

    void append(int taskId) {
      if (running.getAndSet(true)) {
        overlapped = true;
      }
      taskIds.add(taskId);
      running.set(false);
    }
  }
}
