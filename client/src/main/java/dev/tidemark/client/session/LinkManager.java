package dev.tidemark.client.session;

import dev.tidemark.base.Escapes;
import dev.tidemark.client.session.SessionState.CatchingUp;
import dev.tidemark.client.session.SessionState.Disconnected;
import dev.tidemark.client.session.SessionState.Linked;
import dev.tidemark.client.session.SessionState.Serving;
import dev.tidemark.client.session.SessionState.Stopped;
import dev.tidemark.client.session.SessionState.Surveying;
import dev.tidemark.client.session.SessionState.Verifying;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.discovery.ClusterSurvey;
import dev.tidemark.transport.discovery.ClusterTally;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the state machine in {@link SessionState}: it chooses a server, connects, obtains the lease,
 * and leaves a server that fails. Confined to the session's scheduler.
 */
public final class LinkManager {
  private static final Logger LOG = LoggerFactory.getLogger(LinkManager.class);

  /** Caps the growth of the heartbeat's timeouts while no server verifies the client. */
  private static final int MAX_TIMEOUT_FACTOR = 4;

  /** A reconnection that takes longer has probably waited for servers to start. */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The latest completed verification. */
  public record Verification(String address, long startNanos, long endNanos) {}

  private final Session session;
  private final SessionOptions options;
  private final Watermark watermark;
  private final Heartbeat heartbeat;
  private final Lease lease;
  private final Connector connector;
  private final ServerSelector servers;
  private final ClusterBinding binding;
  private final Handshake handshake;
  private final Rebalancer rebalancer;

  /** Per server, so that one that is silent does not prolong the wait for the next. */
  private final Map<String, Integer> timeoutFactors = new HashMap<>();

  private volatile @Nullable Verification verification;
  private SessionState state = new Disconnected();
  private String lastFailure = "no connection attempt has ended";
  private long disconnectNanos;
  private long lastPongNanos;

  LinkManager(Session session, Connector connector) {
    this.session = session;
    this.options = session.options;
    this.watermark = session.watermark;
    this.heartbeat = session.heartbeat;
    this.lease = session.lease;
    this.connector = connector;
    this.servers = new ServerSelector(options, session.random);
    this.binding = new ClusterBinding(options, session.cache);
    this.handshake = new Handshake(session, binding);
    this.rebalancer = new Rebalancer(session, servers, binding, connector);
  }

  SessionState getState() {
    return state;
  }

  /** Any thread may call it. */
  @Nullable Verification getVerification() {
    return verification;
  }

  boolean hasPongAfter(long pingNanos) {
    return lastPongNanos - pingNanos > 0;
  }

  /** A lagging server keeps sending, but its pongs arrive after their leases have ended. */
  boolean countsStreamAsProgress() {
    return !(state instanceof Serving)
        || !servers.hasAlternative()
        || lease.findGeneration() != null;
  }

  void startRebalancing() {
    rebalancer.start();
  }

  void recordDegraded(Link link) {
    rebalancer.recordDegraded(link);
  }

  void scheduleConnect() {
    session.schedule(servers.computeDelayNanos(), this::connect);
  }

  void acceptWelcome(Link link, Welcome welcome) {
    if (handshake.acceptWelcome(link, welcome)) {
      servers.addMembers(link.address, welcome.identity().serverAddresses());
      servers.recordSite(link.address, welcome.identity());
      state = new CatchingUp(link);
    }
  }

  void acceptPong(Link link, Pong pong) {
    long nowNanos = session.getNanos();
    lastPongNanos = pong.sendNanos();
    session.oidPool.discardOidsBelow(pong.claimedOid() + 1);
    heartbeat.recordPong(pong, nowNanos);
    session.pins.recordPong(pong);
    if (!pong.serverAddresses().isEmpty()) {
      servers.addMembers(link.address, pong.serverAddresses());
    }
    if (state instanceof CatchingUp && !binding.getRecordWrite().isDone()) {
      session.firstCatchUp.recordProgress(link);
      var _ = binding.getRecordWrite().thenRun(() -> session.execute(heartbeat::requestUrgentPing));
      return;
    }
    if (state instanceof CatchingUp) {
      state = new Serving(link);
      servers.recordSuccess(link.address);
      rebalancer.recordVerification(link.address);
      if (verification == null) {
        rebalancer.scheduleEarlyRound();
      } else if (nowNanos - disconnectNanos > MIN_OUTAGE_NANOS) {
        rebalancer.recordEndOfOutage();
      }
      if (verification != null) {
        session.counters.reconnections.increment();
      }
      verification = new Verification(link.address, link.openNanos, nowNanos);
    }
    if (lease.renew(watermark.getGeneration(), pong.sendNanos(), nowNanos)) {
      timeoutFactors.clear();
      heartbeat.recordMessage(pong, true);
    } else {
      heartbeat.requestUrgentPing();
    }
    session.operations.startWaiting();
  }

  /** Sends what is queued, or moves to a better server. */
  void flush() {
    if (state instanceof Serving(Link link)) {
      link.reads.sendQueued();
    }
    if (state instanceof Linked linked) {
      String address = rebalancer.takeTarget(linked.link());
      if (address != null) {
        servers.selectFirst(address);
        disconnect(linked.link(), "moving to " + address);
      }
    }
    if (state instanceof Linked linked) {
      if (heartbeat.isUrgentPingRequested()) {
        sendPing(linked.link());
      }
      linked.link().flush();
    }
  }

