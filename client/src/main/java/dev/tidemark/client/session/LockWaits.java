package dev.tidemark.client.session;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Renews one connection's unanswered votes and reservations. The primary withdraws a request that
 * waits for locks without renewals, because it delays others. Confined to the session's scheduler.
 */
public final class LockWaits {
  /** A first renewal takes up to two intervals, and a grant needs one in each half timeout. */
  private static final long RENEWAL_INTERVAL_NANOS = Limits.MIN_LOCK_WAIT_TIMEOUT.toNanos() / 8;

  private record Wait(
      long requestId, Supplier<Message> renewal, Future<?> result, long sendNanos) {}

  private final Session session;
  private final Link link;

  /** One timer is pending exactly while this is not empty. */
  private final List<Wait> waits = new ArrayList<>();

  LockWaits(Session session, Link link) {
    this.session = session;
    this.link = link;
  }

  /** Sends {@code renewal} periodically until the request is answered or {@code result} is done. */
  public void addRequest(long requestId, Supplier<Message> renewal, Future<?> result) {
    if (waits.isEmpty()) {
      session.schedule(RENEWAL_INTERVAL_NANOS, this::sendRenewals);
    }
    waits.add(new Wait(requestId, renewal, result, session.getNanos()));
  }

  /** A request counts for up to one renewal interval after its reply. */
  boolean hasRequestOlderThan(long ageNanos) {
    return !waits.isEmpty() && session.getNanos() - waits.getFirst().sendNanos() >= ageNanos;
  }

  private void sendRenewals() {
    waits.removeIf(wait -> wait.result().isDone() || !link.isRequestInFlight(wait.requestId()));
    long nowNanos = session.getNanos();
    for (Wait wait : waits) {
      if (nowNanos - wait.sendNanos() >= RENEWAL_INTERVAL_NANOS) {
        link.sendAndForget(wait.renewal().get());
      }
    }
    if (!waits.isEmpty()) {
      session.schedule(RENEWAL_INTERVAL_NANOS, this::sendRenewals);
    }
  }
}
