package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.protocol.transport.ConnectionHandler;
import dev.tidemark.server.DiskSpace;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.node.ClusterDirectory;
import dev.tidemark.server.node.TidemarkServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCopySpaceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record FixedFreeSpace(long freeBytes) implements TidemarkServer.Interceptor {
    @Override
    public ConnectionHandler accept(
        Connection connection, Function<Connection, ConnectionHandler> core) {
      return core.apply(connection);
    }

    @Override
    public DiskSpace adjustDiskSpace(DiskSpace actual) {
      return new DiskSpace(freeBytes, actual.totalBytes());
    }
  }

  @Test
  void nodeCopiesCountAsPartOfMinFreeSpace(@TempDir Path directory) throws IOException {
    Map<String, String> settings =
        Map.of("storage.min_free_space", "16MiB", "storage.checkpoint_interval", "1h");
    EmbeddedServer.start(directory, settings).close();
    ServerConfig config =
        ServerConfig.read(new ClusterDirectory(directory).getConfigFile(0), settings);

    try (TidemarkServer server = TidemarkServer.start(config, new FixedFreeSpace(14 << 20))) {
      await().atMost(TIMEOUT).until(server::isServing);
      try (TidemarkClient client =
          TidemarkClient.builder()
              .servers(config.getSelf().clientAddress())
              .inMemoryCache()
              .cacheSizeBytes(32 << 20)
              .connect()) {
        await("DISK_FULL without node copies").atMost(TIMEOUT).until(() -> !tryCommit(client));

        Path copiesDirectory =
            Files.createDirectories(config.getDataDirectory().resolve("state/node-copies"));
        Files.write(copiesDirectory.resolve("previous-interval"), new byte[2 << 20]);
        Files.write(copiesDirectory.resolve("current-interval"), new byte[2 << 20]);

        await("a commit with 4 MiB of node copies").atMost(TIMEOUT).until(() -> tryCommit(client));
      }
    }
  }

  private static boolean tryCommit(TidemarkClient client) {
    try (Transaction transaction = client.begin()) {
      var _ = transaction.create(new byte[10]);
      transaction.commit();
      return true;
    } catch (RefusedException refusal) {
      assertThat(refusal).hasMessageContaining("DISK_FULL");
      return false;
    }
  }
}
