package dev.tidemark.client.session;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves a client to a better server: a nearer one, one that it prefers and that has restarted, or
 * any other while its own is unresponsive, degraded or slow to answer a read. It first sends that
 * server a hello on a second connection. Only a current server welcomes it, so a failed attempt
 * costs the client nothing. Confined to the session's scheduler (journal/server-choice.md).
 */
final class Rebalancer {
  /** Covers the hello and the wait for an idle moment; after it the server's answer is too old. */
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A near server that runs answers a hello within this time, if only with a keepalive. */
  private static final long SILENT_PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Keeps the clients of overloaded servers from moving back and forth. */
  private static final long MIN_FAILOVER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A degraded server says so five times a second. */
  private static final long ADVICE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a client of a degraded server waits for an idle moment. */
  private static final long DEGRADED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** How long a move to a preferred server waits for an idle moment. */
  private static final long IDLE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A server's health checks time only its writes, so the client notices slow reads itself. */
  private static final long MAX_READ_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The mean delay of the first round after a connection that may lead to a poor server. */
  static final long EARLY_ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The mean delay between attempts to return to a preferred server, after leaving it once. */
  private static final long RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A server that refuses this many attempts is left to the regular rounds. */
  private static final int MAX_RETURN_ATTEMPT_COUNT = 45;

  private static final int MAX_DEPARTURE_COUNT = 5;

  private final Session session;
  private final ServerSelector servers;
  private final ClusterBinding binding;
  private final Connector connector;
  private final long intervalNanos;
  private final List<RoundTripProbe> roundTripProbes = new ArrayList<>();
  private @Nullable Probe probe;
  private long nextFailoverNanos;
  private int failoverAttemptCount;
  private @Nullable Link degradedLink;
  private long adviceNanos;
  private int remainingReturnCount;
  private boolean returnScheduled;

  /** The recent connections to other than the preferred server. Each doubles the return delay. */
  private int departureCount;

  /** The mean delay of the next measurement of the servers that rank as far. */
  private long remeasurementDelayNanos = 2 * EARLY_ROUND_NANOS;

  /** A read may be as slow on every server, and each move starts it again. */
  private long nextReadFailoverNanos;

  /**
   * The unfinished reads that the last such move restarted. The next one waits for them, so a read
   * is restarted, and its deadline renewed, at most once.
   */
  private final List<ReadOperation<?>> restartedReads = new ArrayList<>();

  /** The loads and fetches that were stalled at the last tick. */
  private final List<ReadOperation<?>> overdueReads = new ArrayList<>();

  Rebalancer(Session session, ServerSelector servers, ClusterBinding binding, Connector connector) {
    this.session = session;
    this.servers = servers;
    this.binding = binding;
    this.connector = connector;
    intervalNanos = session.options.rebalanceInterval().toNanos();
    nextFailoverNanos = session.getNanos();
    nextReadFailoverNanos = nextFailoverNanos;
  }

  void start() {
    scheduleRound(
        intervalNanos,
        () -> {
          departureCount /= 2;
          start();
        });
  }

  /**
   * Notes that the server at {@code address} has verified the client. Clients that a fault or an
   * overload has moved would otherwise keep one server overloaded for minutes.
   */
  void recordVerification(String address) {
    if (intervalNanos > 0 && servers.hasPreferred(address)) {
      departureCount = Math.min(departureCount + 1, MAX_DEPARTURE_COUNT);
      startReturnAttempts();
    } else {
      remainingReturnCount = 0;
    }
  }

  private void startReturnAttempts() {
    remainingReturnCount = MAX_RETURN_ATTEMPT_COUNT;
    scheduleReturn();
  }

  private void scheduleReturn() {
    long meanDelayNanos = RETURN_DELAY_NANOS << Math.max(0, departureCount - 1);
    if (!returnScheduled && meanDelayNanos < intervalNanos) {
      returnScheduled = true;
      session.schedule(drawDelayNanos(meanDelayNanos), this::attemptReturn);
    }
  }

  private void attemptReturn() {
    returnScheduled = false;
    if (remainingReturnCount > 0) {
      remainingReturnCount--;
      probePreferredServer();
      scheduleReturn();
    }
  }

