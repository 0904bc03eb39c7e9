package dev.tidemark.server.commit.validation;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.server.access.AccessPolicyCache;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * What the validation of votes reads, and where it runs.
 *
 * @param scheduler the commit scheduler
 * @param loadExecutor runs reads of the store
 * @param catchUpExecutor runs reads of the change log
 */
public record ValidationContext(
    NodeCachingStore store,
    ChangeLog changeLog,
    Supplier<ReplicatedState> state,
    AccessPolicyCache accessPolicies,
    Scheduler scheduler,
    Executor loadExecutor,
    Executor catchUpExecutor,
    LongAdder damagedRecordCount) {}
