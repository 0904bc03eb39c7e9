package dev.tidemark.client.session;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Renews one connection's unanswered votes and reservations. The primary withdraws a request that
 * waits for locks without renewals, because it delays others. It also reports the progress of their
 * uploads, which restarts their timeouts. Confined to the session's scheduler.
 */
public final class LockWaits {
  /** A first renewal takes up to two intervals, and a grant needs one in each half timeout. */
  private static final long RENEWAL_INTERVAL_NANOS = Limits.MIN_LOCK_WAIT_TIMEOUT.toNanos() / 8;

  private final class Wait {
    final long requestId;
    final Supplier<Message> renewal;
    final Operation<?> operation;
    final long sendNanos = session.getNanos();
    long unsentBytes;

    Wait(long requestId, Supplier<Message> renewal, Operation<?> operation) {
      this.requestId = requestId;
      this.renewal = renewal;
      this.operation = operation;
      unsentBytes = link.getUnsentBytesThrough(requestId);
    }

    /** Returns whether bytes of this request, or bytes it awaits, have left since the last call. */
    boolean pollUploadProgress() {
      long previousBytes = unsentBytes;
      unsentBytes = previousBytes == 0 ? 0 : link.getUnsentBytesThrough(requestId);
      return unsentBytes < previousBytes;
    }
  }

  private final Session session;
  private final Link link;

  /** One timer is pending exactly while this is not empty. */
  private final List<Wait> waits = new ArrayList<>();

  LockWaits(Session session, Link link) {
    this.session = session;
    this.link = link;
  }

  /** Sends {@code renewal} periodically until the request is answered or its operation ends. */
  public void addRequest(long requestId, Supplier<Message> renewal, Operation<?> operation) {
    if (waits.isEmpty()) {
      session.schedule(RENEWAL_INTERVAL_NANOS, this::sendRenewals);
    }
    waits.add(new Wait(requestId, renewal, operation));
  }

  /** A request counts for up to one renewal interval after its reply. */
  boolean hasRequestOlderThan(long ageNanos) {
    return !waits.isEmpty() && session.getNanos() - waits.getFirst().sendNanos >= ageNanos;
  }

  /** The requests in the client's own queue wait for these uploads too. */
  private void reportUploadProgress() {
    Set<LockRequests.Kind> uploadingKinds = EnumSet.noneOf(LockRequests.Kind.class);
    for (Wait wait : waits) {
      if (wait.pollUploadProgress()) {
        if (link.isRequestInFlight(wait.requestId)) {
          wait.operation.recordUploadProgress(link);
        }
        LockRequests.Kind kind = wait.operation.getLockRequestKind();
        if (kind != null && uploadingKinds.add(kind)) {
          session.operations.listQueued(kind).forEach(queued -> queued.recordUploadProgress(link));
        }
      }
    }
  }

  private void sendRenewals() {
    if (session.isCurrent(link)) {
      reportUploadProgress();
    }
    waits.removeIf(
        wait -> wait.operation.result.isDone() || !link.isRequestInFlight(wait.requestId));
    long nowNanos = session.getNanos();
    for (Wait wait : waits) {
      // The primary does not know an unsent request. On a slow link, its refusals would delay
      // pongs.
      if (wait.unsentBytes == 0 && nowNanos - wait.sendNanos >= RENEWAL_INTERVAL_NANOS) {
        link.sendAndForget(wait.renewal.get());
      }
    }
    if (!waits.isEmpty()) {
      session.schedule(RENEWAL_INTERVAL_NANOS, this::sendRenewals);
    }
  }
}
