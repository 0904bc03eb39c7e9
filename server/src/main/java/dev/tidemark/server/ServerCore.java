package dev.tidemark.server;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.replication.CopyRequiredException;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.access.AccessPolicyCache;
import dev.tidemark.server.commit.CommitContext;
import dev.tidemark.server.commit.LockStorage;
import dev.tidemark.server.commit.PrimaryRouter;
import dev.tidemark.server.commit.admission.ApplyReporter;
import dev.tidemark.server.commit.budget.CommitLimits;
import dev.tidemark.server.commit.clock.ClusterClock;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.commit.validation.ConflictStatistics;
import dev.tidemark.server.commit.validation.ValidationContext;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.context.SpaceLimits;
import dev.tidemark.server.popularity.PopularityTracker;
import dev.tidemark.server.session.Barriers;
import dev.tidemark.server.session.CatchUpReader;
import dev.tidemark.server.session.ClientStatus;
import dev.tidemark.server.session.SessionContext;
import dev.tidemark.server.session.SessionGroup;
import dev.tidemark.server.session.read.ReadQueues;
import dev.tidemark.server.session.read.RecentVersions;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.Entry;
import dev.tidemark.server.state.EntryPrefetcher;
import dev.tidemark.server.state.FormatGate;
import dev.tidemark.server.state.MapEvaluator;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.run.EnvelopeBuffer;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One server's protocol logic, with no thread, socket, file or clock of its own. Its owner passes
 * on the replicated log's events and the accepted connections. Thread-safe.
 *
 * <pre>
 * sessions -- votes --&gt; router --&gt; coordinator (or link to it) --&gt; replicated log
 *    ^  ^                                                                 |
 *    |  +-- loads -- object store &lt;--+                                    |
 *    +-- cursors -- change log &lt;-----+---------- state machine &lt;----------+
 * </pre>
 */
public final class ServerCore {
  private final ServerEnvironment environment;
  private final FormatGate formatGate;

  /** It is no failure of the server, so it bypasses the guard. The apply thread owns it. */
  private @Nullable CopyRequiredException declinedEntry;

  private final GuardedScheduler scheduler;
  private final ServerCounters counters = new ServerCounters();
  private final ConflictStatistics conflicts = new ConflictStatistics();
  private final Map<Scheduler, SessionGroup> groupsByScheduler = new HashMap<>();
  private final List<SessionGroup> groups = new CopyOnWriteArrayList<>();
  private final StateMachine stateMachine;
  private final EntryPrefetcher prefetcher;
  private final AccessPolicyCache accessPolicies;
  private final Barriers barriers;
  private final ApplyReporter applyReporter;
  private final CommitContext commitContext;
  private final PrimaryRouter router;
  private final Maintenance maintenance;
  private final ApplyGate applyGate;
  private final SessionContext sessionContext;

  /** The highest OID of the claims that this process has applied. */
  private final AtomicLong claimedOid = new AtomicLong();

  private volatile boolean draining;
  private volatile @Nullable Member leader;

  /** Creates a server that has no data directory, as in a simulation. */
  public ServerCore(
      ServerSettings settings, ServerEnvironment environment, ReplicatedState checkpoint) {
    this(settings, environment, checkpoint, FormatGate.UNMARKED);
  }

