package dev.tidemark.testkit.simulation;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.session.SessionObserver;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AuditResult;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.PopularOids;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.ReadReport;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.Version;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.ForwardingConnection;
import dev.tidemark.transport.ForwardingHandler;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Watches one client process's connections from outside, and so knows when it may serve (P5), what
 * its snapshots must include (P3, P6) and which history it is attached to.
 */
final class ClientMonitor implements Connector, SessionObserver {
  private static final double DELAYED_PUSH_PROBABILITY = 0.3;

  /** The simulated caches are too small for any tier. With this they also overflow with hints. */
  private static final long REPORTED_RETENTION_BYTES = 1 << 20;

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final ObjectCache cache;
  private TrueHistory history;

  /** The connection that delivered the last pong, and that pong's time on the client's clock. */
  private @Nullable Tap verifiedTap;

  private long pongNanos;

  /** The highest TID that the application has seen in an invalidation or an acknowledgment. */
  private long observedTid;

  private Runnable invalidationListener = () -> {};

  ClientMonitor(
      Simulator simulator, SimulatedCluster cluster, SimulatedProcess process, ObjectCache cache) {
    this.cache = cache;
    this.simulator = simulator;
    this.cluster = cluster;
    this.process = process;
    history = cluster.getHistory();
  }

  /** Returns the history of the server that last welcomed this client. */
  TrueHistory getHistory() {
    return history;
  }

  void setInvalidationListener(Runnable listener) {
    invalidationListener = listener;
  }

  /** Returns whether the client is verified on an open connection, and its lease is running. */
  boolean mayServe() {
    return verifiedTap != null
        && !verifiedTap.closed
        && process.getNanos() - pongNanos < simulator.scenario.lease().toNanos();
  }

  Optional<String> findLeasingServer() {
    return Optional.ofNullable(verifiedTap).filter(_ -> mayServe()).map(tap -> tap.address);
  }

  long getObservedTid() {
    return observedTid;
  }

  void observeTid(long tid) {
    observedTid = Math.max(observedTid, tid);
  }

  @Override
  public void onInvalidations(Invalidations batch) {
    observeTid(batch.lastTid());
    invalidationListener.run();
  }

  @Override
  public void onReset(long cacheGeneration, long lastTid) {
    observedTid = 0;
  }

  @Override
  public Connection connect(String address, Scheduler scheduler, ConnectionHandler handler) {
    Tap tap = new Tap(handler, scheduler, cluster.getHistory(), address);
    return new TappedConnection(cluster.network.connect(address, scheduler, tap), tap);
  }

  /** The next server's history may differ after {@code watermark}, so no fact may reach further. */
  private void checkCacheIsClamped(long watermark) {
    for (long oid : cluster.knownOids) {
      Version version = cache.contains(oid, watermark + 1) ? cache.get(oid, watermark + 1) : null;
      simulator.check(
          version == null || (version.startTid() <= watermark && version.endTid() == Version.OPEN),
          () ->
              "I1: %s presents watermark %s but caches %s"
                  .formatted(process.name, watermark, Traces.describeValue(version)));
    }
  }

  private final class Tap extends ForwardingHandler {
    private final ConnectionHandler handler;
    private final Scheduler scheduler;
    private final TrueHistory serverHistory;
    private final String address;
    private final boolean toStrayServer;
    private @Nullable HistoryPosition presentedPosition;
    private boolean closed;

    /** False for the connection with which a client probes its preferred server. */
    private boolean pinged;

    private long lastLoadId;

    private long streamTid;

    Tap(ConnectionHandler handler, Scheduler scheduler, TrueHistory serverHistory, String address) {
      this.scheduler = scheduler;
      this.address = address;
      toStrayServer = address.equals(StrayServer.ADDRESS);
      this.handler = handler;
      this.serverHistory = serverHistory;
    }

    void onSend(Message message) {
      switch (message) {
        case Hello hello -> {
          presentedPosition = hello.position();
          if (presentedPosition != null) {
            checkCacheIsClamped(presentedPosition.tid());
          }
        }
        case Ping _ -> {
          pinged = true;
          if (verifiedTap != null && verifiedTap != this) {
            verifiedTap.closed = true;
          }
        }
        case QueryOutcome _ -> simulator.count(Coverage.OUTCOME_QUERY);
        default -> {}
      }
    }