  /** Sends a ping if one is due, and applies the timeouts of the link. */
  void onTick(long nowNanos) {
    lease.updateWallOffset(this::disconnectAfterSuspend);
    if (state instanceof Surveying(ClusterSurvey survey) && survey.hasEnded()) {
      // An OutOfMemoryError has lost the survey's result.
      connect();
    }
    if (state instanceof Linked linked) {
      checkHeartbeat(linked.link(), nowNanos);
    }
    if (state instanceof Serving(Link link)) {
      session.operations.listReads().forEach(read -> read.onTick(link, heartbeat.getTickNanos()));
      link.clearProgress();
    }
    if (state instanceof Linked linked) {
      rebalancer.checkResponsiveness(linked.link());
    }
  }

  /** Closes every connection without a call to any request's handler. It can be repeated. */
  void discardConnections(String reason) {
    if (state instanceof Linked linked) {
      linked.link().closeConnection();
    } else if (state instanceof Surveying(ClusterSurvey survey)) {
      survey.cancel();
    }
    state = new Disconnected();
    disconnectNanos = session.getNanos();
    lastFailure = reason;
    rebalancer.stop();
  }

  void stop(Supplier<RuntimeException> cause) {
    SessionState previous = state;
    state = new Stopped(cause);
    if (previous instanceof Linked linked) {
      linked.link().close();
    } else if (previous instanceof Surveying(ClusterSurvey survey)) {
      survey.cancel();
    }
    rebalancer.stop();
  }

  String describeState() {
    return switch (state) {
      case Serving(Link link) when lease.findGeneration() != null ->
          "the request to " + link.address + " is unanswered";
      case Serving(Link link) -> "the lease from " + link.address + " has expired";
      case CatchingUp _ when !binding.getRecordWrite().isDone() ->
          "waiting for the cache's disk to store the cluster's ID";
      case CatchingUp(Link link) -> "catching up with " + link.address;
      case Verifying _, Surveying _, Disconnected _ ->
          "not connected to any of "
              + options.servers()
              + "; last failure: "
              + Objects.requireNonNullElse(binding.getLastRefusal(), lastFailure);
      case Stopped _ -> "the client has stopped";
    };
  }

  void disconnect(Link link, String reason) {
    if (!session.isCurrent(link)) {
      return;
    }
    if (state instanceof Serving) {
      disconnectNanos = session.getNanos();
      LOG.info(
          "Client {} ended its connection to {}: {}",
          Escapes.escapeText(options.name()),
          link.address,
          reason);
    }
    lease.revoke();
    state = new Disconnected();
    lastFailure = link.address + ": " + reason;
    session.oidPool.clear();
    rebalancer.cancelAttempt();
    link.close();
    session.operations.listReads().forEach(read -> read.onLinkLost(link));
    scheduleConnect();
  }

  void connect() {
    if (servers.isRoundComplete() && binding.startRound()) {
      ClusterSurvey survey =
          new ClusterSurvey(binding.createTally(), session.scheduler, this::onSurveyEnded);
      state = new Surveying(survey);
      survey.start(connector, options.unavailableTimeout());
    } else {
      openLink();
    }
  }

  private void onSurveyEnded(ClusterTally tally) {
    if (!session.recovery.hasFailed()) {
      session.runGuarded(() -> connectAfterSurvey(tally));
    }
    session.flush();
  }

  private void connectAfterSurvey(ClusterTally tally) {
    state = new Disconnected();
    tally.getAnswers().forEach(servers::recordSite);
    if (binding.acceptSurvey(tally)) {
      openLink();
    } else {
      scheduleConnect();
    }
  }

  private void openLink() {
    Link link = new Link(servers.selectNext(), session, connector);
    state = new Verifying(link);
    heartbeat.restart();
    link.send(handshake.createHello(!servers.hasPreferred(link.address)));
  }

  private void sendPing(Link link) {
    long nowNanos = session.getNanos();
    // Without a lease no snapshot can start at this watermark, so it must not hold back the
    // horizon.
    long nextSnapshotTid = lease.findGeneration() == null ? Long.MAX_VALUE : watermark.getTid();
    Ping ping =
        heartbeat.createPing(
            nowNanos,
            watermark.getTid(),
            Math.min(
                nextSnapshotTid, session.pins.findOldestTid(watermark.getGeneration(), nowNanos)));
    session.pins.recordPing(ping);
    link.send(ping);
  }

  /** Pongs in the socket may answer pings from before the suspend. */
  private void disconnectAfterSuspend() {
    if (state instanceof Linked linked) {
      disconnect(linked.link(), "the machine was suspended, or its clock was set forward");
    }
  }

  private void checkHeartbeat(Link link, long nowNanos) {
    heartbeat.recordTraffic(link.getReceivedBytes(), link.getSentBytes());
    heartbeat.recordAcknowledgements(link.getAcknowledgementCount());
    if (link.isReceivingOrderedTransfer() && heartbeat.isReceivingPartialMessage()) {
      heartbeat.recordOrderedTransferProgress();
    }
    int timeoutFactor = timeoutFactors.getOrDefault(link.address, 1);
    // Leaving the only server gains nothing unless the connection itself has failed.
    String failure =
        heartbeat.countTick(servers.hasAlternative() ? timeoutFactor : MAX_TIMEOUT_FACTOR);
    if (failure != null) {
      if (!(state instanceof Serving) || lease.findGeneration() == null) {
        timeoutFactors.put(link.address, Math.min(timeoutFactor + 1, MAX_TIMEOUT_FACTOR));
      }
      disconnect(link, failure);
      return;
    }
    if (heartbeat.isAcknowledgementDue()) {
      link.requestAcknowledgement();
    }
    boolean pingDue = heartbeat.isPingDue(nowNanos, link.hasRequestInFlight());
    if (pingDue) {
      sendPing(link);
    }
    if (state instanceof Serving) {
      session.preloader.onTick(link, nowNanos, pingDue);
    }
  }
}
