package dev.tidemark.client.core;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.core.SessionState.CatchingUp;
import dev.tidemark.client.core.SessionState.Disconnected;
import dev.tidemark.client.core.SessionState.Linked;
import dev.tidemark.client.core.SessionState.Serving;
import dev.tidemark.client.core.SessionState.Stopped;
import dev.tidemark.client.core.SessionState.Surveying;
import dev.tidemark.client.core.SessionState.Verifying;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.discovery.ClusterSurvey;
import dev.tidemark.transport.discovery.ClusterTally;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client's attachment to the cluster: connection, verification and lease, as the state machine
 * in {@link SessionState}.
 *
 * <p>The scheduler owns all state; in production it is a lock, whose holder may be a caller. It
 * reads the socket, applies invalidations and installs replies, with no queue between them (I4). It
 * never blocks or runs application code. Other threads only read the lease and the watermark, and
 * {@link #submit} operations.
 */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** Caps the growth of the heartbeat's timeouts while no server verifies the client. */
  private static final int MAX_TIMEOUT_FACTOR = 4;

  /** A reconnection that takes longer has probably waited for servers to start. */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this many, a third of a lease at most, the next call schedules a new tick. */
  private static final int MAX_MISSED_TICKS = 10;

  /** Above the error of reading two clocks. */
  private static final long MAX_UNCOUNTED_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The right to serve reads from the cache until {@code deadlineNanos} (P5, P6). */
  private record Lease(Generation generation, long deadlineNanos) {}

  /** The latest completed verification. */
  record Verification(String address, long startNanos, long endNanos) {}

  final SessionOptions options;
  final Scheduler scheduler;
  final RandomGenerator random;
  final ObjectCache cache;
  final Counters counters = new Counters();
  final SnapshotPins pins = new SnapshotPins();
  final OidPool oidPool = new OidPool();
  final Operations operations = new Operations(this::getServingLink);
  final HeapErrors heapErrors = new HeapErrors();
  final Watermark watermark;
  final Heartbeat heartbeat;

  /** The OIDs of the unfinished prefetches. */
  int prefetchedOidCount;

  private final Connector connector;
  private final ServerSelector servers;
  private final Rebalancer rebalancer;
  private final ClusterBinding binding;
  private final CacheMaintenance maintenance = new CacheMaintenance(this);
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final long clientId;

  private volatile boolean detached;
  private volatile long wallOffsetNanos;
  private volatile @Nullable Lease lease;
  private volatile @Nullable Verification verification;
  private SessionState state = new Disconnected();
  private String lastFailure = "no connection attempt has ended";
  private long disconnectNanos;
  private long lastPongNanos;
  private long lastTickNanos;
  private long tickSequence;
  private @Nullable Throwable fatalError;
  private long lastCommitSequence;

  /** A restart increments it, and so cancels every earlier timer. */
  private long restartCount;

  /** Per server, so that one that is silent does not prolong the wait for the next. */
  private final Map<String, Integer> timeoutFactors = new HashMap<>();

  Session(
      SessionOptions options,
      Scheduler scheduler,
      Connector connector,
      RandomGenerator random,
      ObjectCache cache,
      SessionObserver observer) {
    this.options = options;
    this.scheduler = scheduler;
    this.connector = connector;
    this.random = random;
    this.cache = cache;
    this.watermark = new Watermark(cache, observer, counters, oidPool);
    this.heartbeat = new Heartbeat(options.lease(), scheduler.getNanos());
    this.servers = new ServerSelector(options, random);
    this.binding = new ClusterBinding(options);
    this.rebalancer = new Rebalancer(this, servers, binding, connector);
    this.clientId = random.nextLong();
    this.wallOffsetNanos = scheduler.getWallOffsetNanos();
  }

  // Any thread.

  long getNanos() {
    return scheduler.getNanos();
  }

  long getWallMicros() {
    return scheduler.getWallNanos() / 1000;
  }

  /** Returns the generation in which the lease is valid now, or null if there is none. */
  @Nullable Generation findLeasedGeneration() {
    // Before the lease, which a tick ends before it accepts a new offset.
    long knownOffsetNanos = wallOffsetNanos;
    Lease current = lease;
    // In this order, a pause between the two readings cannot pass for a suspend of the machine.
    long wallNanos = scheduler.getWallNanos();
    long nowNanos = getNanos();
    boolean suspended = wallNanos - nowNanos - knownOffsetNanos > MAX_UNCOUNTED_NANOS;
    return current != null && !suspended && nowNanos - current.deadlineNanos() < 0
        ? current.generation()
        : null;
  }

  /** Checks the lease and then reads the watermark (I4). Returns null without a valid lease. */
  @Nullable SnapshotPoint tryChooseSnapshot() {
    Generation generation = findLeasedGeneration();
    return generation == null ? null : new SnapshotPoint(generation, watermark.getTid());
  }

  @Nullable Verification getVerification() {
    return verification;
  }

  <T> CompletableFuture<T> submit(Operation<T> operation) {
    execute(() -> startOperation(operation));
    return operation.result;
  }

  /** Runs {@code task} on the scheduler. Tasks that arrive together share one flush. */
  void execute(Runnable task) {
    scheduler.checkStackHeadroom();
    inbox.add(task);
    if (detached) {
      drainInbox();
    } else if (drainScheduled.compareAndSet(false, true)) {
      try {
        scheduler.execute(this::drainInbox);
      } catch (OutOfMemoryError e) {
        drainScheduled.set(false);
        throw e;
      }
    }
  }

  /** Makes callers run their own tasks, which on a stopped session only report its end. */
  void detachScheduler() {
    detached = true;
    drainInbox();
  }

  // On the scheduler.

  private synchronized void drainInbox() {
    drainScheduled.set(false);
    for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
      runGuarded(task);
    }
    if (!(state instanceof Stopped)
        && getNanos() - lastTickNanos > MAX_MISSED_TICKS * heartbeat.getTickNanos()) {
      // An error in the event loop may have lost the timer that it was running.
      scheduleTick();
    }
    flush();
  }

  /** Runs {@code task} after a delay, unless the session has stopped or restarted by then. */
  void schedule(long delayNanos, Runnable task) {
    long expectedRestartCount = restartCount;
    scheduler.schedule(
        delayNanos,
        () -> {
          if (!(state instanceof Stopped) && !hasFailed() && restartCount == expectedRestartCount) {
            runGuarded(task);
            flush();
          }
        });
  }

  /**
   * Runs {@code task}. An unexpected exception leaves the cache suspect, so it stops the session.
   * After an {@link OutOfMemoryError}, the next {@link #flush} restarts the session instead.
   */
  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      handleError(e);
    }
  }

  /** Runs {@code action} as {@link #runGuarded} does; a plain stage would swallow its failure. */
  <T> void runWhenComplete(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> action) {
    var _ =
        future.whenComplete(
            (value, failure) -> {
              try {
                action.accept(value, failure);
              } catch (RuntimeException | Error e) {
                handleError(e);
              }
            });
  }

  void start() {
    scheduler.startWatchdog(
        () -> {
          drainInbox();
          return !(state instanceof Stopped);
        });
    connect();
    startTimers();
  }

  private void startTimers() {
    tick();
    maintenance.start();
    rebalancer.start();
  }

  void close() {
    if (!(state instanceof Stopped)) {
      stop(() -> new IllegalStateException("The client is closed"));
      if (!hasFailed()) {
        maintenance.checkpoint();
      }
    }
  }

  void startOperation(Operation<?> operation) {
    if (state instanceof Stopped stopped) {
      operation.onSessionStopped(stopped.cause().get());
    } else {
      operations.track(operation);
      operations.startWhenServing(operation);
    }
  }

  void flush() {
    if (fatalError != null && !(state instanceof Stopped)) {
      stopAfterError(fatalError);
    }
    try {
      if (!hasFailed()) {
        sendQueuedMessages();
      }
    } catch (RuntimeException | Error e) {
      handleError(e);
    }
    try {
      if (heapErrors.isRestartNeeded() && fatalError == null && !(state instanceof Stopped)) {
        restart();
      }
    } catch (RuntimeException | Error e) {
      // After another OutOfMemoryError, the next call or the watchdog repeats the restart.
      handleError(e);
    }
  }

  private void sendQueuedMessages() {
    operations.startQueuedLockRequests();
    if (state instanceof Serving(Link link)) {
      link.sendQueuedReads();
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

  boolean isCurrent(Link link) {
    return state instanceof Linked linked && linked.link() == link && !hasFailed();
  }

  private boolean hasFailed() {
    return fatalError != null || heapErrors.isRestartNeeded();
  }

  /** Returns whether the connection has completed its verification, whatever its lease. */
  boolean isServing() {
    return state instanceof Serving;
  }

  boolean hasPongAfter(long pingNanos) {
    return lastPongNanos - pingNanos > 0;
  }

  CommitId createCommitId() {
    return new CommitId(watermark.getTid(), clientId, ++lastCommitSequence);
  }

  String describeState() {
    return switch (state) {
      case Serving(Link link) when findLeasedGeneration() != null ->
          "the request to " + link.address + " is unanswered";
      case Serving(Link link) -> "the lease from " + link.address + " has expired";
      case CatchingUp(Link link) -> "catching up with " + link.address;
      case Verifying _, Surveying _, Disconnected _ ->
          "not connected to any of "
              + options.servers()
              + "; last failure: "
              + Objects.requireNonNullElse(binding.getLastRefusal(), lastFailure);
      case Stopped _ -> "the client has stopped";
    };
  }

  /** Discards the cache, because a server proved its version of {@code oid} wrong. */
  void reportCacheFault(Generation generation, long oid) {
    HistoryPosition position = watermark.getPosition();
    if (generation != watermark.getGeneration() || position == null) {
      return;
    }
    counters.cacheFaults.increment();
    String message = "The cached version of object " + oid + " was wrong; the cache was discarded";
    LOG.error("Cache fault in client {}: {}", options.name(), message);
    watermark.reset(
        generation.getCluster(),
        position,
        () -> new UnavailableException(message + "; nothing was saved"));
    Lease current = lease;
    lease = current == null ? null : new Lease(watermark.getGeneration(), current.deadlineNanos());
  }

  void onMessage(Link link, long requestId, Message message) {
    if (!isCurrent(link)) {
      return;
    }
    try {
      // A lagging server keeps sending, but its pongs arrive after their leases have ended.
      heartbeat.recordMessage(
          message,
          !(state instanceof Serving)
              || !servers.hasAlternative()
              || findLeasedGeneration() != null);
      if (requestId == 0) {
        handleStreamMessage(link, message);
      } else if (message instanceof PrimaryReply reply
          && reply.requiredTid() > watermark.getTid()) {
        throw new ProtocolViolation(
            String.format("a reply overtook the invalidation of %s", reply.requiredTid()));
      } else {
        link.deliverReply(requestId, message);
      }
    } catch (ProtocolViolation e) {
      LOG.warn("Protocol violation by {}: {}", link.address, e.getMessage());
      runGuarded(() -> disconnect(link, "protocol violation: " + e.getMessage()));
    } catch (RuntimeException | Error e) {
      handleError(e);
    }
  }

  void onLinkClosed(Link link, String reason) {
    try {
      disconnect(link, reason);
    } catch (RuntimeException | Error e) {
      handleError(e);
      flush();
    }
  }

  void disconnect(Link link, String reason) {
    if (!isCurrent(link)) {
      return;
    }
    if (state instanceof Serving) {
      disconnectNanos = getNanos();
      LOG.info("Client {} ended its connection to {}: {}", options.name(), link.address, reason);
    }
    lease = null;
    state = new Disconnected();
    lastFailure = link.address + ": " + reason;
    oidPool.clear();
    rebalancer.cancelAttempt();
    link.close();
    operations.countDiscardedTransfer(link);
    schedule(servers.computeDelayNanos(), this::connect);
  }

  private void connect() {
    if (servers.isRoundComplete() && binding.startRound()) {
      ClusterSurvey survey = new ClusterSurvey(options.servers(), scheduler, this::onSurveyEnded);
      state = new Surveying(survey);
      survey.start(connector, options.unavailableTimeout());
    } else {
      openLink();
    }
  }

  private void onSurveyEnded(ClusterTally tally) {
    if (!hasFailed()) {
      runGuarded(() -> connectAfterSurvey(tally));
    }
    flush();
  }

  private void connectAfterSurvey(ClusterTally tally) {
    state = new Disconnected();
    if (binding.acceptSurvey(tally, watermark.getDatabaseId())) {
      openLink();
    } else {
      schedule(servers.computeDelayNanos(), this::connect);
    }
  }

  private void openLink() {
    Link link = new Link(servers.selectNext(), this, connector);
    state = new Verifying(link);
    heartbeat.restart();
    link.send(new Hello(options.name(), watermark.prepareHandshake()));
  }

  private void handleStreamMessage(Link link, Message message) {
    switch (message) {
      case Invalidations batch when !(state instanceof Verifying) ->
          watermark.applyInvalidations(batch, link.fills);
      case Pong pong when !(state instanceof Verifying) && heartbeat.wasSent(pong) ->
          renewLease(link, pong);
      case ChangeSummary part when state instanceof CatchingUp -> watermark.applySummaryPart(part);
      case Welcome welcome when state instanceof Verifying -> acceptWelcome(link, welcome);
      case KeepAlive _ -> {}
      case Message.Degraded _ -> rebalancer.recordDegraded(link);
      case Goodbye goodbye -> disconnect(link, goodbye.code() + ", " + goodbye.reason());
      default -> throw new ProtocolViolation(message);
    }
  }

  private void acceptWelcome(Link link, Welcome welcome) {
    ClusterIdentity cluster = welcome.identity().cluster();
    if (!binding.acceptServer(link.address, welcome.identity())) {
      disconnect(link, "it belongs to another cluster");
      return;
    }
    pins.setMaxAge(welcome.maxSnapshotAgeMillis());
    ClusterIdentity previousCluster = watermark.getGeneration().findCluster();
    HistoryPosition own = watermark.getPosition();
    if (previousCluster != null && !previousCluster.equals(cluster)) {
      String message =
          "The database was restored or recovered: %s has replaced %s"
              .formatted(cluster.formatName(), previousCluster.formatName());
      LOG.warn("Client {} discards its cache. {}", options.name(), message);
      watermark.reset(cluster, welcome.position(), () -> new HistoryDivergedException(message));
    } else if (welcome.verdict() == Verdict.RESUME) {
      if (!welcome.position().equals(own)) {
        throw new ProtocolViolation(
            String.format("the stream resumes at %s, not %s", welcome.position(), own));
      }
      watermark.getGeneration().bindCluster(cluster);
    } else if (welcome.verdict() == Verdict.DIVERGED && verification != null) {
      String message =
          "The history at %s, now at %s, lacks this client's %s: saved commits were lost"
              .formatted(link.address, welcome.position(), own);
      LOG.error(message);
      stop(() -> new HistoryDivergedException(message));
      return;
    } else {
      if (own != null) {
        LOG.warn(
            "Discarding the cache at {}: {} answered {}", own, link.address, welcome.verdict());
      }
      watermark.reset(
          cluster,
          welcome.position(),
          () -> new SnapshotTooOldException("The changes since the snapshot have expired"));
    }
    servers.addMembers(link.address, welcome.identity().serverAddresses());
    state = new CatchingUp(link);
  }

  private void renewLease(Link link, Pong pong) {
    long nowNanos = getNanos();
    lastPongNanos = pong.sendNanos();
    oidPool.discardOidsBelow(pong.claimedOid() + 1);
    heartbeat.recordPong(pong, nowNanos);
    // The lease runs from the send time, so an answer that sat in a buffer revives nothing. The
    // margin allows for a time daemon that slews the monotonic clock: chrony does so by up to 8.3%.
    long deadlineNanos = pong.sendNanos() + options.lease().toNanos() / 100 * 91;
    if (state instanceof CatchingUp) {
      state = new Serving(link);
      servers.recordSuccess(link.address);
      if (verification == null || nowNanos - disconnectNanos > MIN_OUTAGE_NANOS) {
        rebalancer.scheduleEarlyRound();
      }
      if (verification != null) {
        counters.reconnections.increment();
      }
      verification = new Verification(link.address, link.openNanos, nowNanos);
    }
    lease = new Lease(watermark.getGeneration(), deadlineNanos);
    if (nowNanos - deadlineNanos >= 0) {
      heartbeat.requestUrgentPing();
    } else {
      timeoutFactors.clear();
      heartbeat.recordMessage(pong, true);
    }
    operations.startWaiting();
  }

  private void tick() {
    long nowNanos = getNanos();
    long offsetNanos = scheduler.getWallOffsetNanos();
    if (state instanceof Linked linked && offsetNanos - wallOffsetNanos > MAX_UNCOUNTED_NANOS) {
      // Pongs in the socket may answer pings from before the suspend.
      disconnect(linked.link(), "the machine was suspended, or its clock was set forward");
    }
    wallOffsetNanos = offsetNanos;
    if (state instanceof Surveying(ClusterSurvey survey) && survey.hasEnded()) {
      // An OutOfMemoryError has lost the survey's result.
      connect();
    }
    if (state instanceof Linked linked) {
      heartbeat.recordTraffic(linked.link().getReceivedBytes(), linked.link().getSentBytes());
      if (linked.link().isReceivingLargeFrame()) {
        heartbeat.recordLargeFrameProgress();
      }
      int timeoutFactor = timeoutFactors.getOrDefault(linked.link().address, 1);
      // Leaving the only server gains nothing unless the connection itself has failed.
      String failure =
          heartbeat.countTick(servers.hasAlternative() ? timeoutFactor : MAX_TIMEOUT_FACTOR);
      if (failure != null) {
        if (!(state instanceof Serving) || findLeasedGeneration() == null) {
          timeoutFactors.put(
              linked.link().address, Math.min(timeoutFactor + 1, MAX_TIMEOUT_FACTOR));
        }
        disconnect(linked.link(), failure);
      } else if (heartbeat.isPingDue(nowNanos, linked.link().hasRequestInFlight())) {
        sendPing(linked.link());
      }
    }
    if (state instanceof Serving(Link link)) {
      operations.postponeReadDeadlines(
          link, findLeasedGeneration() == null ? 0 : heartbeat.getTickNanos());
      link.extendReadDeadlines();
      link.countReadWait(heartbeat.isReceivingPartialMessage() ? 0 : heartbeat.getTickNanos());
    }
    if (state instanceof Linked linked) {
      rebalancer.checkResponsiveness(linked.link());
    }
    operations.expire(nowNanos);
    scheduleTick();
  }

  /** Of several timers that were scheduled since the last tick, only the first runs one. */
  private void scheduleTick() {
    long sequence = tickSequence;
    schedule(
        heartbeat.getTickNanos(),
        () -> {
          if (sequence == tickSequence) {
            tickSequence++;
            tick();
          }
        });
    lastTickNanos = getNanos();
  }

  private void sendPing(Link link) {
    long nowNanos = getNanos();
    // Without a lease no snapshot can start at this watermark, so it must not hold back the
    // horizon.
    long nextSnapshotTid = findLeasedGeneration() == null ? Long.MAX_VALUE : watermark.getTid();
    link.send(
        heartbeat.createPing(
            nowNanos,
            watermark.getTid(),
            Math.min(nextSnapshotTid, pins.findOldestTid(watermark.getGeneration(), nowNanos))));
  }

  /** Returns the connection if the lease on it is valid. */
  @Nullable Link getServingLink() {
    return state instanceof Serving serving && findLeasedGeneration() != null
        ? serving.link()
        : null;
  }

  private void handleError(Throwable error) {
    lease = null;
    if (!heapErrors.tryRecord(error)) {
      stopAfterError(error);
    }
  }

  /**
   * Discards all that an {@link OutOfMemoryError} may have left half updated: the connection, the
   * timers, the cache and the operations. It can be repeated after a failure at any step.
   */
  private void restart() {
    int errorCount = heapErrors.getErrorCount();
    restartCount++;
    lease = null;
    if (state instanceof Linked linked) {
      linked.link().closeConnection();
    } else if (state instanceof Surveying(ClusterSurvey survey)) {
      survey.cancel();
    }
    state = new Disconnected();
    disconnectNanos = getNanos();
    lastFailure = "an OutOfMemoryError in the client";
    rebalancer.stop();
    oidPool.clear();
    var _ = oidPool.endRefill();
    String message = "The client discarded its cache after an OutOfMemoryError; nothing was saved";
    watermark.reset(
        watermark.getGeneration().findCluster(),
        watermark.getPosition(),
        () -> new UnavailableException(message));
    operations.notifyRestart(() -> new UnavailableException(message));
    prefetchedOidCount = 0;
    schedule(servers.computeDelayNanos(), this::connect);
    startTimers();
    heapErrors.recordRestart(errorCount);
    try {
      LOG.error(
          "Client {} discards its cache, and reconnects",
          options.name(),
          heapErrors.getLastError());
    } catch (OutOfMemoryError | LinkageError _) {
      // The restart is complete, and needs no repetition.
    }
  }

  private void stopAfterError(Throwable error) {
    // These allocate nothing. If the rest fails for lack of heap, the next flush repeats it.
    lease = null;
    fatalError = error;
    if (!(state instanceof Stopped)) {
      stop(() -> new TidemarkException("The client stopped after an internal error", error));
    }
    LOG.error("Client {} stops after an internal error", options.name(), error);
  }

  private void stop(Supplier<RuntimeException> cause) {
    SessionState previous = state;
    lease = null;
    state = new Stopped(cause);
    oidPool.clear();
    if (previous instanceof Linked linked) {
      linked.link().close();
    } else if (previous instanceof Surveying(ClusterSurvey survey)) {
      survey.cancel();
    }
    rebalancer.stop();
    operations.stopAll(cause);
  }
}
