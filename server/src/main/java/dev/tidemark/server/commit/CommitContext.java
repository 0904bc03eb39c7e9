package dev.tidemark.server.commit;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.commit.budget.CommitLimits;
import dev.tidemark.server.commit.clock.ClusterClock;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.commit.spool.SpoolException;
import dev.tidemark.server.commit.validation.ConflictStatistics;
import dev.tidemark.server.commit.validation.ValidationContext;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.context.SpaceLimits;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.storage.StoreSpace;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** What outlives a term and is shared by the coordinators of all terms. */
public record CommitContext(
    ServerSettings settings,
    ServerEnvironment environment,
    Scheduler scheduler,
    Executor loadExecutor,
    Executor catchUpExecutor,
    Spool spool,
    LockStorage lockStorage,
    CommitLimits limits,
    Supplier<ReplicatedState> state,
    ValidationContext validation,
    ClusterClock clock,
    ServerCounters counters,
    ConflictStatistics conflicts) {

  /** Returns the free disk space above the required minimum and the spool's allocations. */
  public long getAvailableBytes() {
    long freeBytes = environment.diskSpace().get().freeBytes() - spool.getUnwrittenBytes();
    return Math.max(0, freeBytes - getSpaceLimits().getCommitLimitBytes());
  }

  public SpaceLimits getSpaceLimits() {
    return new SpaceLimits(settings.minFreeBytes(), environment.store().getSegmentBytes());
  }

  /**
   * Returns whether this server is low on space, and a higher horizon would free some. Space that
   * is freed without one counts as free: the log's, and the store's below the horizon. Otherwise
   * all history would go while a store copy, an export or a lagging member delays the deletions.
   */
  public boolean needsShorterHistory() {
    SpaceLimits spaceLimits = getSpaceLimits();
    long freeBytes = environment.diskSpace().get().freeBytes();
    long historyBytes = environment.store().getHistoryBytes();
    if (!spaceLimits.isSpaceLow(freeBytes, historyBytes)) {
      return false;
    }
    StoreSpace space = environment.store().measureSpace(state.get().getHorizonTid());
    long releasedBytes = space.releasedBytes() + environment.log().getReleasableBytes();
    return space.retainedBytes() > 0
        && spaceLimits.isSpaceLow(freeBytes + releasedBytes, historyBytes);
  }

  boolean hasApplied(long tid) {
    return tid <= state.get().getLastTid();
  }

  /** Counts a refusal by the spool. One member's full disk does not stop commits through others. */
  Refused createSpoolRefusal(SpoolException cause) {
    counters.overloadRefusals.increment();
    Refused refusal = cause.toRefusal();
    return refusal.code() == ErrorCode.DISK_FULL && environment.log().getMembers().size() > 1
        ? new Refused(ErrorCode.UNAVAILABLE, refusal.reason(), refusal.retryAfterMillis())
        : refusal;
  }
}
