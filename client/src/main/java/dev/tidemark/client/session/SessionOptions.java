package dev.tidemark.client.session;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link ClientCore}; {@code TidemarkClientBuilder} documents them.
 *
 * @param databaseId the database that {@code servers} name, or null
 * @param discoverServers whether members that {@code servers} omits are used too
 */
public record SessionOptions(
    String name,
    String site,
    List<String> servers,
    @Nullable UUID databaseId,
    boolean discoverServers,
    Duration lease,
    Duration unavailableTimeout,
    Duration commitTimeout,
    Duration checkpointInterval,
    Duration auditInterval,
    Duration rebalanceInterval) {}
