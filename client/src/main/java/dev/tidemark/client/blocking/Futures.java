package dev.tidemark.client.blocking;

import dev.tidemark.base.concurrent.CompletionWaiter;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.session.ReplyFuture;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits for the core's futures on an application thread, which reads its own reply if it can. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}. An interrupt ends the wait and leaves the interrupt status set. */
  public static <T> T await(CompletableFuture<T> future) {
    pollUntilDone(future, false);
    try {
      CompletionWaiter.waitUntilDone(future);
      return getResult(future);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException("Interrupted while waiting for a server; nothing was saved", e);
    }
  }

  private static void pollUntilDone(CompletableFuture<?> future, boolean durable) {
    if (future instanceof ReplyFuture<?> reply) {
      reply.pollUntilDone(durable);
    }
  }

  /** Waits for a result that the caller must learn, such as a commit's outcome. */
  static <T> T awaitUninterruptibly(CompletableFuture<T> future) {
    pollUntilDone(future, true);
    CompletionWaiter.waitUninterruptibly(future);
    return getResult(future);
  }

  private static <T> T getResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw unwrap(future, e);
    }
  }

  /** Returns the cause, which belongs to this one call, with the caller's stack trace. */
  private static RuntimeException unwrap(CompletableFuture<?> future, Exception wrapper) {
    if (wrapper.getCause() instanceof RuntimeException cause) {
      cause.fillInStackTrace();
      return cause;
    }
    TidemarkException failure =
        future instanceof ReplyFuture<?> reply
            ? reply.createLostResultException("Internal error")
            : new TidemarkException("Internal error");
    failure.initCause(wrapper.getCause());
    return failure;
  }
}
