package dev.tidemark.testkit.simulation;

import dev.tidemark.client.session.SessionOptions;
import dev.tidemark.server.context.ServerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The parameters of one run. Each run enables its own subset of the faults, because a fault that is
 * always present can mask the bugs that another one reveals.
 *
 * @param retentionShort whether history, changes and outcomes expire within the run
 * @param slowProbability how often a message or task takes much longer than usual
 * @param collectsGarbage whether the clients run a {@link GraphWorkload}
 * @param wallClockFrozen makes TIDs consecutive, so that diverged histories reuse them
 * @param writesBodies whether objects have {@link ObjectBodies}
 */
record Scenario(
    RunKind kind,
    int serverCount,
    int clientCount,
    int workersPerClient,
    int objectCount,
    long meanThinkNanos,
    long faultPhaseNanos,
    long meanFaultGapNanos,
    List<Fault> faults,
    Duration lease,
    boolean retentionShort,
    FlowScenario flow,
    long latencyNanos,
    double slowProbability,
    double preemptionProbability,
    double diskLoadProbability,
    boolean wallClockFrozen,
    long retainedLogBytes,
    boolean collectsGarbage,
    boolean writesBodies) {
  /**
   * Add new faults here. They have their own random stream, so each seed keeps its other choices.
   */
  private static final List<Fault> LATER_FAULTS =
      List.of(Fault.SHUT_DOWN_SERVER, Fault.ROLL_BACK_TO_DEPOSIT);

  static Scenario create(SeededRandom random, SeededRandom laterRandom, boolean collectsGarbage) {
    List<Fault> commonFaults =
        new ArrayList<>(
            EnumSet.complementOf(EnumSet.of(Fault.LOSE_DATA_AND_PARTITION, Fault.MOVE_SERVER)));
    commonFaults.removeAll(LATER_FAULTS);
    Set<Fault> faults = EnumSet.of(random.choose(commonFaults));
    double faultProbability = random.choose(0.1, 0.4, 0.9);
    for (Fault fault : commonFaults) {
      if (random.isHit(faultProbability)) {
        faults.add(fault);
      }
    }
    RunKind kind =
        random.isHit(0.55)
            ? RunKind.FAULTS
            : random.isHit(0.6) ? RunKind.MEMBERSHIP : RunKind.SICK_MINORITY;
    boolean sick = kind == RunKind.SICK_MINORITY;
    if (kind == RunKind.MEMBERSHIP) {
      faults.remove(Fault.REPLACE_HISTORY);
      if (random.isHit(0.5)) {
        // Changes complete only between faults, so these runs complete more of them.
        faults.removeIf(_ -> random.isHit(0.6));
        faults.add(Fault.LOSE_DATA_AFTER_OUTAGE);
      } else {
        faults.addAll(List.of(Fault.CRASH_SERVER, Fault.LOSE_DATA_AND_PARTITION));
        if (random.isHit(faultProbability)) {
          faults.add(Fault.MOVE_SERVER);
        }
      }
    }
    LATER_FAULTS.stream().filter(_ -> laterRandom.isHit(faultProbability)).forEach(faults::add);
    if (collectsGarbage) {
      faults.remove(Fault.REPLACE_HISTORY);
      faults.add(Fault.CRASH_SERVER);
    }
    long meanThinkMillis =
        kind == RunKind.FAULTS ? random.choose(8, 60, 200, 500) : random.choose(150, 300);
    return new Scenario(
        kind,
        kind == RunKind.FAULTS ? random.choose(1, 1, 3, 3, 3, 4, 5) : random.choose(3, 3, 4, 5),
        random.nextInt(2, 5),
        random.nextInt(1, 3),
        random.choose(2, 6, 40),
        SeededRandom.toNanos(meanThinkMillis),
        SeededRandom.toNanos(Math.min(14_000, 100 * meanThinkMillis)),
        SeededRandom.toNanos(Math.min(random.choose(300, 1200), 15 * meanThinkMillis)),
        sick ? List.of() : List.copyOf(faults),
        Duration.ofMillis(random.choose(900, 3000)),
        random.isHit(0.4),
        FlowScenario.create(random),
        random.choose(50_000, 500_000, 3_000_000),
        sick ? 0 : random.choose(0.0005, 0.005, 0.03),
        random.choose(0.0, 0.1, 0.5),
        random.choose(0.0, 0.3, 1.0),
        random.isHit(0.3),
        random.choose(0, 1 << 20),
        collectsGarbage,
        laterRandom.isHit(0.3));
  }

  /** Returns whether so many disks may be full that commits are refused. */
  boolean mayFillMajority() {
    return faults.contains(Fault.FILL_SERVER_DISK) || faults.contains(Fault.SICKEN_SERVER);
  }

  ServerSettings createServerSettings(SeededRandom random) {
    ServerSettings defaults = ServerSettings.DEFAULTS;
    Duration exactRetention = chooseRetention(random, defaults.exactChangeRetention());
    return new ServerSettings(
        chooseRetention(random, defaults.historyRetention()),
        chooseRetention(random, defaults.maxSnapshotAge()),
        chooseRetention(random, defaults.pinGrace()),
        exactRetention,
        exactRetention.plus(chooseRetention(random, defaults.summaryRetention())),
        chooseRetention(random, defaults.commitIdLifetime()),
        Duration.ofMillis(random.choose(100, 2000)),
        Duration.ofMillis(random.choose(50, 500)),
        defaults.maxFanOutDelay(),
        Duration.ofMillis(random.choose(200, 1000, 5000)),
        random.choose(2000, 1_000_000),
        defaults.minFreeBytes(),
        random.choose(40, 200, 4096),
        random.choose(150, 100_000),
        // In the smaller heaps, some or all votes go through the spool's files, and wait for the
        // pool.
        random.nextInt(2) == 0 ? defaults.heapBytes() : random.choose(256 << 10, 2 << 20),
        "");
  }

  SessionOptions createSessionOptions(String name, List<String> servers, SeededRandom random) {
    return new SessionOptions(
        name,
        "",
        servers,
        null,
        random.isHit(0.5),
        lease,
        Duration.ofMillis(random.choose(1000, 10_000)),
        Duration.ofMillis(random.choose(1500, 30_000)),
        Duration.ofMillis(random.choose(300, 2000)),
        Duration.ofMillis(random.choose(700, 5000)),
        Duration.ofMillis(random.choose(0, 300, 2000)));
  }

  private Duration chooseRetention(SeededRandom random, Duration normal) {
    return retentionShort ? Duration.ofMillis(random.choose(1, 1000, 4000)) : normal;
  }
}
