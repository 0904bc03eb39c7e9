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
      @Nullable AssertionError violation,
      long eventCount,
      Map<Coverage, Long> coverage) {
    /** Describes the violation and the command that replays it. */
    public String describeViolation() {
      return "%s%nReplay: bin/tidemark simulate --seed %d --trace"
          .formatted(Objects.requireNonNull(violation).getMessage(), seed);
    }
  }

  private Simulation() {}

  /**
   * Runs {@code seed} on the calling thread, and passes each line of its trace to {@code trace}.
   */
  public static Result run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed, trace);
    world.trace(world.scenario::toString);
    SimulatedCluster cluster = new SimulatedCluster(world);
    List<SimulatedClient> clients =
        IntStream.range(0, world.scenario.clientCount())
            .mapToObj(index -> new SimulatedClient(world, cluster, "client" + index))
            .toList();
    cluster.servers.forEach(SimulatedServer::start);
    clients.forEach(SimulatedClient::start);
    new FaultScheduler(world, cluster, clients).scheduleNextFault();
    world.runUntil(world.scenario.faultPhaseNanos(), () -> false);

    world.trace(() -> "no more faults");
    world.heal();
    awaitProgress(
        world,
        () -> clients.stream().allMatch(SimulatedClient::isFinished) && cluster.isReplicated(),
        () ->
            clients.stream()
                    .filter(client -> !client.isFinished())
                    .map(client -> client.name)
                    .toList()
                + " are unfinished; all commits are replicated: "
                + cluster.isReplicated());
    if (world.getViolation() == null) {
      cluster.checkStores();
    }
    clients.forEach(client -> client.crash(false));

    Map<Coverage, Long> coverage = new EnumMap<>(Coverage.class);
    for (Coverage situation : Coverage.values()) {
      coverage.put(situation, world.getCount(situation));
    }
    return new Result(seed, world.getViolation(), world.getEventCount(), coverage);
  }

  private static void awaitProgress(World world, BooleanSupplier done, Supplier<String> state) {
    long deadlineNanos = world.getNanos() + HEALING_TIMEOUT_NANOS;
    while (!done.getAsBoolean() && world.getViolation() == null) {
      world.runUntil(Dice.toNanos(20), () -> false);
      world.check(
          world.getNanos() < deadlineNanos, () -> "No progress after healing: " + state.get());
    }
  }
}
