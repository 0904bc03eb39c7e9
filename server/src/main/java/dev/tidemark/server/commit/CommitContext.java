package dev.tidemark.server.commit;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.server.ServerCounters;
import dev.tidemark.server.ServerEnvironment;
import dev.tidemark.server.ServerSettings;
import dev.tidemark.server.state.RecentOverwrites;
import dev.tidemark.server.state.ReplicatedState;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** What outlives a term and is shared by the coordinators of all terms. */
public record CommitContext(
    ServerSettings settings,
    ServerEnvironment environment,
    Scheduler scheduler,
    Executor catchUpExecutor,
    Supplier<ReplicatedState> state,
    RecentOverwrites overwrites,
    ClusterClock clock,
    ServerCounters counters,
    ConflictStatistics conflicts) {

  /** Returns the free disk space above the minimum that the settings require. */
  public long getAvailableBytes() {
    return Math.max(0, environment.diskSpace().get().freeBytes() - settings.minFreeBytes());
  }
}
