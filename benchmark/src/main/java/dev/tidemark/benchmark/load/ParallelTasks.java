package dev.tidemark.benchmark.load;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs numbered blocking tasks on a fixed number of virtual threads. */
public final class ParallelTasks {
  /** One task. */
  public interface Task {
    void run(int workerIndex, int taskIndex);
  }

  private ParallelTasks() {}

  /** Returns when all tasks are done. After a failure it starts no more, and rethrows it. */
  public static void runAll(int workerCount, int taskCount, Task task) {
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int worker = 0; worker < workerCount; worker++) {
        int workerIndex = worker;
        executor.execute(
            () -> {
              try {
                int index = nextIndex.getAndIncrement();
                while (index < taskCount && failure.get() == null) {
                  task.run(workerIndex, index);
                  index = nextIndex.getAndIncrement();
                }
              } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
              }
            });
      }
    }
    switch (failure.get()) {
      case null -> {}
      case RuntimeException exception -> throw exception;
      case Throwable error -> throw new IllegalStateException(error);
    }
  }
}
