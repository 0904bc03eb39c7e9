package dev.tidemark.client.session;

import dev.tidemark.protocol.Limits;
import java.nio.charset.StandardCharsets;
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
    Duration rebalanceInterval) {
  public SessionOptions {
    int nameBytes = name.getBytes(StandardCharsets.UTF_8).length;
    if (nameBytes > Limits.MAX_STRING_BYTES) {
      throw new IllegalArgumentException(
          "name has %s bytes; the limit is %s".formatted(nameBytes, Limits.MAX_STRING_BYTES));
    }
  }
}
