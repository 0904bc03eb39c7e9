package dev.tidemark.testkit.simulation;

import dev.tidemark.client.core.SessionOptions;
import dev.tidemark.server.ServerSettings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The parameters of one run. Each run enables its own subset of the faults, because a fault that is
 * always present can mask the bugs that another one reveals.
 *
 * @param retentionShort whether history, changes and outcomes expire within the run
 * @param socketWindow the undelivered messages at which a connection stops being writable
 * @param slowProbability how often a message or task takes much longer than usual
 * @param wallClockFrozen makes TIDs consecutive, so that diverged histories reuse them
 */
record Scenario(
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
    int socketWindow,
    long latencyNanos,
    double slowProbability,
    double preemptionProbability,
    double diskLoadProbability,
    boolean wallClockFrozen) {

  static Scenario create(Dice dice) {
    Set<Fault> faults = EnumSet.of(dice.choose(List.of(Fault.values())));
    double faultProbability = dice.choose(0.1, 0.4, 0.9);
    for (Fault fault : Fault.values()) {
      if (dice.isHit(faultProbability)) {
        faults.add(fault);
      }
    }
    long meanThinkMillis = dice.choose(8, 60, 200, 500);
    return new Scenario(
        dice.choose(1, 3),
        dice.nextInt(2, 5),
        dice.nextInt(1, 3),
        dice.choose(2, 6, 40),
        Dice.toNanos(meanThinkMillis),
        Dice.toNanos(Math.min(14_000, 100 * meanThinkMillis)),
        Dice.toNanos(Math.min(dice.choose(300, 1200), 15 * meanThinkMillis)),
        List.copyOf(faults),
        Duration.ofMillis(dice.choose(900, 3000)),
        dice.isHit(0.4),
        dice.choose(2, 8, 1000),
        dice.choose(50_000, 500_000, 3_000_000),
        dice.choose(0.001, 0.01, 0.05),
        dice.choose(0.0, 0.1, 0.5),
        dice.choose(0.0, 0.3, 1.0),
        dice.isHit(0.3));
  }

  ServerSettings createServerSettings(Dice dice) {
    ServerSettings defaults = ServerSettings.DEFAULTS;
    Duration exactRetention = chooseRetention(dice, defaults.exactChangeRetention());
    return new ServerSettings(
        chooseRetention(dice, defaults.historyRetention()),
        chooseRetention(dice, defaults.maxSnapshotAge()),
        chooseRetention(dice, defaults.pinGrace()),
        exactRetention,
        exactRetention.plus(chooseRetention(dice, defaults.summaryRetention())),
        chooseRetention(dice, defaults.commitIdLifetime()),
        Duration.ofMillis(dice.choose(100, 2000)),
        Duration.ofMillis(dice.choose(50, 500)),
        defaults.maxFanOutDelay(),
        Duration.ofMillis(dice.choose(200, 1000, 5000)),
        defaults.minFreeBytes(),
        dice.choose(40, 200, 4096),
        dice.choose(150, 100_000));
  }

  SessionOptions createSessionOptions(String name, List<String> servers, Dice dice) {
    return new SessionOptions(
        name,
        dice.isHit(0.3) ? List.of(dice.choose(servers)) : servers,
        dice.isHit(0.5),
        lease,
        Duration.ofMillis(dice.choose(1000, 10_000)),
        Duration.ofMillis(dice.choose(1500, 30_000)),
        Duration.ofMillis(dice.choose(300, 2000)),
        Duration.ofMillis(dice.choose(700, 5000)),
        Duration.ofMillis(dice.choose(0, 300, 2000)));
  }

  private Duration chooseRetention(Dice dice, Duration normal) {
    return retentionShort ? Duration.ofMillis(dice.choose(1, 1000, 4000)) : normal;
  }
}
