package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Tids;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.ClusterFork;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.testkit.simulation.SimulatedServer.Installation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The servers of a run, their network, and the history that they should hold. */
final class SimulatedCluster {
  /** Exceeds every TID of a run, as the current time does at a real restore. */
  private static final long RESTORE_TID = 2_000_000_000;

  /** The hosts of a run whose membership changes. */
  private static final int HOST_COUNT = 6;

  final SimulatedNetwork network;
  final LogMonitor logMonitor;
  final ServerSettings settings;

  /** Every host, with or without a member. */
  final List<SimulatedServer> servers;

  /** The OIDs that applications use: existing, deleted, or allocated but not yet created. */
  final List<Long> knownOids = new ArrayList<>(List.of(0L));

  /** An object that an open transaction deletes, for another to refer to, or 0. */
  long deleteCandidateOid;

  private final Simulator simulator;
  private final boolean strayServerListed;
  private UUID databaseId;
  private UUID clusterId;
  private SimulatedServer.@Nullable Backup backup;
  private TrueHistory history;
  private boolean historyChanged;
  private boolean emptyCachesRequired;

  SimulatedCluster(Simulator simulator) {
    this(simulator, UnaryOperator.identity());
  }

  SimulatedCluster(Simulator simulator, UnaryOperator<ServerSettings> settingsAdjuster) {
    this.simulator = simulator;
    Scenario scenario = simulator.scenario;
    history = new TrueHistory(simulator);
    logMonitor = new LogMonitor(simulator);
    databaseId = createId();
    clusterId = databaseId;
    network = new SimulatedNetwork(simulator);
    settings = settingsAdjuster.apply(scenario.createServerSettings(simulator.random));
    simulator.trace(settings::toString);
    int hostCount = scenario.kind() == RunKind.MEMBERSHIP ? HOST_COUNT : scenario.serverCount();
    servers =
        IntStream.range(0, hostCount)
            .mapToObj(index -> new SimulatedServer(simulator, this, "server" + index))
            .toList();
    ReplicatedState state = ReplicatedState.createEmpty(databaseId);
    if (simulator.random.isHit(0.3)) {
      state = createSuccessor(state, ClockMonitor.START_MICROS / 2);
    }
    installFounders(StoredState.createEmpty(simulator, databaseId).createFirstState(state));
    strayServerListed =
        scenario.kind() == RunKind.FAULTS && servers.size() > 1 && simulator.random.isHit(0.3);
    if (strayServerListed) {
      var _ = new StrayServer(simulator, network, databaseId, createId());
    }
  }

  private List<Member> listFounders() {
    return IntStream.range(0, simulator.scenario.serverCount())
        .mapToObj(id -> new Member(id, servers.get(id).name, servers.get(id).name, true))
        .toList();
  }

  private void installFounders(StoredState state) {
    List<Member> members = listFounders();
    ClusterKind kind = ClusterKind.forFoundingMembers(members);
    for (Member member : members) {
      servers
          .get(member.id())
          .install(
              new Installation(clusterId, kind, member.id(), members), state.createCopy(), true);
    }
  }

  /** Installs and starts an empty server that is to join {@code members}, which include it. */
  void installMember(Member member, List<Member> members) {
    SimulatedServer server = getServer(member.clientAddress());
    server.install(
        new Installation(clusterId, ClusterKind.REPLICATED, member.id(), members),
        StoredState.createEmpty(simulator, databaseId),
        false);
    server.start();
  }

  /** Returns the addresses for a client: one server's, or all and perhaps a stray server's. */
  List<String> chooseClientAddresses() {
    List<String> addresses = new ArrayList<>(getAddresses());
    if (simulator.scenario.kind() == RunKind.FAULTS && simulator.random.isHit(0.3)) {
      return List.of(simulator.random.choose(addresses));
    }
    if (strayServerListed) {
      addresses.add(StrayServer.ADDRESS);
    }
    return addresses;
  }

  TrueHistory getHistory() {
    return history;
  }

  UUID getDatabaseId() {
    return databaseId;
  }

  /** Returns whether the history was replaced by one that no client with a cache may follow. */
  boolean requiresEmptyCaches() {
    return emptyCachesRequired;
  }

  boolean hasHistoryChanged() {
    return historyChanged;
  }

  List<String> getAddresses() {
    return servers.stream().map(server -> server.name).toList();
  }

  SimulatedServer getServer(String name) {
    return servers.get(getAddresses().indexOf(name));
  }

  List<SimulatedServer> listInstalledServers() {
    return servers.stream().filter(SimulatedServer::isInstalled).toList();
  }

  /** Returns the process that leads the highest term, as far as it knows. */
  Optional<ServerIncarnation> findLeader() {
    return servers.stream()
        .flatMap(server -> server.findIncarnation().stream())
        .filter(running -> running.getLedTerm() > 0)
        .max(Comparator.comparingLong(ServerIncarnation::getLedTerm));
  }

  /** Returns an installed server, which is the leader more often than any other. */
  SimulatedServer chooseServer() {
    return findLeader()
        .filter(_ -> simulator.random.isHit(0.25))
        .map(leader -> getServer(leader.process.name))
        .orElseGet(() -> simulator.random.choose(listInstalledServers()));
  }

  void takeBackup(SimulatedServer server) {
    SimulatedServer.Backup taken = server.takeBackup();
    if (taken != null && taken.state().getLastTid() > 0) {
      backup = taken;
    }
  }

