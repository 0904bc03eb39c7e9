package dev.tidemark.testkit.simulation;

import dev.tidemark.client.core.ClientCore;
import java.util.concurrent.CompletableFuture;

/** One application thread of a simulated client, which runs one action after another. */
abstract class Workload {
  final Simulator simulator;
  final SeededRandom random;
  final ClientCore core;
  final CheckedClient client;
  final SimulatedThread thread;
  boolean stopped;

  /** Whether it has made the progress that is required after healing. */
  boolean finished;

  Workload(Simulator simulator, SimulatedClient.Incarnation incarnation) {
    this.simulator = simulator;
    random = simulator.random;
    core = incarnation.core();
    client = new CheckedClient(simulator, incarnation);
    thread = incarnation.process().createThread();
  }

  final void start() {
    if (stopped || finished) {
      return;
    }
    var _ =
        sleep(chooseThinkNanos())
            .thenCompose(_ -> runNextAction())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null && !stopped) {
                    checkFailure(CheckedClient.unwrapFailure(failure));
                  }
                  start();
                },
                thread);
  }

  final void stop() {
    stopped = true;
    finished = false;
  }

  final boolean isFinished() {
    return finished;
  }

  /** Called at the instant of each invalidation. */
  void probeCache() {}

  long chooseThinkNanos() {
    return random.nextLong(3 * simulator.scenario.meanThinkNanos());
  }

  abstract CompletableFuture<?> runNextAction();

  /** Accepts only the failures that this run's faults and settings can explain. */
  abstract void checkFailure(Throwable failure);

  /** Continues on this thread after {@code nanos}. */
  final CompletableFuture<?> sleep(long nanos) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    thread.schedule(nanos, () -> elapsed.complete(true));
    return elapsed;
  }
}