  /**
   * Creates a server at {@code checkpoint}. The log must deliver the entries after its position.
   *
   * @throws DamagedRecordException if the store or the change log ends before the checkpoint
   */
  public ServerCore(
      ServerSettings settings,
      ServerEnvironment environment,
      ReplicatedState checkpoint,
      FormatGate formatGate) {
    this.environment = environment;
    this.formatGate = formatGate;
    scheduler = new GuardedScheduler(environment.commitScheduler(), environment.failureHandler());
    MapEvaluator evaluator =
        new MapEvaluator(
            environment.store(),
            new EnvelopeBuffer.Overflow(
                environment.spoolDirectory().disk(),
                environment.spoolDirectory().path(),
                MapEvaluator.computeBufferedBytes(settings.heapBytes())));
    stateMachine =
        new StateMachine(
            checkpoint,
            environment.store(),
            environment.changeLog(),
            evaluator,
            formatGate,
            ChangeTail.computeCapacity(settings.changeTailBytes(), settings.heapBytes()),
            counters,
            this::onEntryApplied);
    prefetcher =
        new EntryPrefetcher(
            environment.store(),
            scheduler.guard(environment.store().getWorkers().reads().executor()));
    Supplier<ReplicatedState> state = stateMachine::getState;
    accessPolicies = new AccessPolicyCache(environment.store(), state);
    Executor catchUpExecutor = scheduler.guard(environment.catchUpExecutor());
    barriers = new Barriers(scheduler, environment.random().nextLong(), this::sendBarrier);
    ClusterClock clock =
        new ClusterClock(
            environment.clock(), scheduler::getNanos, environment.memberId(), this::listVoterIds);
    Executor loadExecutor = scheduler.guard(environment.loadExecutor());
    Spool spool =
        new Spool(
            environment.spoolDirectory(),
            HeapShare.SPOOL.getBytes(settings.heapBytes()),
            () -> environment.diskSpace().get().freeBytes(),
            settings.minFreeBytes(),
            loadExecutor);
    commitContext =
        new CommitContext(
            settings,
            environment,
            scheduler,
            loadExecutor,
            catchUpExecutor,
            spool,
            new LockStorage(spool),
            new CommitLimits(settings.heapBytes()),
            state,
            new ValidationContext(
                environment.store(),
                environment.changeLog(),
                state,
                accessPolicies,
                scheduler,
                loadExecutor,
                catchUpExecutor,
                counters.damagedRecords),
            clock,
            counters,
            conflicts);
    router = new PrimaryRouter(commitContext, () -> barriers.request(true));
    applyReporter =
        new ApplyReporter(
            environment.memberId(),
            scheduler,
            counters.admission,
            barriers::canGrantLeases,
            router::sendProgress);
    stateMachine.setProposedWritesSource(router::takeProposedWrites);
    maintenance =
        new Maintenance(
            settings,
            environment,
            stateMachine,
            () -> findMinimum(SessionGroup::getNeededTid),
            scheduler.guard(environment.maintenanceExecutor()));
    applyGate = new ApplyGate(commitContext, stateMachine, maintenance);
    sessionContext =
        new SessionContext(
            settings,
            environment,
            ReadQueues.create(settings.heapBytes(), loadExecutor, catchUpExecutor),
            state,
            stateMachine.getTail(),
            new CatchUpReader(
                environment.changeLog(),
                stateMachine.getTail(),
                state,
                this::getExpiredChangesTid,
                counters),
            barriers,
            router,
            accessPolicies,
            () -> draining,
            new RecentVersions(
                environment.store(), HeapShare.RECENT_VERSIONS.getBytes(settings.heapBytes())),
            new PopularityTracker(
                settings.heapBytes(),
                environment.store(),
                stateMachine.getTail(),
                state,
                scheduler,
                loadExecutor,
                environment.cpuLoad(),
                counters),
            claimedOid::get,
            new AtomicInteger(),
            counters);
  }

  /** Starts the timers. */
  public void start() {
    barriers.start();
    applyReporter.startHeartbeats();
    maintenance.start(scheduler);
  }

  /** Serves a new connection. Call it on that connection's scheduler. */
  public ConnectionHandler accept(Connection connection) {
    return getGroup(connection.getScheduler()).accept(connection);
  }

  /** See {@link LogListener#canApply}. */
  public boolean canApply(byte[] entry) {
    Member current = leader;
    return applyGate.canApply(entry, current != null && current.id() == environment.memberId());
  }

  /** See {@link LogListener#apply}. An exception goes to the failure handler. */
  public void apply(LogPosition position, byte[] entry) {
    Runnable application =
        () -> {
          try {
            maintenance.onEntryApplied(entry.length, stateMachine.apply(position, entry));
          } catch (CopyRequiredException e) {
            declinedEntry = e;
          }
        };
    applyReporter.timeEntry(scheduler.guard(application));
    if (declinedEntry != null) {
      throw declinedEntry;
    }
    prefetcher.onEntryApplied(position.index());
  }

  /** Call it before the first entry. {@code guard} may throw a {@link CopyRequiredException}. */
  public void setCommitGuard(StateMachine.CommitGuard guard) {
    stateMachine.setCommitGuard(guard);
  }

  /** See {@link LogListener#prefetchEntry}. */
  public boolean prefetchEntry(long index, byte[] entry) {
    return prefetcher.offerEntry(index, entry);
  }

  /** See {@link LogListener#onLeaderChanged}. */
  public void onLeaderChanged(long term, @Nullable Member leader) {
    Member previous = this.leader;
    this.leader = leader;
    if (leader != null || (previous != null && previous.id() == environment.memberId())) {
      barriers.setDeposed(leader == null);
    }
    router.onLeaderChanged(term, leader);
  }

  /** Takes a checkpoint now, and returns its state. Blocks. */
  public ReplicatedState takeCheckpoint() {
    return maintenance.takeCheckpoint();
  }

  /**
   * Takes a checkpoint, and runs {@code export} while the store has all that replay from it reads.
   */
  public ReplicatedState exportCheckpoint(Runnable export) {
    return maintenance.exportCheckpoint(export);
  }

  /** While set, clients are sent to other servers. Replication and forwarding continue. */
  public void setDraining(boolean draining) {
    this.draining = draining;
  }

  public boolean isDraining() {
    return draining;
  }

  /** Returns whether this server has recently confirmed that it has every saved commit. */
  public boolean isCurrent() {
    return barriers.isCurrent();
  }

  /** Returns whether this server is current and takes clients. */
  public boolean isServing() {
    return barriers.canGrantLeases() && !draining;
  }

  public boolean isPrimary() {
    return router.isPrimary();
  }

  public ReplicatedState getState() {
    return stateMachine.getState();
  }

