package dev.tidemark.testkit.simulation;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.replication.microraft.ReplicationEnvironment;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.copy.RepairRequest;
import dev.tidemark.server.copy.RepairingStore;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.NodeWorkers;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.NodeMirroringStore;
import dev.tidemark.testing.MemoryDisk;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One server process: the real log and a real {@link ServerCore}, which a store copy replaces. The
 * copy consists of the real export, but its transfer is a model.
 */
final class ServerIncarnation implements LogListener {
  private static final long MAX_COPY_NANOS = SeededRandom.toNanos(3000);
  private static final long COPY_HOLD_NANOS = SeededRandom.toNanos(3000);

  final SimulatedProcess process;
  final ReplicatedLog log;
  final WindowPool windowPool;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final SimulatedServer server;
  private final ServerDisk disk;
  private final int memberId;
  private final boolean hasMirror;
  private final SimulatedThread copyThread;
  private final SimulatedThread storeThread;
  private ServerCore core;

  private long term;
  private @Nullable Member leader;
  private byte @Nullable [] lastProposedEntry;
  private byte @Nullable [] lastAppliedEntry;

  ServerIncarnation(
      Simulator simulator, SimulatedCluster cluster, SimulatedServer server, LogSettings settings) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.server = server;
    disk = server.getDisk();
    memberId = settings.memberId();
    hasMirror = settings.kind() == ClusterKind.STANDALONE;
    process = new SimulatedProcess(simulator, server.name);
    copyThread = process.createThread();
    storeThread = process.createThread();
    windowPool = new WindowPool(simulator.scenario.flow().poolBytes());
    log =
        new ObservedLog(
            new MicroRaftLog(settings, createReplicationEnvironment()), this::checkProposal);
    core = createCore();
  }

  /** Opens the log and the ports. Throws if the disk fails. */
  void start() {
    core.start();
    runStoreSteps();
    log.start(this, core.getState().getPosition());
    List<SimulatedThread> eventLoops = List.of(process.createThread(), process.createThread());
    cluster.network.listen(
        process.name,
        new SimulatedNetwork.Listener(
            () -> simulator.random.choose(eventLoops),
            windowPool,
            connection -> core.accept(connection)));
  }

  /** Returns the memory that requests and connections hold. */
  long getHeldBytes() {
    return windowPool.getUsedBytes()
        + core.getReadBytesInFlight()
        + core.getCounters().admission.poolBytes.get()
        + core.getSpool().getHeapBytes()
        + core.getSpool().getFileBytes();
  }

  private void runStoreSteps() {
    storeThread.schedule(
        simulator.random.nextDurationNanos(10, 200),
        () -> {
          runWithDisk(disk.getState()::runBackgroundStep);
          if (mayDamageRecords() && simulator.random.isHit(0.02)) {
            runWithDisk(disk.getState()::damageRuns);
          }
          if (mayDamageBodies() && simulator.random.isHit(0.02)) {
            runWithDisk(disk.getState()::damageBodies);
          }
          runStoreSteps();
        });
  }

  /** Stops the server if the disk of its store fails during {@code task}. */
  private void runWithDisk(Runnable task) {
    try {
      task.run();
    } catch (UncheckedIOException failure) {
      onFailure(failure);
    }
  }

  /**
   * Makes the disk of the log or the store fail soon. A failed sync would only disable a node
   * mirror.
   */
  void failDiskSoon() {
    if (simulator.random.isHit(0.6)) {
      disk.failSoon();
    } else if (hasMirror || simulator.random.isHit(0.7)) {
      disk.getState().haltSoon();
    } else {
      disk.getState().failSyncSoon();
    }
  }

  /** Failing disks also damage records. A restore or a recovery of such files would lose data. */
  private boolean mayDamageRecords() {
    List<Fault> faults = simulator.scenario.faults();
    return !simulator.isHealed()
        && faults.contains(Fault.FAIL_SERVER_DISK)
        && !faults.contains(Fault.REPLACE_HISTORY);
  }

  /** Only a peer can repair an object. */
  private boolean mayDamageBodies() {
    return simulator.scenario.writesBodies() && !hasMirror && mayDamageRecords();
  }

  ServerCore getCore() {
    return core;
  }

  /** Returns the term that this server believes it leads, or 0. */
  long getLedTerm() {
    return leader != null && leader.id() == memberId ? term : 0;
  }

  /** On a standalone server, returns whether the log holds no entry that is not applied. */
  boolean hasAppliedEveryProposal() {
    return lastProposedEntry != null && Arrays.equals(lastProposedEntry, lastAppliedEntry);
  }

  /** Returns the state after the intact entries of a stopped server's log, committed or not. */
  ReplicatedState replayLog(LogSettings settings) throws IOException {
    try (OfflineLog offline =
        new OfflineLog(
            settings,
            disk.createLogEnvironment(process, server::readWallClock),
            core.getState().getPosition())) {
      offline.replayCommands(
          (position, entry) -> {
            // The oracle knows only commits that the cluster has decided.
            if (cluster.logMonitor.wasApplied(position)) {
              core.apply(position, entry);
            }
          });
    }
    return core.getState();
  }

  private void checkProposal(byte[] entry) {
    lastProposedEntry = entry;
    simulator.clockMonitor.checkEntry(process.name, entry);
  }

  @Override
  public boolean canApply(byte[] entry) {
    return !process.isAlive() || core.canApply(entry);
  }

  @Override
  public void apply(LogPosition position, byte[] entry) {
    if (process.isAlive()) {
      cluster.logMonitor.checkEntry(process.name, position, entry);
      core.apply(position, entry);
      lastAppliedEntry = entry;
    }
  }

  @Override
  public boolean prefetchEntry(long index, byte[] entry) {
    return !process.isAlive() || core.prefetchEntry(index, entry);
  }

  @Override
  public void onLeaderChanged(long newTerm, @Nullable Member newLeader) {
    simulator.trace(
        () ->
            "%s has the leader %s in term %s"
                .formatted(
                    process.name, newLeader == null ? null : newLeader.clientAddress(), newTerm));
    term = newTerm;
    leader = newLeader;
    if (getLedTerm() > 0) {
      simulator.count(Coverage.ELECTION);
      simulator.count(Coverage.UNVERIFIED_LEADER, log.isVerified() ? 0 : 1);
    }
    core.onLeaderChanged(newTerm, newLeader);
  }

  @Override
  public boolean canUseLeader() {
    return core.isCurrent();
  }

  @Override
  public boolean hasDiskSpace() {
    return disk.getSpace().freeBytes() > cluster.settings.minFreeBytes();
  }

  @Override
  public CompletableFuture<LogPosition> installSnapshot(Member source, long minimumIndex) {
    CompletableFuture<LogPosition> result = new CompletableFuture<>();
    copyThread.execute(
        () -> startCopy(cluster.getServer(source.clientAddress()), minimumIndex, result));
    return result;
  }

  private void startCopy(
      SimulatedServer source, long minimumIndex, CompletableFuture<LogPosition> result) {
    ServerIncarnation exporter = source.findIncarnation().orElse(null);
    if (exporter == null
        || !canReach(exporter)
        || source.getDisk().getState().readCheckpoint().getPosition().index() < minimumIndex) {
      if (exporter != null) {
        exporter.copyThread.execute(() -> exporter.runWithDisk(exporter.core::takeCheckpoint));
      }
      result.completeExceptionally(
          new IOException(source.name + " has no export at index " + minimumIndex));
      return;
    }
    SimulatedCopy copy;
    try {
      copy = new SimulatedCopy(simulator, source.getDisk().getState());
    } catch (UncheckedIOException failure) {
      exporter.onFailure(failure);
      result.completeExceptionally(failure);
      return;
    }
    long index = copy.getCheckpoint().getPosition().index();
    simulator.trace(
        () -> "%s copies the store of %s at index %s".formatted(process.name, source.name, index));
    // A real server stops if this is false, which no tolerated fault may cause.
    Invariant.check(
        copy.getCheckpoint().continuesState(core.getState()), "the copy continues the state");
    Runnable releaseLog = exporter.log.retainFrom(index);
    simulator.schedule(MAX_COPY_NANOS + COPY_HOLD_NANOS, releaseLog);
    simulator.schedule(MAX_COPY_NANOS + COPY_HOLD_NANOS, copy::releaseExport);
    continueCopy(
        copy,
        exporter,
        result,
        () -> copy.startDownload(disk.getState(), core.getState(), this::findPeerVersion));
  }

  private boolean canReach(ServerIncarnation exporter) {
    return exporter.process.isRunning()
        && cluster.network.isReachable(process.name, exporter.process.name);
  }

  /** Runs {@code step}, which returns whether more follow. Each needs the source. */
  private void continueCopy(
      SimulatedCopy copy,
      ServerIncarnation exporter,
      CompletableFuture<LogPosition> result,
      SimulatedCopy.Step step) {
    try {
      if (!canReach(exporter) || !copy.isExportedBy(exporter.disk.getState())) {
        throw new ControlException(ErrorCode.UNAVAILABLE, "The source is gone");
      }
      if (step.runStep()) {
        copyThread.schedule(
            copy.getStepNanos(), () -> continueCopy(copy, exporter, result, copy::copyRanges));
        return;
      }
    } catch (ControlException failure) {
      copy.close();
      result.completeExceptionally(failure);
      return;
    } catch (IOException | UncheckedIOException failure) {
      onFailure(failure);
      return;
    }
    copy.close();
    var _ =
        core.close()
            .thenRunAsync(
                () -> result.complete(installCopy(copy.installCopy(disk.getState()))), copyThread)
            .exceptionally(
                failure -> {
                  onFailure(failure);
                  return null;
                });
  }

  private LogPosition installCopy(StoredState copy) {
    simulator.count(Coverage.STORE_COPY);
    disk.setState(copy);
    core = createCore();
    core.start();
    core.onLeaderChanged(term, leader);
    return core.getState().getPosition();
  }

  @Override
  public void onFailure(Throwable cause) {
    if (process.isAlive()) {
      server.onFailure(cause);
    }
  }

  private ReplicationEnvironment createReplicationEnvironment() {
    SimulatedThread raft = process.createThread();
    SimulatedThread apply = process.createThread();
    return new ReplicationEnvironment(
        disk.createLogEnvironment(process, server::readWallClock),
        new SimulatedPeerTransport(simulator, cluster.network, raft),
        raft,
        step -> {
          apply.stall(server.getApplyDelayNanos());
          apply.execute(step);
        },
        process.createThreadPool(2),
        task -> simulator.schedule(0, task),
        () -> {});
  }

  private ServerCore createCore() {
    return new ServerCore(cluster.settings, createEnvironment(), disk.getState().readCheckpoint());
  }

  /** The repair is real, but the peer is a model that has every version. */
  private ObjectStore addPeerRepair(ObjectStore store) {
    return new RepairingStore(
        store,
        (_, request, _) -> findPeerVersion(request),
        () -> log.getMembers().stream().limit(1).toList(),
        () -> simulator.count(Coverage.REPAIRED_FROM_PEER));
  }

  private Version findPeerVersion(RepairRequest request) {
    return cluster.getHistory().findStoredVersion(request.oid(), request.lastTid());
  }

  private ServerEnvironment createEnvironment() {
    StoredState stored = disk.getState();
    NodeMirroringStore mirror = hasMirror ? stored.openMirror() : null;
    return new ServerEnvironment(
        memberId,
        List.of(),
        // Servers must agree whatever their caches hold, from nothing to every node.
        new NodeCachingStore(
            simulator.addPreemption(
                ObjectStore.class,
                new ObservedStore(
                    simulator,
                    mirror == null ? addPeerRepair(stored.getStore()) : mirror,
                    cluster.getHistory())),
            1L << simulator.random.nextInt(8, 21),
            NodeWorkers.create(process.createThreadPool(3), /* coreCount= */ 3)),
        simulator.addPreemption(ChangeLog.class, stored.getChangeLog()),
        log,
        state -> {
          stored.writeCheckpoint(state);
          if (mirror != null) {
            mirror.setCheckpointTid(state.getLastCommitTid());
          }
        },
        disk::getSpace,
        () -> 0,
        new Spool.Directory(new MemoryDisk(0), Path.of("/")),
        cluster.network::connect,
        process.createThread(),
        process.createThreadPool(3),
        process.createThreadPool(2),
        process.createThreadPool(2),
        server::readWallClock,
        simulator.random,
        (_, _) -> CompletableFuture.failedFuture(new UnsupportedOperationException()),
        this::onFailure);
  }
}
