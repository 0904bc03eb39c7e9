package dev.tidemark.client.read;

import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.Operation;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SnapshotPoint;

/**
 * Waits until a snapshot may be chosen: for a valid lease and, while the watermark is below {@code
 * minimumTid}, for the answer to a ping sent after the call. That pong follows every saved commit.
 */
public final class SnapshotChoice extends Operation<SnapshotPoint> {
  /** The {@code minimumTid} that asks for every commit saved before the call. */
  public static final long LATEST = Long.MAX_VALUE;

  private final long minimumTid;
  private boolean pingRequested;
  private long earlierPingNanos;

  public SnapshotChoice(Session session, long minimumTid) {
    super(session, session.options.unavailableTimeout());
    this.minimumTid = minimumTid;
  }

  @Override
  public void start(Link link) {
    SnapshotPoint point = session.tryChooseSnapshot();
    if (point == null) {
      session.operations.deferToNextPong(this);
      return;
    }
    long tid = point.tid();
    boolean confirmed = pingRequested && session.hasPongAfter(earlierPingNanos);
    if (tid >= minimumTid || (confirmed && minimumTid == LATEST)) {
      complete(point);
    } else if (confirmed) {
      fail(
          new IllegalArgumentException(
              "TID " + minimumTid + " is above the database's last TID " + tid));
    } else {
      if (!pingRequested) {
        pingRequested = true;
        earlierPingNanos = session.heartbeat.requestUrgentPing();
      }
      session.operations.deferToNextPong(this);
    }
  }
}
