package dev.tidemark.server.node;

import dev.tidemark.protocol.transport.Connector;
import dev.tidemark.protocol.transport.Scheduler;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.DiskSpace;
import dev.tidemark.server.config.ServerConfig;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a server process keeps for its whole life, across replacements of its {@link Replica}.
 *
 * @param connector opens connections to other servers, on {@code commitScheduler}
 * @param failureHandler stops the server
 */
public record NodeResources(
    ServerConfig config,
    DataDirectory directory,
    ReplicatedLog log,
    Connector connector,
    Scheduler commitScheduler,
    Supplier<DiskSpace> diskSpace,
    AdminCommands adminCommands,
    Consumer<Throwable> failureHandler) {}
