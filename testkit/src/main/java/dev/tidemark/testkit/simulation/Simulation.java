package dev.tidemark.testkit.simulation;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed: a phase with faults, then healing, after which every client must make progress.
 */
public final class Simulation {
  private static final long HEALING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);

  /**
   * The result of one run.
   *
   * @param violation the first broken promise, or null
   */
  public record Result(
      long seed,
      boolean collectsGarbage,
      @Nullable AssertionError violation,
      long eventCount,
      Map<Coverage, Long> coverage) {
    /** Describes the violation and the command that replays it. */
    public String describeViolation() {
      return "%s%nReplay: bin/tidemark simulate --seed %s%s --trace"
          .formatted(
              Objects.requireNonNull(violation).getMessage(), seed, collectsGarbage ? " --gc" : "");
    }
  }

  private Simulation() {}

  public static RunKind getKind(long seed) {
    return Scenario.create(new SeededRandom(seed), new SeededRandom(~seed), false).kind();
  }

  /**
   * Runs {@code seed} on the calling thread, and passes each line of its trace to {@code trace}.
   */
  public static Result run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, new Simulator(seed, trace));
  }

  /** Like {@link #run(long, Consumer)}, with a {@link GraphWorkload} in each client. */
  public static Result runWithCollection(long seed, @Nullable Consumer<String> trace) {
    return run(seed, new Simulator(seed, /* collectsGarbage= */ true, trace));
  }

  static Result runWithPlantedRetiredSetLoss(long seed) {
    Simulator simulator = new Simulator(seed, /* collectsGarbage= */ true, null);
    simulator.retiredSetLossPlanted = true;
    return run(seed, simulator);
  }

  /** Runs {@code seed} with a {@link DeadlockingSink}. */
  static Result runWithPlantedDeadlock(long seed) {
    Simulator simulator = new Simulator(seed, null);
    simulator.deadlockPlanted = true;
    return run(seed, simulator);
  }

  /** Runs {@code seed} with {@link Simulator#pushTidIgnored}. */
  static Result runWithIgnoredPushTid(long seed) {
    Simulator simulator = new Simulator(seed, null);
    simulator.pushTidIgnored = true;
    return run(seed, simulator);
  }

  static Result runWithPlantedMergeDefect(long seed) {
    Simulator simulator = new Simulator(seed, null);
    simulator.mergeDefectPlanted = true;
    return run(seed, simulator);
  }

  static Result runWithPlantedUndoDefect(long seed) {
    Simulator simulator = new Simulator(seed, null);
    simulator.undoDefectPlanted = true;
    return run(seed, simulator);
  }

  private static Result run(long seed, Simulator simulator) {
    simulator.trace(simulator.scenario::toString);
    SimulatedCluster cluster = new SimulatedCluster(simulator);
    List<SimulatedClient> clients =
        IntStream.range(0, simulator.scenario.clientCount())
            .mapToObj(index -> new SimulatedClient(simulator, cluster, "client" + index))
            .toList();
    cluster.servers.forEach(SimulatedServer::start);
    clients.forEach(SimulatedClient::start);
    FlowMonitor flowMonitor = new FlowMonitor(simulator, cluster);
    flowMonitor.scheduleCheck();
    SimulatedOperator operator = new SimulatedOperator(simulator, cluster);
    operator.scheduleNextChange();
    if (simulator.scenario.kind() == RunKind.SICK_MINORITY) {
      new SickMinority(simulator, cluster, clients).start();
    } else {
      new FaultScheduler(simulator, cluster, operator, clients).scheduleNextFault();
    }
    simulator.runUntil(simulator.scenario.faultPhaseNanos(), () -> false);

    simulator.trace(() -> "no more faults");
    simulator.heal();
    awaitProgress(
        simulator,
        () ->
            clients.stream().allMatch(SimulatedClient::isFinished)
                && operator.isFinished()
                && cluster.isReplicated(),
        () ->
            clients.stream()
                    .filter(client -> !client.isFinished())
                    .map(client -> client.name)
                    .toList()
                + " are unfinished; all commits are replicated: "
                + cluster.isReplicated()
                + "; the membership change is complete: "
                + operator.isFinished());
    if (simulator.getViolation() == null) {
      cluster.checkStores();
    }
    clients.forEach(client -> client.crash(false));

    flowMonitor.checkMemoryIsReleased();

    simulator.closeResources();

    Map<Coverage, Long> coverage = new EnumMap<>(Coverage.class);
    for (Coverage situation : Coverage.values()) {
      coverage.put(situation, simulator.getCount(situation));
    }
    return new Result(
        seed,
        simulator.scenario.collectsGarbage(),
        simulator.getViolation(),
        simulator.getEventCount(),
        coverage);
  }

  private static void awaitProgress(
      Simulator simulator, BooleanSupplier done, Supplier<String> state) {
    long deadlineNanos = simulator.getNanos() + HEALING_TIMEOUT_NANOS;
    while (!done.getAsBoolean() && simulator.getViolation() == null) {
      simulator.runUntil(SeededRandom.toNanos(20), () -> false);
      simulator.check(
          simulator.getNanos() < deadlineNanos, () -> "No progress after healing: " + state.get());
    }
  }
}