  /**
   * Stops all servers and gives them another history, at most once in a run: a backup, or what one
   * server's files hold. A standalone server may also be rolled back or get another database.
   */
  void replaceHistory() {
    if (historyChanged || simulator.isInsidePreemption()) {
      return;
    }
    SimulatedServer server = chooseServer();
    boolean standalone = servers.size() == 1;
    servers.forEach(each -> each.crashAndRestart(simulator.random.nextDurationNanos(1, 2000)));
    if (standalone && simulator.random.isHit(0.5)) {
      // The rollback of a virtual machine turns its clock back too, so TIDs repeat.
      server.jumpWallClock(-simulator.getNanos() / 1000);
    }
    if (!standalone && simulator.random.isHit(0.5) && recoverInPlace()) {
      return;
    }
    SimulatedServer.Backup source = backup;
    if (standalone && (source == null || simulator.random.isHit(0.1))) {
      emptyCachesRequired = true;
      forkHistory("another database", TrueHistory.UNRELATED, 0);
      databaseId = createId();
      clusterId = databaseId;
      installFounders(StoredState.createEmpty(simulator, databaseId));
    } else if (standalone && source != null && simulator.random.isHit(0.7)) {
      emptyCachesRequired = true;
      forkHistory("a rollback", source.state().getLastTid(), 0);
      server.getDisk().restoreImage(source.image());
      // With its marker, the server would refuse to start.
      server.getDisk().clearMarker();
    } else if (source != null && simulator.random.isHit(0.5)) {
      startNewCluster(Coverage.RESTORE, source);
    } else {
      Optional.ofNullable(server.recoverFromFiles())
          .ifPresent(files -> startNewCluster(Coverage.FORCED_RECOVERY, files));
    }
  }

  /** Forks the logs of a majority, and empties the other servers. Returns false if it cannot. */
  private boolean recoverInPlace() {
    Map<Integer, SimulatedServer.Survivor> survivors = new TreeMap<>();
    for (int id = 0; id < servers.size(); id++) {
      SimulatedServer.Survivor survivor = servers.get(id).chooseSurvivor();
      if (survivor != null) {
        survivors.put(id, survivor);
      }
    }
    if (2 * survivors.size() <= servers.size()) {
      return false;
    }
    ReplicatedState elected =
        Collections.max(
                survivors.values(),
                Comparator.comparingLong(
                        (SimulatedServer.Survivor each) -> each.lastPosition().term())
                    .thenComparingLong(each -> each.lastPosition().index()))
            .state();
    // A deposed primary's log can win. A survivor whose state contradicts it stops, as it must.
    if (survivors.values().stream()
        .anyMatch(each -> each.state().getLastTid() > elected.getLastTid())) {
      return false;
    }
    simulator.count(Coverage.RECOVERY_IN_PLACE);
    simulator.clockMonitor.recordRestore();
    forkHistory("a recovery in place", elected.getLastTid(), elected.getPosition().index());
    List<Member> members = listFounders();
    clusterId = ClusterFork.deriveClusterId(clusterId, members);
    for (Member member : members) {
      Installation installation =
          new Installation(clusterId, ClusterKind.REPLICATED, member.id(), members);
      SimulatedServer.Survivor survivor = survivors.get(member.id());
      if (survivor == null) {
        servers
            .get(member.id())
            .install(installation, StoredState.createEmpty(simulator, databaseId), false);
        // It counts toward the minority of disks that faults may destroy.
        servers.get(member.id()).loseData(DataLoss.EMPTY_DISK);
      } else {
        servers.get(member.id()).installFork(installation, survivor);
      }
    }
    return true;
  }

  private void startNewCluster(Coverage cause, SimulatedServer.Backup source) {
    simulator.count(cause);
    simulator.clockMonitor.recordRestore();
    forkHistory(cause.toString(), source.state().getLastTid(), 0);
    installFounders(
        source.image().state().createFirstState(createSuccessor(source.state(), RESTORE_TID)));
  }

  private ReplicatedState createSuccessor(ReplicatedState state, long nowMicros) {
    Instant now = Tids.toInstant(nowMicros);
    clusterId = createId();
    return state.createSuccessor(DataEnd.createFromState(state, now), clusterId, now);
  }

  private void forkHistory(String cause, long lastKeptTid, long lastKeptIndex) {
    simulator.trace(() -> cause + " replaces the history after TID " + lastKeptTid);
    historyChanged = true;
    history = history.fork(lastKeptTid);
    logMonitor.clearEntriesAfter(lastKeptIndex);
    knownOids.retainAll(List.of(0L));
    history.getOids().stream().filter(oid -> oid != 0).forEach(knownOids::add);
  }

  /** Returns whether every server is current and has applied every commit. */
  boolean isReplicated() {
    return listInstalledServers().stream()
        .allMatch(
            server ->
                server.isCurrent()
                    && server.getDisk().getState().getStore().getLastTid() == history.getLastTid());
  }

  void checkStores() {
    long tid = history.getLastTid();
    for (SimulatedServer server : listInstalledServers()) {
      for (long oid : history.getOids()) {
        try {
          Version version = server.getDisk().getState().getStore().load(oid, tid);
          history.checkRead("the store of " + server.name, oid, tid, version);
        } catch (DamagedRecordException damage) {
          // The simulation has no scrubber, so injected damage stays until a load.
          if (!simulator.bodies.wasDamaged(oid)) {
            throw damage;
          }
        }
      }
    }
  }

  private UUID createId() {
    return new UUID(simulator.random.nextLong(), simulator.random.nextLong());
  }
}
