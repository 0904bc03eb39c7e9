package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.commit.PingClocks;
import dev.tidemark.server.commit.PingClocks.Baseline;
import dev.tidemark.server.commit.PingClocks.ServerTime;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Passes one connection's pings to the {@link PingClocks}, once a vote has named its client. {@code
 * sentTid} is the end of the invalidations sent so far. The connection's scheduler owns it.
 */
final class PingClockReader {
  private final SessionContext context;
  private final Scheduler scheduler;
  private OptionalLong clientId = OptionalLong.empty();
  private @Nullable Ping lastPing;
  private @Nullable Baseline baseline;

  /** No TID above {@code previousSentTid} had been sent at {@code previousTime}. */
  private long previousSentTid;

  private @Nullable ServerTime previousTime;

  PingClockReader(SessionContext context, Scheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  /** {@code sentTid} is {@code Long.MAX_VALUE} before the welcome. */
  void recordPing(Ping ping, long sentTid) {
    if (previousTime != null && ping.watermark() > previousSentTid && ping.watermark() <= sentTid) {
      baseline = new Baseline(ping.sendNanos(), previousTime);
    }
    lastPing = ping;
    reportLastPing(sentTid);
  }

  void recordVote(long voterClientId, long sentTid) {
    if (clientId.isEmpty()) {
      clientId = OptionalLong.of(voterClientId);
      reportLastPing(sentTid);
    }
  }

  private void reportLastPing(long sentTid) {
    ServerTime now =
        new ServerTime(
            scheduler.getNanos(), Tids.fromInstant(context.environment().clock().instant()));
    if (clientId.isPresent() && lastPing != null) {
      context.clientClocks().recordPing(clientId.getAsLong(), lastPing.sendNanos(), baseline, now);
    }
    previousSentTid = sentTid;
    previousTime = now;
  }
}
