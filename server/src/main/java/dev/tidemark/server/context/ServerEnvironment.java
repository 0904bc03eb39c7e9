package dev.tidemark.server.context;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.RetiredServer;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.transport.Connector;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything outside a {@link ServerCore}: real in a server process, simulated in tests.
 *
 * @param retiredServers the servers that forced recoveries have replaced with this cluster
 * @param checkpointWriter durably and atomically replaces the stored checkpoint
 * @param cpuLoad the recent busy fraction of the CPUs, or a negative value if unknown; may block
 * @param spoolDirectory is on the disk that {@code diskSpace} describes
 * @param commitScheduler runs the coordinator and forwarding; it belongs to {@code connector}
 * @param loadExecutor runs loads that wait for the disk
 * @param catchUpExecutor runs change log reads; its thread count is their share of the server
 * @param maintenanceExecutor runs checkpoints and change log compaction; it needs two threads
 * @param clock the wall clock, an input to TIDs and commit times; no promise depends on it
 * @param random must differ between starts; used on {@code commitScheduler} and at construction
 * @param failureHandler stops the server
 */
public record ServerEnvironment(
    int memberId,
    List<RetiredServer> retiredServers,
    NodeCachingStore store,
    ChangeLog changeLog,
    ReplicatedLog log,
    Consumer<ReplicatedState> checkpointWriter,
    Supplier<DiskSpace> diskSpace,
    DoubleSupplier cpuLoad,
    Spool.Directory spoolDirectory,
    Connector connector,
    Scheduler commitScheduler,
    Executor loadExecutor,
    Executor catchUpExecutor,
    Executor maintenanceExecutor,
    InstantSource clock,
    RandomGenerator random,
    AdminHandler adminHandler,
    Consumer<Throwable> failureHandler) {}