  /** Returns the TID up to which the commits are older than any server must retain. */
  public long getExpiredChangesTid() {
    return getState().getTimeline().getTidBefore(commitContext.settings().exactChangeRetention());
  }

  public AccessPolicyCache getAccessPolicies() {
    return accessPolicies;
  }

  /** Returns the store as clients read it: a load gets a damaged or missing version from a peer. */
  public StoreReader getStore() {
    return environment.store();
  }

  public ServerCounters getCounters() {
    return counters;
  }

  public long estimateIndexMemoryBytes() {
    return environment.store().estimateIndexMemoryBytes();
  }

  public SpaceLimits getSpaceLimits() {
    return commitContext.getSpaceLimits();
  }

  public Spool getSpool() {
    return commitContext.spool();
  }

  public ReplicatedLog getLog() {
    return environment.log();
  }

  public ConflictStatistics getConflicts() {
    return conflicts;
  }

  /** Returns the declared size of the blocking reads whose results no connection has yet. */
  public long getReadBytesInFlight() {
    return sessionContext.reads().getUsedBytes();
  }

  public int getClientCount() {
    return sessionContext.clientCount().get();
  }

  /** Returns the numbers of the connected clients that have a site label. */
  public Map<String, Long> countClientsBySite() {
    return groups.stream()
        .flatMap(group -> group.getClientCountsBySite().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  public CompletableFuture<List<ClientStatus>> getClients() {
    return collectClients(SessionGroup::getClients);
  }

  /** See {@link SessionGroup#disconnectClients}. */
  public CompletableFuture<List<ClientStatus>> disconnectClients(String nameOrAddress) {
    return collectClients(group -> group.disconnectClients(nameOrAddress));
  }

  private CompletableFuture<List<ClientStatus>> collectClients(
      Function<SessionGroup, CompletableFuture<List<ClientStatus>>> request) {
    CompletableFuture<Stream<ClientStatus>> all = CompletableFuture.completedFuture(Stream.of());
    for (SessionGroup group : groups) {
      all =
          all.thenCombine(request.apply(group), (head, tail) -> Stream.concat(head, tail.stream()));
    }
    return all.thenApply(Stream::toList);
  }

  /**
   * Closes all connections and stops the timers. After the returned future completes, the core
   * starts no new task; the owner awaits its executors and then closes the store and change log.
   */
  public CompletableFuture<Void> close() {
    draining = true;
    scheduler.stop();
    groups.forEach(SessionGroup::close);
    CompletableFuture<Void> closed =
        CompletableFuture.runAsync(router::close, environment.commitScheduler());
    // Each group answers this query behind its close task.
    return closed.thenCombine(getClients(), (_, _) -> null);
  }

  private synchronized SessionGroup getGroup(Scheduler eventLoop) {
    return groupsByScheduler.computeIfAbsent(
        eventLoop,
        _ -> {
          SessionGroup group = new SessionGroup(eventLoop, sessionContext);
          groups.add(group);
          return group;
        });
  }

  private void onEntryApplied(Entry entry, long[] results) {
    accessPolicies.loadIfChanged();
    router.onEntryApplied(entry, results, applyReporter);
    barriers.recordAppliedEntry();
    boolean confirmed = false;
    for (Command command : entry.commands()) {
      if (command instanceof Command.AllocateOids(_, long minimumOid)
          && minimumOid < getState().getNextOid()) {
        claimedOid.accumulateAndGet(minimumOid, Math::max);
      }
      if (command instanceof Command.Confirm(int memberId, long nonce)
          && memberId == environment.memberId()
          && environment.log().isVerified()
          && barriers.isOpenRound(nonce)) {
        stateMachine.checkReplayIsComplete();
        accessPolicies.markConfirmed();
        counters.roundDelays.recordDelay(barriers.complete(nonce, getState().getLastTid()));
        confirmed = true;
      }
    }
    for (SessionGroup group : groups) {
      group.onPublished();
      if (confirmed) {
        group.onConfirmed();
      }
    }
  }

  private void sendBarrier(long nonce) {
    int memberId = environment.memberId();
    boolean voter = listVoterIds().contains(memberId);
    applyReporter.sendReport();
    router.submitBarrier(
        new Barrier(
            memberId,
            nonce,
            findMinimum(SessionGroup::getPinnedTid),
            voter ? commitContext.getAvailableBytes() : Long.MAX_VALUE,
            commitContext.settings().heapBytes(),
            commitContext.clock().getWallMicros(),
            commitContext.clock().getClusterMicros(),
            formatGate.maxLevel(),
            commitContext.needsShorterHistory()),
        primaryHorizonTid -> {
          barriers.recordProposedRound();
          applyGate.onPrimaryHorizon(primaryHorizonTid);
        });
  }

  private List<Integer> listVoterIds() {
    return environment.log().listVoterIds();
  }

  private long findMinimum(ToLongFunction<SessionGroup> tid) {
    return groups.stream().mapToLong(tid).min().orElse(Long.MAX_VALUE);
  }
}
