package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.MemberRemovedException;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.replication.microraft.store.LogEnvironment;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.state.ReplicatedState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A host with a wall clock, on which a member is installed, starts and crashes. */
final class SimulatedServer {
  private static final InetSocketAddress UNUSED_ADDRESS =
      InetSocketAddress.createUnresolved("unused", 0);
  private static final int MAX_IMAGE_COUNT = 4;

  /** An image of the disk together with the state that its server had reached. */
  record Backup(ServerDisk.Image image, ReplicatedState state) {}

  /** A disk, the end of its log, and the state after those of its entries that were committed. */
  record Survivor(ServerDisk.Image image, LogPosition lastPosition, ReplicatedState state) {}

  /** A member's configuration, which no disk fault affects. */
  record Installation(UUID clusterId, ClusterKind kind, int memberId, List<Member> members) {}

  final String name;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final List<ServerDisk.Image> images = new ArrayList<>();
  private ServerDisk disk;
  private @Nullable ServerDisk formerDisk;
  private @Nullable Installation installation;
  private boolean bootstrapPending;
  private @Nullable ServerIncarnation incarnation;
  private long wallClockOffsetMicros;
  private long slowApplyEndNanos;
  private long applyDelayNanos;
  private boolean dataLost;

  SimulatedServer(Simulator simulator, SimulatedCluster cluster, String name) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.name = name;
    disk = new ServerDisk(simulator, StoredState.createEmpty(simulator, new UUID(0, 0)));
  }

  /** Replaces whatever the host had. A {@code founder} starts a new cluster's log. */
  void install(Installation member, StoredState state, boolean founder) {
    retire();
    installation = member;
    bootstrapPending = founder;
    disk = new ServerDisk(simulator, state);
  }

  /** Stops the member for good. */
  void retire() {
    crash();
    installation = null;
    dataLost = false;
    formerDisk = null;
    images.clear();
  }

  boolean isInstalled() {
    return installation != null;
  }

  boolean isMemberOf(List<Member> members) {
    return members.stream()
        .anyMatch(member -> installation != null && member.id() == installation.memberId());
  }

  /** Does nothing if the server is up or retired. */
  void start() {
    if (incarnation != null || installation == null) {
      return;
    }
    simulator.trace(() -> name + " starts");
    ServerIncarnation started =
        new ServerIncarnation(simulator, cluster, this, createLogSettings());
    incarnation = started;
    try {
      started.start();
      bootstrapPending = false;
      simulator.count(
          started.log.isVerified() ? Coverage.VERIFIED_START : Coverage.UNVERIFIED_START);
    } catch (UncheckedIOException e) {
      onFailure(e);
    }
  }

  private LogSettings createLogSettings() {
    Installation member = Objects.requireNonNull(installation);
    return new LogSettings(
        ServerDisk.LOG_DIRECTORY,
        member.clusterId(),
        member.kind(),
        member.memberId(),
        member.members(),
        UNUSED_ADDRESS,
        LogSettings.DEFAULT_ELECTION_TIMEOUT,
        LogSettings.DEFAULT_MARKER_EXPIRY,
        simulator.scenario.retainedLogBytes(),
        bootstrapPending,
        null);
  }

  /** A supervisor restarts a server that a fault of its disk has stopped. */
  void onFailure(Throwable failure) {
    simulator.trace(() -> name + " stops after " + failure);
    if (failure instanceof MemberRemovedException
        && simulator.scenario.kind() == RunKind.MEMBERSHIP) {
      simulator.count(Coverage.REMOVED_SERVER_STOPPED);
      retire();
    } else if (disk.explainsFailure(failure)) {
      simulator.count(Coverage.DISK_FAILURE);
      crashAndRestart(simulator.random.nextDurationNanos(20, 2000));
    } else {
      simulator.reportViolation(name + " stopped after " + failure, failure);
    }
  }

  /** Kills the process, if there is one, or cuts the power. */
  void crash() {
    if (incarnation == null) {
      return;
    }
    boolean powerLoss = simulator.random.isHit(0.5);
    simulator.trace(() -> name + (powerLoss ? " loses power" : " is killed"));
    dataLost = hasLostData();
    incarnation.process.kill();
    cluster.network.disconnectProcess(incarnation.process, powerLoss);
    incarnation = null;
    disk.crash(powerLoss);
  }

  void crashAndRestart(long downtimeNanos) {
    crash();
    simulator.schedule(downtimeNanos, this::start);
  }

  /** Shuts the process down cleanly, unless it crashes first, and then runs {@code onStopped}. */
  void shutDown(Runnable onStopped) {
    ServerIncarnation stopping = incarnation;
    if (stopping == null) {
      return;
    }
    simulator.trace(() -> name + " shuts down");
    var _ =
        stopping
            .log
            .prepareShutdown()
            .thenRun(
                () -> {
                  if (stopping.equals(incarnation)) {
                    boolean deposited = stopping.log.isVerified() && !disk.hasMarker();
                    simulator.count(Coverage.DEPOSITED_MARKER, deposited ? 1 : 0);
                    crash();
                    takeImage();
                    onStopped.run();
                  }
                });
  }

  /** Stops the server, returns its disk to {@code image} and reboots it. */
  void rollBackTo(ServerDisk.Image image) {
    crash();
    dataLost = true;
    simulator.trace(() -> name + " is rolled back and rebooted");
    disk.restoreImage(image);
    disk.clearMarker();
  }

  Optional<ServerIncarnation> findIncarnation() {
    return Optional.ofNullable(incarnation);
  }

  Optional<SimulatedProcess> findProcess() {
    return findIncarnation().map(running -> running.process);
  }

  boolean isCurrent() {
    return incarnation != null && incarnation.getCore().isCurrent();
  }

  /** Returns whether the disk was lost, and the server has not caught up since. */
  boolean hasLostData() {
    dataLost &= !isCurrent();
    return dataLost;
  }

  /** Keeps the disk as it is now, for a later rollback. */
  void takeImage() {
    if (installation != null && !bootstrapPending && !simulator.isInsidePreemption()) {
      if (images.size() == MAX_IMAGE_COUNT) {
        images.remove(simulator.random.nextInt(MAX_IMAGE_COUNT));
      }
      images.add(disk.takeImage());
    }
  }

  /** Stops a member of a replicated cluster, and gives it an old, empty or damaged disk. */
  void loseData(DataLoss loss) {
    crash();
    dataLost = true;
    simulator.trace(() -> name + " suffers " + loss);
    if (loss == DataLoss.LOG_DAMAGE) {
      disk.damageLog();
    } else if (loss == DataLoss.OTHER_MACHINE) {
      moveToOtherMachine();
    } else if (loss == DataLoss.ROLLBACK && !images.isEmpty()) {
      simulator.count(Coverage.DISK_ROLLBACK);
      disk.restoreImage(
          simulator.random.isHit(0.5) ? images.getLast() : simulator.random.choose(images));
    } else {
      disk.setState(StoredState.createEmpty(simulator, cluster.getDatabaseId()));
      if (loss != DataLoss.STORE_LOSS) {
        disk.eraseLog();
      }
    }
  }

  private void moveToOtherMachine() {
    ServerDisk other = formerDisk;
    formerDisk = other == null ? disk : null;
    disk =
        other == null
            ? new ServerDisk(simulator, StoredState.createEmpty(simulator, cluster.getDatabaseId()))
            : other;
    simulator.count(Coverage.RETURN_TO_FORMER_MACHINE, other == null ? 0 : 1);
  }

  boolean hasFormerMachine() {
    return formerDisk != null;
  }

  /** Returns null unless the server is between two log entries and has nothing left to replay. */
  @Nullable Backup takeBackup() {
    if (incarnation == null || simulator.isInsidePreemption() || !isCurrent()) {
      return null;
    }
    ReplicatedState state = incarnation.getCore().getState();
    boolean replayed =
        state.getLastTid() == disk.getState().getChangeLog().getLastTid()
            && state.getLastTid() >= disk.getState().getStore().getLastTid()
            && (simulator.scenario.serverCount() > 1 || incarnation.hasAppliedEveryProposal());
    try {
      return replayed ? createBackup(state) : null;
    } catch (UncheckedIOException failure) {
      onFailure(failure);
      return null;
    }
  }

  private Backup createBackup(ReplicatedState state) {
    disk.getState().getStore().sync();
    return new Backup(disk.takeImage(), state);
  }

  /** Stops the server, and returns what a forced recovery finds in its files, if that is usable. */
  @Nullable Backup recoverFromFiles() {
    crash();
    ServerIncarnation offline =
        new ServerIncarnation(simulator, cluster, this, createLogSettings());
    offline.process.kill();
    try {
      ReplicatedState state = offline.replayLog(createLogSettings());
      return state.getLastTid() > 0 && state.getLastTid() >= disk.getState().getStore().getLastTid()
          ? createBackup(state)
          : null;
    } catch (IOException e) {
      simulator.check(
          disk.explainsFailure(e), () -> "The recovery of " + name + " failed with " + e);
      return null;
    }
  }

  /**
   * Returns the stopped server's disk or one of its earlier images, which stands for a replica that
   * lags. Changes neither. Returns null if the log is empty or the state is ahead of it.
   */
  @Nullable Survivor chooseSurvivor() {
    ServerDisk.Image image =
        images.isEmpty() || simulator.random.isHit(0.3)
            ? disk.takeImage()
            : simulator.random.choose(images);
    ServerDisk original = disk;
    disk = copyImage(image);
    try {
      LogPosition lastPosition;
      try (OfflineLog log = openOfflineLog(disk, createLogSettings())) {
        if (log.isJoining() || !log.isComplete()) {
          return null;
        }
        lastPosition = log.getLastPosition();
      }
      Backup replayed = recoverFromFiles();
      return replayed == null
              || replayed.state().getLastTid() < disk.getState().getChangeLog().getLastTid()
          ? null
          : new Survivor(image, lastPosition, replayed.state());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      disk = original;
    }
  }

  /** Does what {@code member recover} does in place, on the disk of {@code survivor}. */
  void installFork(Installation member, Survivor survivor) {
    try (OfflineLog log = openOfflineLog(copyImage(survivor.image()), createLogSettings())) {
      install(member, survivor.image().state().createCopy(), false);
      log.writeFork(createLogSettings(), createOfflineEnvironment(disk));
      // Until the others have caught up, this disk may be the only one with some commits.
      dataLost = true;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private ServerDisk copyImage(ServerDisk.Image image) {
    ServerDisk copy = new ServerDisk(simulator, image.state());
    copy.restoreImage(image);
    return copy;
  }

  private OfflineLog openOfflineLog(ServerDisk source, LogSettings settings) throws IOException {
    return new OfflineLog(
        settings,
        createOfflineEnvironment(source),
        source.getState().readCheckpoint().getPosition());
  }

  private LogEnvironment createOfflineEnvironment(ServerDisk target) {
    SimulatedProcess process = new SimulatedProcess(simulator, name);
    process.kill();
    return target.createLogEnvironment(process, this::readWallClock);
  }

  ServerDisk getDisk() {
    return disk;
  }

  void drain(long durationNanos) {
    if (incarnation != null) {
      ServerCore core = incarnation.getCore();
      core.setDraining(true);
      simulator.schedule(durationNanos, () -> core.setDraining(false));
    }
  }

  /** Delays each step of the state machine, as a store does that waits for its disk. */
  void slowDownApply(long durationNanos) {
    slowApplyEndNanos = simulator.getNanos() + durationNanos;
    applyDelayNanos = simulator.random.nextDurationNanos(100, 4000);
  }

  long getApplyDelayNanos() {
    return simulator.getNanos() < slowApplyEndNanos ? applyDelayNanos : 0;
  }

  void jumpWallClock(long offsetMicros) {
    wallClockOffsetMicros = offsetMicros;
    simulator.clockMonitor.recordWrongClock(name);
  }

  Instant readWallClock() {
    long elapsedMicros = simulator.scenario.wallClockFrozen() ? 0 : simulator.getNanos() / 1000;
    return Instant.EPOCH.plusNanos(
        1000 * (ClockMonitor.START_MICROS + wallClockOffsetMicros + elapsedMicros));
  }
}
