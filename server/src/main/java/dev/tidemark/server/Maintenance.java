package dev.tidemark.server;

import dev.tidemark.protocol.transport.Scheduler;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.server.state.Timeline;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Takes checkpoints and compacts the change log, each on the maintenance executor. */
final class Maintenance {
  private final ServerSettings settings;
  private final ServerEnvironment environment;
  private final StateMachine stateMachine;
  private final LongSupplier neededTid;
  private volatile ReplicatedState checkpoint;

  /** {@code neededTid} is the TID after which connected clients need exact invalidations. */
  Maintenance(
      ServerSettings settings,
      ServerEnvironment environment,
      StateMachine stateMachine,
      LongSupplier neededTid) {
    this.settings = settings;
    this.environment = environment;
    this.stateMachine = stateMachine;
    this.neededTid = neededTid;
    this.checkpoint = stateMachine.getCheckpointableState();
  }

  void start(Scheduler scheduler, Executor executor) {
    repeat(scheduler, executor, this::takeCheckpoint);
    repeat(scheduler, executor, this::compactChangeLog);
  }

  private void repeat(Scheduler scheduler, Executor executor, Runnable task) {
    scheduler.schedule(
        settings.checkpointInterval().toNanos(),
        () ->
            executor.execute(
                () -> {
                  task.run();
                  repeat(scheduler, executor, task);
                }));
  }

  /** The state is read first, so the syncs cover everything up to its position. */
  synchronized ReplicatedState takeCheckpoint() {
    ReplicatedState state = stateMachine.getCheckpointableState();
    if (!state.getPosition().equals(checkpoint.getPosition())) {
      environment.changeLog().sync();
      environment.store().sync();
      environment.checkpointWriter().accept(state);
      checkpoint = state;
      environment.log().onCheckpoint(state.getPosition());
    }
    return state;
  }

  private void compactChangeLog() {
    Timeline timeline = checkpoint.getTimeline();
    long exactTid =
        Math.min(timeline.getTidBefore(settings.exactChangeRetention()), neededTid.getAsLong());
    long summaryTid = Math.min(timeline.getTidBefore(settings.summaryRetention()), exactTid);
    environment.changeLog().compact(exactTid, summaryTid);
  }
}
