package dev.tidemark.server;

import dev.tidemark.server.commit.CommitContext;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.context.SpaceLimits;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.EntryCodec;
import dev.tidemark.server.state.StateMachine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a follower from applying commits into the space that reclamation needs, and lets it reclaim
 * meanwhile. Commits are admitted by the space of a majority, so any other member can get more than
 * it can store. The tick that raises the horizon then lies behind those commits in the log, so a
 * paused member takes the horizon from the primary instead (journal/full-disk-recovery.md).
 */
final class ApplyGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplyGate.class);

  private final CommitContext context;
  private final ServerEnvironment environment;
  private final StateMachine stateMachine;
  private final Maintenance maintenance;

  /** Cached, because the computation visits every segment. */
  private volatile SpaceLimits limits;

  private volatile boolean paused;

  /** The store's lowest size since the free space fell below the limit. Apply's thread owns it. */
  private long lowestStoreBytes = Long.MAX_VALUE;

  ApplyGate(CommitContext context, StateMachine stateMachine, Maintenance maintenance) {
    this.context = context;
    this.environment = context.environment();
    this.stateMachine = stateMachine;
    this.maintenance = maintenance;
    limits = context.getSpaceLimits();
  }

  /** A leader never pauses: the ticks that free the space of all members need its apply. */
  boolean canApply(byte[] entry, boolean isLeader) {
    long freeBytes = environment.diskSpace().get().freeBytes();
    if (freeBytes >= limits.getApplyLimitBytes() || isLeader) {
      lowestStoreBytes = Long.MAX_VALUE;
      paused = false;
      return true;
    }
    long storeBytes = environment.store().getSizeBytes();
    lowestStoreBytes = Math.min(lowestStoreBytes, storeBytes);
    boolean pauses =
        storeBytes + entry.length - lowestStoreBytes > limits.getApplyAllowanceBytes()
            && hasWrites(entry);
    if (pauses && !paused) {
      LOGGER.warn(
          "The disk has only {} bytes free, so this server applies no commit until it has {}."
              + " Free or add space, or run 'tidemark history trim'",
          freeBytes,
          limits.getApplyLimitBytes());
      maintenance.requestCheckpoint();
    }
    paused = pauses;
    return !pauses;
  }

  /** Takes the horizon that the primary has applied. Call it on the commit scheduler. */
  void onPrimaryHorizon(long horizonTid) {
    limits = context.getSpaceLimits();
    long freeBytes = environment.diskSpace().get().freeBytes();
    boolean isDiskFull = freeBytes == 0;
    boolean awaitsCopy =
        environment.log().needsStoreCopy()
            && limits.isSpaceLow(freeBytes, environment.store().getHistoryBytes());
    if ((paused || isDiskFull || awaitsCopy) && stateMachine.raiseHorizon(horizonTid)) {
      maintenance.requestCheckpoint();
    }
    if (isDiskFull) {
      maintenance.releaseHistoryWithoutCheckpoint();
    }
  }

  private static boolean hasWrites(byte[] entry) {
    return EntryCodec.decode(entry).commands().stream()
        .anyMatch(
            command ->
                command instanceof Command.Commit
                    || command instanceof Command.Stage
                    || command instanceof Command.CommitStaged);
  }
}
