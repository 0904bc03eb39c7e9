package dev.tidemark.client.session;

import java.time.Duration;
import java.util.List;

/**
 * The settings of a {@link ClientCore}; {@code TidemarkClientBuilder} documents them.
 *
 * @param discoverServers whether members that {@code servers} omits are used too
 */
public record SessionOptions(
    String name,
    String site,
    List<String> servers,
    boolean discoverServers,
    Duration lease,
    Duration unavailableTimeout,
    Duration commitTimeout,
    Duration checkpointInterval,
    Duration auditInterval,
    Duration rebalanceInterval) {}
