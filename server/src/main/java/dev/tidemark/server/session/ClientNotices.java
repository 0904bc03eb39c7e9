package dev.tidemark.server.session;

import dev.tidemark.protocol.Message.ClockReading;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ReservedRequestIds;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.server.commit.ClientClocks;
import dev.tidemark.transport.Connection;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Sends one client the messages of {@link ReservedRequestIds}. They precede a pong, so the client
 * handles them before it uses that lease. The connection's scheduler owns it.
 */
final class ClientNotices {
  private static final long CLOCK_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Connection connection;
  private final SessionContext context;
  private final boolean standalone;
  private final PingClockReader pingClock;
  private long notifiedOid;
  private long clockQueryNanos;
  private boolean clockQueryOpen;

  /** The time of the last answered query, which precedes every later reading. */
  private OptionalLong answeredQueryNanos = OptionalLong.empty();

  ClientNotices(Connection connection, SessionContext context) {
    this.connection = connection;
    this.context = context;
    this.standalone = context.environment().log().getClusterKind() == ClusterKind.STANDALONE;
    this.pingClock = new PingClockReader(context, connection.getScheduler());
    this.notifiedOid = context.claimedOid().getAsLong();
    this.clockQueryNanos = connection.getScheduler().getNanos() - CLOCK_QUERY_INTERVAL_NANOS;
  }

  /** Queues the notices in {@code stream} behind {@code tid}, as the next pong will be. */
  void sendDueNotices(InvalidationCursor stream, long tid) {
    long claimedOid = context.claimedOid().getAsLong();
    if (claimedOid > notifiedOid) {
      notifiedOid = claimedOid;
      stream.sendAfter(tid, ReservedRequestIds.CLAIM_NOTICE, new OidBlock(claimedOid + 1, 0));
    }
    long nowNanos = connection.getScheduler().getNanos();
    if (standalone && !clockQueryOpen && nowNanos - clockQueryNanos >= CLOCK_QUERY_INTERVAL_NANOS) {
      clockQueryOpen = true;
      clockQueryNanos = nowNanos;
      stream.sendAfter(tid, ReservedRequestIds.CLOCK_QUERY, new KeepAlive());
    }
  }

  /** A {@code requestId} of 0 marks an answer. Readings before the first answer are ignored. */
  void recordClockReading(long requestId, ClockReading reading) {
    if (requestId == 0 && clockQueryOpen) {
      clockQueryOpen = false;
      answeredQueryNanos = OptionalLong.of(clockQueryNanos);
      context.clientClocks().recordReading(connection.getRemoteAddress(), addTimeBounds(reading));
    } else if (requestId != 0 && answeredQueryNanos.isPresent()) {
      context
          .clientClocks()
          .recordCommitReading(connection.getRemoteAddress(), addTimeBounds(reading));
    }
  }

  void recordPing(Ping ping, long sentTid) {
    if (needsPingClock()) {
      pingClock.recordPing(ping, sentTid);
    }
  }

  void recordVote(Vote vote, long sentTid) {
    if (needsPingClock()) {
      pingClock.recordVote(vote.commitId().clientId(), sentTid);
    }
  }

  /** A client of release 0.2 answers no clock query. */
  private boolean needsPingClock() {
    return standalone && answeredQueryNanos.isEmpty();
  }

  private ClientClocks.Reading addTimeBounds(ClockReading reading) {
    return new ClientClocks.Reading(
        reading.wallMicros(),
        reading.monotonicNanos(),
        answeredQueryNanos.orElseThrow(),
        connection.getScheduler().getNanos());
  }
}
