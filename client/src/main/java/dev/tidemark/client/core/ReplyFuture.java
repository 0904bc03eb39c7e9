package dev.tidemark.client.core;

import dev.tidemark.client.TidemarkException;
import dev.tidemark.protocol.transport.CompletionWaiter;
import dev.tidemark.protocol.transport.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A result that its waiter can read from the socket itself, as can those of dependent stages. */
public final class ReplyFuture<T> extends CompletableFuture<T>
    implements CompletionWaiter.Abandonable {
  private final Session session;
  private final int initialHeapErrorCount;

  // Confined to the waiter.
  private boolean heapErrorSeen;
  private long heapErrorNanos;

  ReplyFuture(Session session) {
    this(session, session.heapErrors.getHandledCount());
  }

  private ReplyFuture(Session session, int initialHeapErrorCount) {
    this.session = session;
    this.initialHeapErrorCount = initialHeapErrorCount;
  }

  /** See {@link Scheduler#pollUntilDone}. */
  public void pollUntilDone(boolean durable) {
    session.scheduler.pollUntilDone(this, durable);
  }

  /**
   * An {@link OutOfMemoryError} can lose an operation or a dependent stage, and with it their
   * timeout. The exception claims no outcome, and is not retried.
   */
  @Override
  public void failIfAbandoned() {
    if (!heapErrorSeen) {
      heapErrorSeen = session.heapErrors.getErrorCount() != initialHeapErrorCount;
      heapErrorNanos = session.getNanos();
      return;
    }
    Duration timeout = session.options.unavailableTimeout().plus(session.options.commitTimeout());
    if (session.getNanos() - heapErrorNanos >= timeout.toNanos()) {
      completeExceptionally(
          new TidemarkException(
              "An OutOfMemoryError interrupted the call; its outcome is unknown"));
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ReplyFuture<>(session, initialHeapErrorCount);
  }
}
