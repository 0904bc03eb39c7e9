package dev.tidemark.testkit.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** One incarnation of a server or client, with its own monotonic clock. */
final class SimulatedProcess {
  /** The name of the host, which later incarnations share. */
  final String name;

  private final Simulator simulator;
  private final long clockOrigin;
  private final double clockRate;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private long pauseEndNanos;
  private boolean alive = true;

  SimulatedProcess(Simulator simulator, String name) {
    this.simulator = simulator;
    this.name = name;
    // Monotonic clocks have an arbitrary origin, and may overflow.
    clockOrigin =
        simulator.random.isHit(0.2)
            ? Long.MAX_VALUE - simulator.random.nextDurationNanos(1, 10_000)
            : simulator.random.nextLong();
    clockRate = simulator.random.nextDouble(0.995, 1.005);
  }

  SimulatedThread createThread() {
    threads.add(new SimulatedThread(simulator, this));
    return threads.getLast();
  }

  /** Returns an executor that does not keep the order of its tasks. */
  Executor createThreadPool(int threadCount) {
    List<SimulatedThread> pool = Stream.generate(this::createThread).limit(threadCount).toList();
    return task -> simulator.random.choose(pool).execute(task);
  }

  SimulatedThread chooseThread() {
    return simulator.random.choose(threads);
  }

  long getNanos() {
    return clockOrigin + (long) (simulator.getNanos() * clockRate);
  }

  /** Returns the simulator's duration in which this clock advances by at least {@code nanos}. */
  long toSimulatorNanos(long nanos) {
    return (long) (nanos / clockRate) + 2;
  }

  void pause(long durationNanos) {
    pauseEndNanos = Math.max(pauseEndNanos, simulator.getNanos() + durationNanos);
  }

  long getPauseEndNanos() {
    return pauseEndNanos;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isIdle() {
    return isRunning() && threads.stream().allMatch(SimulatedThread::isIdle);
  }

  boolean isRunning() {
    return alive && simulator.getNanos() >= pauseEndNanos;
  }

  /** No further task starts. One that is preempted now ends, but its effects go nowhere. */
  void kill() {
    alive = false;
  }
}
