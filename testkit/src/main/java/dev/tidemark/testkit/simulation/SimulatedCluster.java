package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.Tids;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.server.ServerSettings;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.MemoryChangeLog;
import dev.tidemark.storage.MemoryObjectStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** The servers of a run, their network and log, and the history that they should hold. */
final class SimulatedCluster {
  /** Exceeds every TID of a run, as the current time does at a real restore. */
  private static final long RESTORE_TID = 2_000_000_000;

  final SimulatedNetwork network;
  final SimulatedConsensus consensus;
  final List<SimulatedServer> servers;

  /** The OIDs that applications use: existing, deleted, or allocated but not yet created. */
  final List<Long> knownOids = new ArrayList<>(List.of(0L));

  /** An object that an open transaction deletes, for another to refer to, or 0. */
  long deleteCandidateOid;

  private final Simulator simulator;
  private final UUID databaseId;
  private final Map<Integer, SimulatedServer.Backup> backups = new HashMap<>();
  private final boolean strayServerListed;
  private TrueHistory history;
  private boolean historyChanged;

  SimulatedCluster(Simulator simulator) {
    this.simulator = simulator;
    history = new TrueHistory(simulator);
    databaseId = createId();
    List<Member> members =
        IntStream.range(0, simulator.scenario.serverCount())
            .mapToObj(id -> new Member(id, "server" + id, "peer" + id, true))
            .toList();
    network = new SimulatedNetwork(simulator);
    consensus = new SimulatedConsensus(simulator, network, members);
    ServerSettings settings = simulator.scenario.createServerSettings(simulator.random);
    simulator.trace(settings::toString);
    servers =
        members.stream()
            .map(
                member ->
                    new SimulatedServer(
                        simulator,
                        this,
                        member,
                        settings,
                        SimulatedServer.Disk.createEmpty(databaseId)))
            .toList();
    strayServerListed = servers.size() > 1 && simulator.random.isHit(0.3);
    if (strayServerListed) {
      var _ = new StrayServer(simulator, network, databaseId, createId());
    }
  }

  /** Returns the addresses for a client: one server's, or all and perhaps a stray server's. */
  List<String> chooseClientAddresses() {
    List<String> addresses = new ArrayList<>(getAddresses());
    if (simulator.random.isHit(0.3)) {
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

  boolean hasHistoryChanged() {
    return historyChanged;
  }

  List<String> getAddresses() {
    return servers.stream().map(server -> server.member.clientAddress()).toList();
  }

  void takeBackup(SimulatedServer server) {
    SimulatedServer.Backup backup = server.takeBackup();
    if (backup != null && backup.state().getLastTid() > 0) {
      backups.put(server.member.id(), backup);
    }
  }

  /**
   * Gives a stopped server an old or empty disk. In a cluster the log repairs it. A single server
   * instead continues an old history, a restored one or another database, at most once in a run.
   */
  void replaceDisk(SimulatedServer server) {
    SimulatedServer.Backup backup =
        simulator.random.isHit(0.9) ? backups.get(server.member.id()) : null;
    if (servers.size() > 1) {
      server.replaceDisk(
          backup == null
              ? SimulatedServer.Disk.createEmpty(databaseId)
              : backup.disk().createCopy());
      return;
    }
    if (historyChanged) {
      return;
    }
    historyChanged = true;
    if (simulator.random.isHit(0.5)) {
      // The rollback of a virtual machine turns its clock back too, so TIDs repeat.
      server.jumpWallClock(-simulator.getNanos() / 1000);
    }
    knownOids.retainAll(List.of(0L));
    if (backup == null) {
      simulator.trace(() -> "another database replaces this one");
      history = history.fork(TrueHistory.UNRELATED);
      consensus.truncateAfter(LogPosition.START);
      server.replaceDisk(SimulatedServer.Disk.createEmpty(createId()));
      return;
    }
    ReplicatedState state = backup.state();
    boolean restored = simulator.random.isHit(0.25);
    simulator.trace(
        () -> (restored ? "restored to TID " : "rolled back to TID ") + state.getLastTid());
    history = history.fork(state.getLastTid());
    history.getOids().stream().filter(oid -> oid != 0).forEach(knownOids::add);
    if (restored) {
      restoreBackup(server, backup);
    } else {
      consensus.truncateAfter(state.getPosition());
      server.replaceDisk(backup.disk());
    }
  }

  /** Returns whether every server has applied every commit. */
  boolean isReplicated() {
    return servers.stream()
        .allMatch(server -> server.getStore().getLastTid() == history.getLastTid());
  }

  void checkStores() {
    long tid = history.getLastTid();
    for (SimulatedServer server : servers) {
      for (long oid : history.getOids()) {
        history.checkStoredVersion(
            "the store of " + server.member.clientAddress(),
            oid,
            tid,
            server.getStore().load(oid, tid));
      }
    }
  }

  private void restoreBackup(SimulatedServer server, SimulatedServer.Backup backup) {
    MemoryObjectStore store = backup.disk().store();
    Instant now = Tids.toInstant(RESTORE_TID);
    ReplicatedState state =
        backup
            .state()
            .createSuccessor(DataEnd.createFromState(backup.state(), now), createId(), now);
    consensus.restartAfter(state.getPosition());
    server.replaceDisk(
        new SimulatedServer.Disk(
            store, new MemoryChangeLog(state.getLastTid()), CheckpointCodec.encode(state)));
  }

  private UUID createId() {
    return new UUID(simulator.random.nextLong(), simulator.random.nextLong());
  }
}
