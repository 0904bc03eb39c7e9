package dev.tidemark.protocol.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A Netty event loop as a scheduler. Tasks submitted after its shutdown are dropped. */
record EventLoopScheduler(EventLoop loop, Consumer<Throwable> failureHandler) implements Scheduler {
  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallOffsetNanos() {
    while (true) {
      long startNanos = System.nanoTime();
      long wallNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
      // A pause between the readings would pass for a change of the offset.
      if (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(1)) {
        return wallNanos - startNanos;
      }
    }
  }

  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(() -> runTask(task));
    } catch (RejectedExecutionException _) {
      // The transport is closed, and so is everything that the task could affect.
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      var _ = loop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      // As in execute.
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
