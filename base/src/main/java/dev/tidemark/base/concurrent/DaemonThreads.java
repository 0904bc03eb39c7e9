package dev.tidemark.base.concurrent;

import java.time.Duration;
import java.util.Collection;

/** Creates and joins the background threads of a library that runs in an application's JVM. */
public final class DaemonThreads {
  private DaemonThreads() {}

  /** Returns an unstarted daemon thread that keeps none of its creator's thread-local values. */
  public static Thread createThread(String name, Runnable task) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .inheritInheritableThreadLocals(false)
        .unstarted(task);
  }

  /**
   * Waits at most {@code timeout} in all for {@code threads} to end, except for the current one. An
   * interrupt does not end the wait, and its status is kept.
   */
  public static void joinThreads(Collection<Thread> threads, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean interrupted = false;
    for (Thread thread : threads) {
      while (thread.isAlive()
          && !thread.equals(Thread.currentThread())
          && deadlineNanos - System.nanoTime() > 0) {
        try {
          thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
        } catch (InterruptedException _) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
