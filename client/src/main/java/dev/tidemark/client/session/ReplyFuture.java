package dev.tidemark.client.session;

import dev.tidemark.base.concurrent.CompletionWaiter;
import dev.tidemark.base.concurrent.ParkedThreads;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.protocol.CommitId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A result that its waiter can read from the socket itself, as can those of dependent stages. */
public final class ReplyFuture<T> extends CompletableFuture<T>
    implements CompletionWaiter.Abandonable {
  private final Session session;
  private final int initialHeapErrorCount;

  // Confined to the waiter.
  private boolean heapErrorSeen;
  private long heapErrorNanos;
  private @Nullable Supplier<@Nullable CommitId> lastCommitId;

  public ReplyFuture(Session session) {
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

  /** Makes this the result of a commit, whose latest attempt has the ID from {@code source}. */
  public void setCommitIdSource(Supplier<@Nullable CommitId> source) {
    lastCommitId = source;
  }

  /** Returns the exception for a result that an {@link Error} has lost. It claims no outcome. */
  public TidemarkException createLostResultException(String reason) {
    CommitId commitId = lastCommitId == null ? null : lastCommitId.get();
    return commitId == null
        ? new TidemarkException(reason)
        : new CommitOutcomeUnknownException(commitId, reason);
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
          createLostResultException("An OutOfMemoryError has lost the result of the call"));
    }
  }

  @Override
  public ParkedThreads getParkedThreads() {
    return session.parkedCallers;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ReplyFuture<>(session, initialHeapErrorCount);
  }
}