  private long drawDelayNanos(long meanNanos) {
    return meanNanos / 2 + session.random.nextLong(meanNanos);
  }

  /** Runs a round soon, because a client's first server may be far. */
  void scheduleEarlyRound() {
    scheduleRound(EARLY_ROUND_NANOS, () -> {});
  }

  void recordEndOfOutage() {
    // Most clients are on the server that returned first. Round trips would measure its backlog.
    if (intervalNanos > 0) {
      session.schedule(drawDelayNanos(EARLY_ROUND_NANOS), this::probePreferredServer);
    }
  }

  /** Notes that the server on {@code link} advises its clients to use another. */
  void recordDegraded(Link link) {
    degradedLink = link;
    adviceNanos = session.getNanos();
  }

  private boolean isDegraded(Link link) {
    return link.equals(degradedLink) && session.getNanos() - adviceNanos < ADVICE_LIFETIME_NANOS;
  }

  private boolean hasOverdueRead(Link link) {
    return overdueReads.stream()
            .anyMatch(read -> !read.result.isDone() && read.getStalledNanos() > 0)
        && allowsReadFailover()
        // A move discards the upload, and its commit may have no time left to repeat it.
        && !link.hasUploadOlderThan(MAX_READ_WAIT_NANOS);
  }

  private boolean allowsReadFailover() {
    return session.getNanos() - nextReadFailoverNanos >= 0 && restartedReads.isEmpty();
  }

  /**
   * Timeouts grow while no server verifies the client, and must not delay a server that now can.
   */
  private boolean isHandshakeOverdue() {
    return session.heartbeat.exceedsBaseSilenceTimeout();
  }

  /**
   * Called on each tick: looks for another server while the one on {@code link} is of little use.
   */
  void checkResponsiveness(Link link) {
    restartedReads.removeIf(read -> read.result.isDone());
    overdueReads.clear();
    for (ReadOperation<?> read : session.operations.listReads()) {
      // A call may wait for the primary or for a peer, which another server would too.
      if (!(read instanceof Call) && read.getStalledNanos() >= MAX_READ_WAIT_NANOS) {
        overdueReads.add(read);
      }
    }
    boolean serving = session.isServing();
    boolean urgent = serving ? isDegraded(link) || hasOverdueRead(link) : isHandshakeOverdue();
    if (!urgent && !(serving && session.heartbeat.isServerLate())) {
      failoverAttemptCount = 0;
      if (probe != null && probe.failover) {
        cancelAttempt();
      }
    } else if ((probe == null || probe.hasFailed() || !(probe.failover || probe.welcomed))
        && (urgent || session.getNanos() - nextFailoverNanos >= 0)) {
      startAttempt(link, servers.findAlternative(link.address, failoverAttemptCount++), true);
    }
  }

  /** Returns the server to which the session moves from {@code link} now, or null. */
  @Nullable String takeTarget(Link link) {
    if (probe == null || !probe.welcomed) {
      return null;
    }
    if (!session.isServing()) {
      return isHandshakeOverdue() ? probe.address : null;
    }
    // No upload explains why a late server has not announced an election.
    if (session.heartbeat.isServerUnresponsive()
        || (session.heartbeat.isServerLate() && probe.hasLaterEpoch)) {
      nextFailoverNanos = session.getNanos() + MIN_FAILOVER_INTERVAL_NANOS;
      return probe.address;
    }
    if (hasOverdueRead(link)) {
      nextReadFailoverNanos = session.getNanos() + MIN_FAILOVER_INTERVAL_NANOS;
      restartedReads.addAll(session.operations.listReads());
      restartedReads.forEach(ReadOperation::renewDeadline);
      return probe.address;
    }
    if (isDegraded(link)) {
      return link.isIdle() || session.getNanos() - probe.startNanos >= DEGRADED_WAIT_NANOS
          ? probe.address
          : null;
    }
    return !probe.failover && (link.isIdle() || allowsBusyMove(link, probe)) ? probe.address : null;
  }

  /**
   * The clients of an overloaded server are never idle, and would stay there. So a move may restart
   * recent requests, but none that is as old as the attempt.
   */
  private boolean allowsBusyMove(Link link, Probe attempt) {
    return session.getNanos() - attempt.startNanos >= IDLE_WAIT_NANOS
        && link.hasOnlyRestartableRequestsAfter(attempt.lastEarlierRequestId);
  }

