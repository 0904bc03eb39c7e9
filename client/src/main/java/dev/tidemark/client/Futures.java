package dev.tidemark.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Waits for the core's futures on an application thread. */
final class Futures {
  /**
   * How long a caller polls before it parks, which saves a wake-up in each cache miss and a quarter
   * of the render p99. It is off because it burns CPU unless replies come that quickly; set it with
   * a server on the same host and pinned threads (journal/scheduling.md).
   */
  private static final long POLL_NANOS =
      TimeUnit.MICROSECONDS.toNanos(Long.getLong("tidemark.client.callerPollMicros", 0));

  private Futures() {}

  /** Waits for {@code future}. An interrupt ends the wait and leaves the interrupt status set. */
  static <T> T await(CompletableFuture<T> future) {
    if (POLL_NANOS > 0) {
      pollUntilDone(future);
    }
    try {
      return future.isDone() ? awaitUninterruptibly(future) : future.get();
    } catch (ExecutionException e) {
      throw unwrap(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException("Interrupted while waiting for a server; nothing was saved", e);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // The yield only lends the carrier to other threads.
  private static void pollUntilDone(CompletableFuture<?> future) {
    long startNanos = System.nanoTime();
    while (!future.isDone() && System.nanoTime() - startNanos < POLL_NANOS) {
      if (Thread.currentThread().isVirtual()) {
        Thread.yield();
      } else {
        Thread.onSpinWait();
      }
    }
  }

  /** Waits for a result that the caller must learn, such as a commit's outcome. */
  static <T> T awaitUninterruptibly(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw unwrap(e);
    }
  }

  /** Returns the cause, which belongs to this one call, with the caller's stack trace. */
  private static RuntimeException unwrap(Exception wrapper) {
    if (wrapper.getCause() instanceof RuntimeException cause) {
      cause.fillInStackTrace();
      return cause;
    }
    return new TidemarkException("Internal error", wrapper.getCause());
  }
}