    @Override
    public void onMessage(long requestId, Message message) {
      switch (message) {
        case Fetched push when requestId == 0 -> {
          acceptPush(push);
          return;
        }
        case PopularOids _ -> simulator.count(Coverage.ANNOUNCED_OIDS);
        case Invalidations batch -> streamTid = batch.lastTid();
        case Fetched _ when requestId == lastLoadId -> simulator.count(Coverage.PREDICTED_LOAD);
        case Welcome _ when toStrayServer -> {}
        case Welcome _ when !pinged -> simulator.count(Coverage.REBALANCE);
        case Welcome welcome -> {
          if (presentedPosition != null) {
            checkVerdict(welcome, presentedPosition);
          }
          history = serverHistory;
        }
        case Pong pong when !toStrayServer -> {
          verifiedTap = this;
          pongNanos = pong.sendNanos();
        }
        case Message.Degraded _ -> simulator.count(Coverage.DEGRADED_SERVER);
        case ChangeSummary _ -> simulator.count(Coverage.CHANGE_SUMMARY);
        case AuditResult result -> {
          simulator.count(Coverage.AUDIT);
          simulator.check(
              result.mismatchedOids().length == 0,
              () ->
                  "I1: the audit of %s found %s"
                      .formatted(process.name, Traces.describeValue(result)));
        }
        case Conflict conflict ->
            simulator.check(!conflict.cacheFault(), () -> "I1: a cache fault in " + process.name);
        default -> {}
      }
      handler.onMessage(requestId, message);
    }

    /** The bulk lane may be any amount behind, so some pushes are held back further. */
    private void acceptPush(Fetched push) {
      if (simulator.random.isHit(DELAYED_PUSH_PROBABILITY)) {
        scheduler.schedule(simulator.random.nextDurationNanos(1, 500), () -> deliverPush(push));
      } else {
        deliverPush(push);
      }
    }

    private void deliverPush(Fetched push) {
      if (closed) {
        return;
      }
      simulator.count(Coverage.PUSHED_VERSION, push.versions().size());
      if (streamTid > push.publishedTid()) {
        simulator.count(Coverage.OVERTAKEN_PUSH);
      }
      long publishedTid = simulator.pushTidIgnored ? Long.MAX_VALUE - 1 : push.publishedTid();
      handler.onMessage(0, new Fetched(publishedTid, push.versions()));
      handler.onReadComplete();
    }

    private void checkVerdict(Welcome welcome, HistoryPosition position) {
      Verdict verdict = welcome.verdict();
      boolean restored = !welcome.identity().cluster().ancestors().isEmpty();
      simulator.count(
          switch (verdict) {
            case RESUME -> Coverage.RESUMED_CACHE;
            case RESET -> Coverage.EXPIRED_CACHE;
            case DIVERGED -> restored ? Coverage.RESTORED_CACHE : Coverage.FOREIGN_CACHE;
          });
      boolean justified =
          switch (verdict) {
            case RESUME -> serverHistory.containsSnapshot(history, observedTid) || observedTid == 0;
            case RESET -> simulator.scenario.retentionShort();
            case DIVERGED -> cluster.hasHistoryChanged();
          };
      simulator.check(
          justified,
          () -> "The verdict %s is wrong for %s of %s".formatted(verdict, position, process.name));
    }

    @Override
    protected ConnectionHandler getDelegate() {
      return handler;
    }

    @Override
    public void onClosed(String reason) {
      closed = true;
      handler.onClosed(reason);
    }
  }

  private static final class TappedConnection extends ForwardingConnection {
    private final Connection connection;
    private final Tap tap;

    TappedConnection(Connection connection, Tap tap) {
      this.connection = connection;
      this.tap = tap;
    }

    @Override
    public void send(long requestId, Message message) {
      tap.onSend(message);
      if (message instanceof Load) {
        tap.lastLoadId = requestId;
      }
      connection.send(
          requestId,
          message instanceof ReadReport report
              ? new ReadReport(
                  report.oids(),
                  report.readCount(),
                  REPORTED_RETENTION_BYTES,
                  report.preloadedBytes(),
                  report.preloading())
              : message);
    }

    @Override
    public void close() {
      tap.closed = true;
      connection.close();
    }

    @Override
    protected Connection getDelegate() {
      return connection;
    }
  }
}
