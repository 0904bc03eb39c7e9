package dev.tidemark.client.session;

import java.time.Duration;

/**
 * An operation that a reconnection repeats from its beginning. Its timeout measures a lack of
 * progress: it starts again whenever a part of a reply arrives for a request that was open when the
 * read began to wait. A server answers those in turn, and they are finite, so a read that is never
 * answered still times out. A request of the wait's first timeout may overtake it on the server, so
 * it also waits while such a reply is incomplete and keeps arriving.
 */
public abstract class ReadOperation<T> extends Operation<T> {
  /** The link's last request ID at the first tick of the current wait; 0 until then. */
  private long lastPrecedingRequestId;

  /** The link's last request ID within the first timeout of the current wait. */
  private long lastOvertakingRequestId;

  /** The deadline without the progress of other requests and of incomplete replies. */
  private long ownDeadlineNanos;

  private long firstTickNanos;
  private long stalledNanos;
  private boolean transferLost;

  public ReadOperation(Session session, Duration timeout) {
    super(session, timeout);
    ownDeadlineNanos = deadlineNanos;
  }

  /** Gives a read that has been partly answered another {@code unavailableTimeout}. */
  public final void renewDeadline() {
    restartWait();
    deadlineNanos = session.getNanos() + session.options.unavailableTimeout().toNanos();
    ownDeadlineNanos = deadlineNanos;
  }

  /** Returns how long the server has shown no progress toward this read. */
  public final long getStalledNanos() {
    return stalledNanos;
  }

  /** Notes a tick of {@code tickNanos} on a link that has completed its verification. */
  public final void onTick(Link link, long tickNanos) {
    boolean queued = link.reads.isQueued(this);
    boolean progressed =
        link.hasProgressUpTo(queued ? link.getLastRequestId() : lastPrecedingRequestId);
    // Without a lease, its request may still be unsent.
    if (lastPrecedingRequestId == 0 && session.findLeasedGeneration() != null) {
      lastPrecedingRequestId = link.getLastRequestId();
      firstTickNanos = session.getNanos();
    }
    if (lastPrecedingRequestId != 0
        && session.getNanos() - firstTickNanos < session.options.unavailableTimeout().toNanos()) {
      lastOvertakingRequestId = link.getLastRequestId();
    }
    if (progressed || (link.isReceivingReply() && link.hasProgressUpTo(lastOvertakingRequestId))) {
      postponeDeadline();
    } else if (lastPrecedingRequestId != 0
        && !queued
        && !session.heartbeat.isReceivingPartialMessage()
        && !link.mayBeQueuedBehindUpload(firstTickNanos - 1)) {
      stalledNanos += tickNanos;
    }
  }

  public final void onDequeued(Link link) {
    if (link.hasProgressUpTo(link.getLastRequestId())) {
      postponeDeadline();
    }
    restartWait();
  }

  /** A long read survives one failover, but does not repeat its transfer indefinitely. */
  public final void onLinkLost(Link link) {
    if (link.isReceivingReply()) {
      if (transferLost && session.getNanos() - ownDeadlineNanos >= 0) {
        onDeadline();
      }
      transferLost = true;
    }
    restartWait();
  }

  private void postponeDeadline() {
    stalledNanos = 0;
    restartTimeout();
  }

  private void restartWait() {
    lastPrecedingRequestId = 0;
    lastOvertakingRequestId = 0;
    stalledNanos = 0;
  }
}
