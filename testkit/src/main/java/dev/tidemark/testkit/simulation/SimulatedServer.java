package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.DiskSpace;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.ServerEnvironment;
import dev.tidemark.server.ServerSettings;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.MemoryChangeLog;
import dev.tidemark.storage.MemoryObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A host with a disk and a wall clock, on which a real {@link ServerCore} starts and crashes. */
final class SimulatedServer {
  private static final long DISK_BYTES = 1L << 40;

  /** A server's durable state. */
  record Disk(MemoryObjectStore store, MemoryChangeLog changeLog, byte[] checkpoint) {
    static Disk createEmpty(UUID databaseId) {
      return new Disk(
          new MemoryObjectStore(),
          new MemoryChangeLog(0),
          CheckpointCodec.encode(ReplicatedState.createEmpty(databaseId)));
    }

    Disk createCopy() {
      return new Disk(store.createCopy(), changeLog.createCopy(), checkpoint);
    }
  }

  /** A disk's contents together with the state that its server had reached. */
  record Backup(Disk disk, ReplicatedState state) {}

  private record Incarnation(SimulatedProcess process, ServerCore core) {}

  final Member member;

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final ServerSettings settings;
  private Disk disk;
  private @Nullable Incarnation incarnation;
  private long wallClockOffsetMicros;
  private long diskFullEndNanos;

  /** The highest horizon at a crash, to which the store may have reclaimed versions. */
  private long reclaimedTid;

  SimulatedServer(
      Simulator simulator,
      SimulatedCluster cluster,
      Member member,
      ServerSettings settings,
      Disk disk) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.member = member;
    this.settings = settings;
    this.disk = disk;
  }

  /** Does nothing if the server is up. */
  void start() {
    if (incarnation != null) {
      return;
    }
    simulator.trace(() -> member.clientAddress() + " starts");
    SimulatedProcess process = new SimulatedProcess(simulator, member.clientAddress());
    SimulatedConsensus.Replica log = cluster.consensus.createReplica(member, process);
    ReplicatedState checkpoint = CheckpointCodec.decode(disk.checkpoint());
    ServerCore core = new ServerCore(settings, createEnvironment(process, log), checkpoint);
    core.start();
    log.attach(core, checkpoint.getPosition());
    List<SimulatedThread> eventLoops = List.of(process.createThread(), process.createThread());
    cluster.network.listen(
        process.name,
        new SimulatedNetwork.Listener(() -> simulator.random.choose(eventLoops), core::accept));
    incarnation = new Incarnation(process, core);
  }

  /** Kills the process, if there is one, and drops a random part of what it had not synced. */
  void crash() {
    if (incarnation == null) {
      return;
    }
    simulator.trace(() -> member.clientAddress() + " crashes");
    reclaimedTid = Math.max(reclaimedTid, incarnation.core().getState().getHorizonTid());
    incarnation.process().kill();
    cluster.network.disconnectProcess(incarnation.process(), simulator.random.isHit(0.5));
    incarnation = null;
    int unsyncedCount = disk.store().getUnsyncedCount();
    int survivorCount = simulator.random.nextInt(unsyncedCount + 1);
    simulator.count(Coverage.LOST_UNSYNCED_COMMIT, unsyncedCount - survivorCount);
    disk.store().simulateCrash(survivorCount);
    disk.changeLog()
        .simulateCrash(simulator.random.nextInt(disk.changeLog().getUnsyncedCount() + 1));
    // A preempted task of the dead process still holds the original.
    disk = disk.createCopy();
  }

  Optional<SimulatedProcess> findProcess() {
    return Optional.ofNullable(incarnation).map(Incarnation::process);
  }

  /** Returns null unless the server is between two log entries and has nothing left to replay. */
  @Nullable Backup takeBackup() {
    if (incarnation == null || simulator.isInsidePreemption()) {
      return null;
    }
    ReplicatedState state = incarnation.core().getState();
    boolean replayed =
        state.getLastTid() == disk.changeLog().getLastTid()
            && state.getLastTid() >= disk.store().getLastTid();
    // A single server's rollback cuts the log at this state, but a real disk holds every entry that
    // has moved the horizon.
    boolean losesHorizon =
        simulator.scenario.serverCount() == 1 && state.getHorizonTid() < reclaimedTid;
    return replayed && !losesHorizon ? new Backup(disk.createCopy(), state) : null;
  }

  /** Call it while the server is down. */
  void replaceDisk(Disk replacement) {
    disk = replacement;
  }

  MemoryObjectStore getStore() {
    return disk.store();
  }

  void drain(long durationNanos) {
    if (incarnation != null) {
      ServerCore core = incarnation.core();
      core.setDraining(true);
      simulator.schedule(durationNanos, () -> core.setDraining(false));
    }
  }

  void fillDisk(long durationNanos) {
    diskFullEndNanos = simulator.getNanos() + durationNanos;
  }

  void jumpWallClock(long offsetMicros) {
    wallClockOffsetMicros = offsetMicros;
    simulator.clockMonitor.recordWrongClock(member.id());
  }

  private Instant readWallClock() {
    long elapsedMicros = simulator.scenario.wallClockFrozen() ? 0 : simulator.getNanos() / 1000;
    return Instant.EPOCH.plusNanos(
        1000 * (ClockMonitor.START_MICROS + wallClockOffsetMicros + elapsedMicros));
  }

  private ServerEnvironment createEnvironment(SimulatedProcess process, ReplicatedLog log) {
    return new ServerEnvironment(
        member.id(),
        // Servers must agree whatever their caches hold, from nothing to every node.
        new NodeCachingStore(
            simulator.addPreemption(
                ObjectStore.class,
                new ObservedStore(simulator, disk.store(), cluster.getHistory())),
            1L << simulator.random.nextInt(8, 21)),
        simulator.addPreemption(ChangeLog.class, disk.changeLog()),
        log,
        state -> {
          if (process.isAlive()) {
            disk = new Disk(disk.store(), disk.changeLog(), CheckpointCodec.encode(state));
          }
        },
        () -> new DiskSpace(simulator.getNanos() < diskFullEndNanos ? 0 : DISK_BYTES, DISK_BYTES),
        cluster.network::connect,
        process.createThread(),
        process.createThreadPool(3),
        process.createThreadPool(2),
        process.createThreadPool(2),
        this::readWallClock,
        simulator.random,
        (_, _) -> CompletableFuture.failedFuture(new UnsupportedOperationException()),
        failure -> {
          if (process.isAlive()) {
            simulator.reportViolation(process.name + " stopped after " + failure, failure);
          }
        });
  }
}
