package dev.tidemark.client.session;

import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A call that needs the server. It starts when the session is serving, starts again after a
 * reconnection or a transient refusal, and fails at its deadline. Confined to the session's
 * scheduler once submitted; its result completes there.
 */
public abstract class Operation<T> {
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Like a long read, an upload survives one failover, but is not repeated indefinitely. */
  private static final int MAX_UPLOAD_COUNT = 2;

  public final Session session;
  public final CompletableFuture<T> result;

  public long deadlineNanos;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private boolean retryScheduled;
  private @Nullable Refused lastRefusal;
  private @Nullable Link uploadLink;
  private int uploadCount;

  public Operation(Session session, Duration timeout) {
    this.session = session;
    this.result = new ReplyFuture<>(session);
    this.deadlineNanos = session.getNanos() + timeout.toNanos();
  }

  /** Sends the request. The session holds a valid lease on {@code link}. */
  public abstract void start(Link link);

  /** Returns null unless the request queues for locks at the primary without holding any itself. */
  public LockRequests.@Nullable Kind getLockRequestKind() {
    return null;
  }

  /** Called on each tick from {@link #deadlineNanos} on, until the operation ends. */
  public void onDeadline() {
    fail(
        new UnavailableException(
            "No server answered in time (" + describeObstacle() + "); nothing was saved"));
  }

  /** Notes that bytes of its request, or of one for which that waits, have left on {@code link}. */
  final void recordUploadProgress(Link link) {
    if (!link.equals(uploadLink)) {
      uploadLink = link;
      uploadCount++;
    }
    if (uploadCount <= MAX_UPLOAD_COUNT) {
      restartTimeout();
    }
  }

  /** Follows the progress of an upload. */
  protected void restartTimeout() {
    postponeDeadline(session.getNanos() + session.options.unavailableTimeout().toNanos());
  }

  public final void postponeDeadline(long minDeadlineNanos) {
    if (minDeadlineNanos - deadlineNanos > 0) {
      deadlineNanos = minDeadlineNanos;
    }
  }

  public void onSessionStopped(RuntimeException cause) {
    fail(cause);
  }

  /**
   * Called after an {@link OutOfMemoryError}, which may have left the operation in any state. Its
   * link and its timers are gone.
   */
  public void onSessionRestarted(RuntimeException cause) {
    fail(cause);
  }

  /** Like {@link #restart}, but also after the loss of the retry timer. */
  public final void restartWithoutTimer() {
    retryScheduled = false;
    restart();
  }

  public final String describeObstacle() {
    return lastRefusal == null
        ? session.describeState()
        : "last refusal: " + lastRefusal.code() + ", " + lastRefusal.reason();
  }

  public final void complete(T value) {
    result.complete(value);
    session.operations.remove(this);
  }

  public final void fail(RuntimeException cause) {
    result.completeExceptionally(cause);
    session.operations.remove(this);
  }

  /** Fails the operation if {@code generation} has ended, and returns whether it did. */
  public final boolean failIfEnded(Generation generation) {
    TidemarkException cause = generation.getEndCause();
    if (cause != null) {
      fail(cause);
    }
    return cause != null;
  }

  /** Starts the operation again as soon as the session is serving. */
  public final void restart() {
    session.operations.startWhenServing(this);
  }

  /** Retries after a transient refusal, and fails after any other. */
  public final void handleRefusal(Refused refused) {
    if (Refusals.isTransient(refused)) {
      restartAfterDelay(refused);
    } else {
      fail(Refusals.toException(refused));
    }
    if (refused.code() == ErrorCode.QUEUE_TIMEOUT) {
      session.operations.shedQueuedLockRequests(this, refused);
    }
  }

  public final void restartAfterDelay(Refused refused) {
    lastRefusal = refused;
    // A repetition on the same link counts as another upload.
    uploadLink = null;
    if (retryScheduled) {
      return;
    }
    retryScheduled = true;
    long delayNanos =
        Math.max(retryDelayNanos, TimeUnit.MILLISECONDS.toNanos(refused.retryAfterMillis()));
    session.schedule(
        session.random.nextLong(delayNanos / 2, delayNanos),
        () -> {
          retryScheduled = false;
          restart();
        });
    retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
  }
}
