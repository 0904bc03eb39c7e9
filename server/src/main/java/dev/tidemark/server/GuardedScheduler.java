package dev.tidemark.server;

import dev.tidemark.base.concurrent.Scheduler;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reports a task's exception as a server failure, and runs nothing after {@link #stop}. */
final class GuardedScheduler implements Scheduler {
  private final Scheduler delegate;
  private final Consumer<Throwable> failureHandler;
  private volatile boolean stopped;

  GuardedScheduler(Scheduler delegate, Consumer<Throwable> failureHandler) {
    this.delegate = delegate;
    this.failureHandler = failureHandler;
  }

  void stop() {
    stopped = true;
  }

  Executor guard(Executor executor) {
    return task -> executor.execute(guard(task));
  }

  Runnable guard(Runnable task) {
    return () -> {
      if (stopped) {
        return;
      }
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        if (!stopped) {
          stop();
          failureHandler.accept(e);
        }
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(guard(task));
  }

  @Override
  public void executeInline(Runnable task) {
    delegate.executeInline(guard(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    delegate.schedule(delayNanos, guard(task));
  }

  @Override
  public long getNanos() {
    return delegate.getNanos();
  }
}
