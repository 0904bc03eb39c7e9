package dev.tidemark.testkit.simulation;

import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.MemoryCacheFiles;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.protocol.CommitId;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A host with cache files, on which a real {@link ClientCore} and its applications run. */
final class SimulatedClient {
  /** A commit whose outcome an application still has to ask for. It survives restarts. */
  record UnknownOutcome(CommitId commitId, Attempt attempt) {}

  /** One process on this host. */
  record Incarnation(
      SimulatedProcess process, ClientCore core, ClientMonitor monitor, ObjectCache cache) {}

  final String name;
  final Queue<UnknownOutcome> unknownOutcomes = new ArrayDeque<>();

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final CacheLimits limits;
  private final List<Workload> applications = new ArrayList<>();
  private MemoryCacheFiles files = new MemoryCacheFiles();
  private @Nullable Incarnation incarnation;

  SimulatedClient(Simulator simulator, SimulatedCluster cluster, String name) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.name = name;
    limits =
        new CacheLimits(
            simulator.random.choose(4096, 16_384),
            simulator.random.choose(4, 100),
            simulator.random.choose(2048, 16_384));
  }

  /** Does nothing if the client is up. */
  void start() {
    if (incarnation != null) {
      return;
    }
    SimulatedProcess process = new SimulatedProcess(simulator, name);
    ObjectCache cache = ObjectCaches.open(files, limits, process.createThread(), simulator.random);
    simulator.trace(
        () -> name + " starts at " + Traces.describeValue(cache.getRecoveredPosition()));
    if (cache.getUsage().entryCount() > 0) {
      simulator.count(Coverage.RECOVERED_CACHE);
    }
    ClientMonitor monitor = new ClientMonitor(simulator, cluster, process, cache);
    ClientCore core =
        new ClientCore(
            simulator.scenario.createSessionOptions(
                name, cluster.chooseClientAddresses(), simulator.random),
            process.createThread(),
            monitor,
            simulator.random,
            simulator.addPreemption(ObjectCache.class, cache),
            monitor);
    Incarnation started = new Incarnation(process, core, monitor, cache);
    incarnation = started;
    applications.clear();
    while (applications.size() < simulator.scenario.workersPerClient()) {
      applications.add(
          simulator.scenario.collectsGarbage()
              ? new GraphWorkload(simulator, cluster, started)
              : new Application(simulator, cluster, this, started));
    }
    applications.forEach(Workload::start);
    monitor.setInvalidationListener(applications.getFirst()::probeCache);
  }

  /** Kills the process, if there is one. */
  void crash(boolean powerLoss) {
    if (incarnation == null) {
      return;
    }
    simulator.trace(() -> name + (powerLoss ? " loses power" : " is killed"));
    Incarnation killed = incarnation;
    incarnation = null;
    killed.process().kill();
    cluster.network.disconnectProcess(killed.process(), powerLoss);
    files = powerLoss ? files.copyAfterPowerLoss(simulator.random) : files.copy();
    countStatistics(killed);
  }

  /** Closes the client, which stores a last checkpoint, and starts it after {@code delayNanos}. */
  void restart(long delayNanos) {
    restart(delayNanos, /* keepsCache= */ true);
  }

  /**
   * An operator deletes the cache directory only after a rollback or for another database, so any
   * other lasting refusal keeps the run from finishing.
   */
  void restartAfterRefusal(long delayNanos) {
    restart(delayNanos, /* keepsCache= */ !cluster.requiresEmptyCaches());
  }

  private void restart(long delayNanos, boolean keepsCache) {
    Incarnation closing = incarnation;
    if (closing == null) {
      return;
    }
    applications.forEach(Workload::stop);
    Runnable exit =
        () -> {
          if (closing.process().isAlive()) {
            closing.cache().close();
            crash(false);
            files = keepsCache ? files : new MemoryCacheFiles();
            simulator.schedule(delayNanos, this::start);
          }
        };
    var _ = closing.core().close().thenRunAsync(exit, closing.process().createThread());
  }

  Optional<SimulatedProcess> findProcess() {
    return Optional.ofNullable(incarnation).map(Incarnation::process);
  }

  /** Returns the server from which this client has a running lease. */
  Optional<String> findLeasingServer() {
    return Optional.ofNullable(incarnation)
        .flatMap(running -> running.monitor().findLeasingServer());
  }

  MemoryCacheFiles getFiles() {
    return files;
  }

  /** Returns whether every application has saved a commit and read everything since healing. */
  boolean isFinished() {
    return incarnation != null && applications.stream().allMatch(Workload::isFinished);
  }

  private void countStatistics(Incarnation ended) {
    ClientStatistics statistics = ended.core().getStatistics(Instant.EPOCH);
    simulator.count(Coverage.CACHE_HIT, statistics.hitCount());
    simulator.count(Coverage.CROSSED_REPLY, statistics.crossedReplyCount());
  }
}
