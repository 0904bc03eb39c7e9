package dev.tidemark.server;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.server.state.Timeline;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Takes checkpoints and compacts the change log, each on the maintenance executor. */
final class Maintenance {
  /** A write takes as long to replay as about this many bytes of an entry. */
  private static final int WRITE_OVERHEAD_BYTES = 100;

  private final ServerSettings settings;
  private final ServerEnvironment environment;
  private final StateMachine stateMachine;
  private final LongSupplier neededTid;
  private final Executor executor;

  /** The log that was applied since the last checkpoint began. */
  private final AtomicLong replayBytes = new AtomicLong();

  private final AtomicBoolean checkpointRequested = new AtomicBoolean();
  private volatile ReplicatedState checkpoint;

  /** {@code neededTid} is the TID after which connected clients need exact invalidations. */
  Maintenance(
      ServerSettings settings,
      ServerEnvironment environment,
      StateMachine stateMachine,
      LongSupplier neededTid,
      Executor executor) {
    this.settings = settings;
    this.environment = environment;
    this.stateMachine = stateMachine;
    this.neededTid = neededTid;
    this.executor = executor;
    this.checkpoint = stateMachine.getCheckpointableState();
  }

  void start(Scheduler scheduler) {
    repeat(scheduler, this::takeCheckpoint);
    repeat(scheduler, this::compactChangeLog);
  }

  private void repeat(Scheduler scheduler, Runnable task) {
    scheduler.schedule(
        settings.checkpointInterval().toNanos(),
        () ->
            executor.execute(
                () -> {
                  task.run();
                  repeat(scheduler, task);
                }));
  }

  /** Starts a checkpoint when this entry makes the log to replay reach {@code checkpointBytes}. */
  void onEntryApplied(int entryBytes, int writeCount) {
    long addedBytes = entryBytes + (long) writeCount * WRITE_OVERHEAD_BYTES;
    long remainingBytes = settings.checkpointBytes() - replayBytes.getAndAdd(addedBytes);
    if (remainingBytes > 0 && remainingBytes <= addedBytes) {
      executor.execute(this::takeCheckpoint);
    }
  }

  /** Starts a checkpoint, unless an earlier request has not begun yet. */
  void requestCheckpoint() {
    if (checkpointRequested.compareAndSet(false, true)) {
      executor.execute(this::takeCheckpoint);
    }
  }

  /**
   * Frees the history that no replay reads, for a disk that has no space for a checkpoint. After a
   * crash before the next one, those versions read as damaged until the horizon is applied again,
   * which precedes any service to clients.
   */
  void releaseHistoryWithoutCheckpoint() {
    environment
        .store()
        .setHorizon(Math.min(stateMachine.getState().getHorizonTid(), checkpoint.getLastTid()));
  }

  /** The state is read first, so the syncs cover everything up to its position. */
  synchronized ReplicatedState takeCheckpoint() {
    checkpointRequested.set(false);
    replayBytes.set(0);
    ReplicatedState state = stateMachine.getCheckpointableState();
    if (!state.getPosition().equals(checkpoint.getPosition())
        || state.getHorizonTid() > checkpoint.getHorizonTid()) {
      environment.changeLog().sync();
      environment.store().sync();
      environment.checkpointWriter().accept(state);
      checkpoint = state;
      // Only now is no replay left that reads the versions below this horizon.
      environment.store().setHorizon(state.getHorizonTid());
      environment.log().onCheckpoint(state.getPosition());
    } else {
      // A store copy that has ended since may have held the store's horizon.
      environment.store().setHorizon(checkpoint.getHorizonTid());
    }
    return state;
  }

  /** No later checkpoint raises the store's horizon until {@code export} returns. */
  synchronized ReplicatedState exportCheckpoint(Runnable export) {
    ReplicatedState state = takeCheckpoint();
    export.run();
    return state;
  }

  private void compactChangeLog() {
    Timeline timeline = checkpoint.getTimeline();
    long exactTid =
        Math.min(timeline.getTidBefore(settings.exactChangeRetention()), neededTid.getAsLong());
    // Votes and undo read the commit records of every snapshot above the horizon.
    exactTid = Math.min(exactTid, checkpoint.getHorizonTid());
    long summaryTid = Math.min(timeline.getTidBefore(settings.summaryRetention()), exactTid);
    environment.changeLog().compact(exactTid, summaryTid);
  }
}