  /** Ends the current attempt, if there is one. */
  void cancelAttempt() {
    if (probe != null) {
      probe.connection.close();
      probe = null;
    }
  }

  void stop() {
    // An OutOfMemoryError discards the timers.
    returnScheduled = false;
    cancelAttempt();
    roundTripProbes.forEach(RoundTripProbe::cancel);
  }

  private void scheduleRound(long meanDelayNanos, Runnable nextAction) {
    if (intervalNanos > 0) {
      session.schedule(
          drawDelayNanos(meanDelayNanos),
          () -> {
            runRound();
            nextAction.run();
          });
    }
  }

  private void runRound() {
    roundTripProbes.removeIf(RoundTripProbe::hasEnded);
    if (roundTripProbes.isEmpty() && session.getServingLink() != null) {
      for (String address : servers.listDueMeasurements(session.getNanos())) {
        roundTripProbes.add(
            new RoundTripProbe(
                address,
                session,
                connector,
                (server, nanos) -> recordRoundTrip(address, server, nanos)));
      }
    }
    probePreferredServer();
  }

  private void recordRoundTrip(String address, Identity server, long roundTripNanos) {
    servers.recordSite(address, server);
    servers.recordRoundTrip(address, roundTripNanos, session.getNanos());
    if (roundTripProbes.stream().allMatch(RoundTripProbe::hasEnded)) {
      scheduleMeasurement();
    }
    Link link = session.getServingLink();
    if (link != null && servers.hasPreferred(link.address)) {
      startReturnAttempts();
    }
    probePreferredServer();
  }

  /** The queue of a busy link looks like distance, and all clients avoid such a server at once. */
  private void scheduleMeasurement() {
    if (servers.needsSecondMeasurement()) {
      scheduleEarlyRound();
    } else if (servers.hasFarServer() && remeasurementDelayNanos < intervalNanos) {
      scheduleRound(remeasurementDelayNanos, () -> {});
      remeasurementDelayNanos += remeasurementDelayNanos / 2;
    }
  }

  private void probePreferredServer() {
    Link link = session.getServingLink();
    // The preferred server may be the one with slow reads, which the client could not leave yet.
    if (link != null && probe == null && allowsReadFailover()) {
      startAttempt(link, servers.findPreferred(link.address), false);
    }
  }

  private void startAttempt(Link link, @Nullable String address, boolean failover) {
    if (address == null) {
      return;
    }
    cancelAttempt();
    Probe started = new Probe(address, failover, link.getLastRequestId());
    probe = started;
    started.connection.send(0, new Hello(session.options.name(), null));
    started.connection.flush();
    session.schedule(
        ATTEMPT_TIMEOUT_NANOS,
        () -> {
          if (probe == started) {
            cancelAttempt();
          }
        });
  }

  private final class Probe implements ConnectionHandler {
    final String address;
    final boolean failover;
    final long lastEarlierRequestId;
    final Connection connection;
    final long startNanos = session.getNanos();
    boolean welcomed;
    boolean hasLaterEpoch;
    boolean failed;
    boolean responded;

    Probe(String address, boolean failover, long lastEarlierRequestId) {
      this.address = address;
      this.failover = failover;
      this.lastEarlierRequestId = lastEarlierRequestId;
      connection = connector.connect(address, session.scheduler, this);
    }

    /** Each attempt waits longer, because the server may only be far. */
    boolean hasFailed() {
      return failed
          || (!responded
              && session.getNanos() - startNanos > failoverAttemptCount * SILENT_PROBE_NANOS);
    }

    @Override
    public void onMessage(long requestId, Message message) {
      responded = true;
      if (probe != this || message instanceof KeepAlive) {
        return;
      }
      connection.close();
      if (message instanceof Welcome welcome
          && binding.isOwnCluster(welcome.identity().cluster())) {
        welcomed = true;
        HistoryPosition own = session.watermark.getPosition();
        hasLaterEpoch =
            own != null
                && welcome.position().tid() > own.tid()
                && !welcome.position().epochId().equals(own.epochId());
        session.flush();
      }
    }

    @Override
    public void onClosed(String reason) {
      failed = !welcomed;
    }
  }
}
