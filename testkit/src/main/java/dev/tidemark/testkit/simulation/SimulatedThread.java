package dev.tidemark.testkit.simulation;

import dev.tidemark.base.concurrent.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** Runs tasks in submission order, each after a random delay, while its process is running. */
final class SimulatedThread implements Scheduler {
  private static final long TYPICAL_WAKEUP_NANOS = 20_000;

  final SimulatedProcess process;

  private final Simulator simulator;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Runnable wakeup = this::runNextTask;

  /** Whether a task is running or a wakeup is scheduled. */
  private boolean active;

  private long stallEndNanos;

  SimulatedThread(Simulator simulator, SimulatedProcess process) {
    this.simulator = simulator;
    this.process = process;
  }

  @Override
  public long getNanos() {
    return process.getNanos();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!active) {
      active = true;
      simulator.schedule(simulator.nextDelayNanos(TYPICAL_WAKEUP_NANOS), wakeup);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    simulator.schedule(process.toSimulatorNanos(delayNanos), () -> executePromptly(task));
  }

  /** Like {@link #execute}, for an event that has already waited. */
  void executePromptly(Runnable task) {
    tasks.add(task);
    if (!active) {
      active = true;
      runNextTask();
    }
  }

  boolean isIdle() {
    return !active;
  }

  void stall(long durationNanos) {
    stallEndNanos = Math.max(stallEndNanos, simulator.getNanos() + durationNanos);
  }

  private void runNextTask() {
    if (!process.isAlive()) {
      return;
    }
    long waitNanos = Math.max(stallEndNanos, process.getPauseEndNanos()) - simulator.getNanos();
    if (waitNanos > 0) {
      simulator.schedule(waitNanos + simulator.random.nextLong(TYPICAL_WAKEUP_NANOS), wakeup);
      return;
    }
    simulator.runTask(tasks.remove());
    active = !tasks.isEmpty();
    if (active) {
      simulator.schedule(simulator.random.nextLong(TYPICAL_WAKEUP_NANOS), wakeup);
    }
  }
}
