package dev.tidemark.base.concurrent;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * One logical thread with a monotonic clock: an event loop or a lock in production, a seeded queue
 * in simulation. Tasks run one at a time, and those from one submitter run in submission order. A
 * task may run on the thread that submits it, but never inside another task of its scheduler.
 */
public interface Scheduler extends Executor {
  /** Returns monotonic time. Any thread may call it. */
  long getNanos();

  /**
   * Returns how far the wall clock is ahead of {@link #getNanos}. It grows when the machine is
   * suspended, which stops monotonic time, and when the wall clock is set. Any thread may call it.
   */
  default long getWallOffsetNanos() {
    return 0;
  }

  /** Returns the wall clock, with a resolution of at least 1 ms. Any thread may call it. */
  default long getWallNanos() {
    return getNanos() + getWallOffsetNanos();
  }

  /**
   * Like {@link #execute}, but the caller may run {@code task} itself in place of waking a thread.
   * So the task must be short, and the caller must hold no lock that the scheduler's tasks take.
   */
  default void executeInline(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} after {@code delayNanos}. The task checks whether it is still needed. */
  void schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} every second until it returns false, also after it has thrown. It repairs
   * what an {@link OutOfMemoryError} has interrupted, so a scheduler that cannot outlast one
   * ignores it.
   */
  default void startWatchdog(BooleanSupplier task) {}

  /**
   * Runs the next part of a long job after the input that is waiting, so that single loads do not
   * queue behind all of it (journal/scheduling.md). An event loop would run a task from {@link
   * #execute} before it reads any socket.
   */
  default void executeAfterInput(Runnable task) {
    schedule(0, task);
  }

  /**
   * Throws {@link StackOverflowError} if tasks run on their submitters, and this thread's stack is
   * too full for one. An application's thread calls it before it changes any shared state.
   */
  default void checkStackHeadroom() {}

  /**
   * Lends the calling thread to the scheduler for a bounded time, to read the reply that completes
   * {@code result}. The caller waits for {@code result} afterwards. Never call it from a task.
   *
   * @param durable whether the reply follows a write to a server's disk, which takes longer
   */
  default void pollUntilDone(CompletableFuture<?> result, boolean durable) {}
}
