package dev.tidemark.client.session;

import dev.tidemark.base.Escapes;
import dev.tidemark.base.concurrent.ParkedThreads;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.session.SessionState.Linked;
import dev.tidemark.client.session.SessionState.Serving;
import dev.tidemark.client.session.SessionState.Stopped;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.transport.Connector;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of one client's attachment to the cluster, and the tasks and timers that run them.
 *
 * <p>The scheduler owns all state; in production it is a lock, whose holder may be a caller. It
 * reads the socket, applies invalidations and installs replies, with no queue between them (I4). It
 * never blocks or runs application code. Other threads only read the lease and the watermark, and
 * {@link #submit} operations.
 */
public final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** After this many, a third of a lease at most, the next call schedules a new tick. */
  private static final int MAX_MISSED_TICKS = 10;

  public final SessionOptions options;
  final Scheduler scheduler;
  public final RandomGenerator random;
  public final ObjectCache cache;
  public final Counters counters = new Counters();
  public final SnapshotPins pins = new SnapshotPins();
  public final OidPool oidPool = new OidPool();
  public final Operations operations = new Operations(this::getServingLink);
  public final ReadReporter readReporter = new ReadReporter();
  final Preloader preloader;
  final HeapErrors heapErrors = new HeapErrors();
  final ParkedThreads parkedCallers = new ParkedThreads();
  public final Watermark watermark;
  public final Heartbeat heartbeat;
  public final Lease lease;
  final LinkManager links;
  final ErrorRecovery recovery = new ErrorRecovery(this);
  final FirstCatchUp firstCatchUp = new FirstCatchUp(this);

  /** The OIDs of the unfinished prefetches. */
  public int prefetchedOidCount;

  private final CacheMaintenance maintenance = new CacheMaintenance(this);
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  public final long clientId;

  private volatile boolean detached;
  private long lastTickNanos;
  private long tickSequence;
  private long lastCommitSequence;

  /** A restart increments it, and so cancels every earlier timer. */
  private long restartCount;

  public Session(
      SessionOptions options,
      Scheduler scheduler,
      Connector connector,
      RandomGenerator random,
      ObjectCache cache,
      SessionObserver observer,
      Preloader.LoadFactory preloads) {
    this.options = options;
    this.scheduler = scheduler;

    this.random = random;
    this.cache = cache;
    this.watermark = new Watermark(cache, observer, counters, oidPool);
    this.heartbeat = new Heartbeat(options.lease(), scheduler.getNanos());
    this.lease = new Lease(scheduler, options.lease());
    this.preloader = new Preloader(this, preloads);
    this.links = new LinkManager(this, connector);
    this.clientId = random.nextLong();
  }

  // Any thread.

  public long getNanos() {
    return scheduler.getNanos();
  }

  public long getWallMicros() {
    return scheduler.getWallNanos() / 1000;
  }

  /** Returns the generation in which the lease is valid now, or null if there is none. */
  public @Nullable Generation findLeasedGeneration() {
    return lease.findGeneration();
  }

  /** Checks the lease and then reads the watermark (I4). Returns null without a valid lease. */
  public @Nullable SnapshotPoint tryChooseSnapshot() {
    Generation generation = findLeasedGeneration();
    return generation == null ? null : new SnapshotPoint(generation, watermark.getTid());
  }

  public LinkManager.@Nullable Verification getVerification() {
    return links.getVerification();
  }

  public <T> CompletableFuture<T> submit(Operation<T> operation) {
    execute(() -> startOperation(operation));
    return operation.result;
  }

  /** Runs {@code task} on the scheduler. Tasks that arrive together share one flush. */
  public void execute(Runnable task) {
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
  public void detachScheduler() {
    detached = true;
    drainInbox();
  }

  // On the scheduler.

  private synchronized void drainInbox() {
    drainScheduled.set(false);
    for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
      runGuarded(task);
    }
    if (!isStopped() && getNanos() - lastTickNanos > MAX_MISSED_TICKS * heartbeat.getTickNanos()) {
      // An error in the event loop may have lost the timer that it was running.
      scheduleTick();
    }
    flush();
  }

  /** Runs {@code task} after a delay, unless the session has stopped or restarted by then. */
  public void schedule(long delayNanos, Runnable task) {
    long expectedRestartCount = restartCount;
    scheduler.schedule(
        delayNanos,
        () -> {
          if (!isStopped() && !recovery.hasFailed() && restartCount == expectedRestartCount) {
            runGuarded(task);
            flush();
          }
        });
  }

  /** Runs {@code task}, and passes an unexpected exception to the {@link ErrorRecovery}. */
  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      recovery.handleError(e);
    }
  }

  /** Runs {@code action} as {@link #runGuarded} does; a plain stage would swallow its failure. */
  public <T> void runWhenComplete(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> action) {
    var _ =
        future.whenComplete(
            (value, failure) -> {
              try {
                action.accept(value, failure);
              } catch (RuntimeException | Error e) {
                recovery.handleError(e);
              }
            });
  }

  public void start() {
    scheduler.startWatchdog(
        () -> {
          parkedCallers.unparkAll();
          drainInbox();
          return !isStopped();
        });
    links.connect();
    startTimers();
  }

  void cancelTimers() {
    restartCount++;
  }

  void startTimers() {
    tick();
    maintenance.start();
    links.startRebalancing();
  }

  public void close() {
    if (!isStopped()) {
      stop(() -> new IllegalStateException("The client is closed"));
      if (!recovery.hasFailed()) {
        maintenance.checkpoint();
      }
    }
  }

  public void startOperation(Operation<?> operation) {
    if (links.getState() instanceof Stopped stopped) {
      operation.onSessionStopped(stopped.cause().get());
    } else {
      operations.track(operation);
      operations.startWhenServing(operation);
    }
  }

  void flush() {
    recovery.stopIfNeeded();
    try {
      if (!recovery.hasFailed()) {
        operations.startQueuedLockRequests();
        links.flush();
      }
    } catch (RuntimeException | Error e) {
      recovery.handleError(e);
    }
    recovery.restartIfNeeded();
  }

  boolean isStopped() {
    return links.getState() instanceof Stopped;
  }

  String describeState() {
    return links.describeState();
  }

  public boolean isCurrent(Link link) {
    return links.getState() instanceof Linked linked
        && linked.link() == link
        && !recovery.hasFailed();
  }

  /** Returns whether the connection has completed its verification, whatever its lease. */
  boolean isServing() {
    return links.getState() instanceof Serving;
  }

  public boolean hasPongAfter(long pingNanos) {
    return links.hasPongAfter(pingNanos);
  }

  public long getClientId() {
    return clientId;
  }

  public CommitId createCommitId() {
    return new CommitId(watermark.getTid(), clientId, ++lastCommitSequence);
  }

  /** Discards the cache, because a server proved its version of {@code oid} wrong. */
  public void reportCacheFault(Generation generation, long oid) {
    HistoryPosition position = watermark.getPosition();
    if (generation != watermark.getGeneration() || position == null) {
      return;
    }
    counters.cacheFaults.increment();
    String message = "The cached version of object " + oid + " was wrong; the cache was discarded";
    LOG.error("Cache fault in client {}: {}", Escapes.escapeText(options.name()), message);
    watermark.reset(
        generation.getCluster(),
        position,
        () -> new UnavailableException(message + "; nothing was saved"));
    lease.transferTo(watermark.getGeneration());
  }

  private void tick() {
    long nowNanos = getNanos();
    links.onTick(nowNanos);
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

  /** Returns the connection if the lease on it is valid. */
  public @Nullable Link getServingLink() {
    return links.getState() instanceof Serving serving && findLeasedGeneration() != null
        ? serving.link()
        : null;
  }

  void stop(Supplier<RuntimeException> cause) {
    lease.revoke();
    parkedCallers.close();
    oidPool.clear();
    links.stop(cause);
    operations.stopAll(cause);
  }
}
