package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static dev.tidemark.testkit.client.Texts.readText;
import static dev.tidemark.testkit.client.Texts.storeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.MachineFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cache meets a server whose history is not the one that filled it. */
class HistoryIdentityTest {
  private static final long CACHE_BYTES = 4 << 20;

  enum ServerTid {
    BELOW(-1),
    AT(0),
    ABOVE(1);

    final int sign;

    ServerTid(int sign) {
      this.sign = sign;
    }
  }

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void restartedClientRefusesAnOldCopyOfTheData(ServerTid serverTid) throws IOException {
    long oid = createAndCopyDatabase();
    String originalAddress = FreePorts.findAddress();
    String copyAddress = FreePorts.findAddress();
    long cacheTid;
    try (EmbeddedServer original = startServer("original", originalAddress);
        TidemarkClient client = connect(originalAddress, "cache")) {
      cacheTid = storeText(client, oid, "only in the original");
    }
    try (EmbeddedServer copy = startRolledBackServer(copyAddress)) {
      try (TidemarkClient other = connect(copyAddress, "other")) {
        createText(other, "only in the copy");
        if (serverTid != ServerTid.ABOVE) {
          cacheTid = other.getLastTid() - serverTid.sign * TimeUnit.HOURS.toMicros(1);
          moveCheckpoint("cache", cacheTid);
        }
      }

      assertThatThrownBy(() -> connect(copyAddress, "cache").close())
          .isInstanceOf(HistoryDivergedException.class)
          .hasMessageContaining("empty cache directory");
      try (TidemarkClient client = connect(copyAddress, "empty")) {
        assertThat(Long.signum(client.getLastTid() - cacheTid)).isEqualTo(serverTid.sign);
        assertThat(readText(client, oid)).isEqualTo("in both");
      }
    }
  }

  @Test
  void runningClientFailsWhenItsServerReturnsWithAnOldCopy() throws IOException {
    long oid = createAndCopyDatabase();
    String address = FreePorts.findAddress();
    EmbeddedServer original = startServer("original", address);
    try (TidemarkClient client = connect(address, "cache")) {
      try (original) {
        storeText(client, oid, "saved, and then lost");
      }
      await().until(() -> !client.getStatistics().serving());
      try (EmbeddedServer copy = startRolledBackServer(address)) {
        assertThatThrownBy(() -> readText(client, oid))
            .isInstanceOf(HistoryDivergedException.class);
      }
    }
  }

  @Test
  void anotherDatabaseAtTheSameAddressIsUnavailableUnlessTheClientNamesIt() {
    String address = FreePorts.findAddress();
    EmbeddedServer first = startServer("first", address);
    TidemarkClient running =
        createBuilder(address, "cache")
            .unavailableTimeout(Duration.ofSeconds(3))
            .retryTimeout(Duration.ofMillis(1))
            .connect();
    try (first) {
      storeText(running, TidemarkClient.ROOT_OID, "first database");
    }
    await().until(() -> !running.getStatistics().serving());

    try (EmbeddedServer second = startServer("second", address);
        TidemarkClient other = connect(address, "other")) {
      storeText(other, TidemarkClient.ROOT_OID, "second database");
      try (running) {
        assertThatThrownBy(() -> readText(running, TidemarkClient.ROOT_OID))
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining(other.getClusterIdentity().formatName());
      }
      String namedAddress = other.getClusterIdentity().databaseId() + "@" + address;
      try (TidemarkClient starting = connect(namedAddress, "cache")) {
        assertThat(readText(starting, TidemarkClient.ROOT_OID)).isEqualTo("second database");
      }
    }
  }

  @Test
  void cacheCopiedFromAnotherHostIsCaughtUpAndUsed() throws IOException {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      long changed;
      long unchanged;
      try (TidemarkClient client = connect(server.getAddress(), "cache")) {
        changed = createText(client, "old");
        unchanged = createText(client, "same");
      }
      copyTree("cache", "copied");
      try (TidemarkClient client = connect(server.getAddress(), "cache")) {
        storeText(client, changed, "new");
      }

      try (TidemarkClient client = connect(server.getAddress(), "copied")) {
        assertThat(readText(client, changed)).isEqualTo("new");
        assertThat(readText(client, unchanged)).isEqualTo("same");
        assertThat(client.getStatistics().hitCount()).isEqualTo(1);
      }
    }
  }

  private long createAndCopyDatabase() throws IOException {
    String address = FreePorts.findAddress();
    long oid;
    try (EmbeddedServer server = startServer("original", address);
        TidemarkClient client = connect(address, "creator")) {
      oid = createText(client, "in both");
    }
    copyTree("original", "copy");
    return oid;
  }

  /** Only a rollback of the block device, together with a reboot, lets the old data start. */
  private EmbeddedServer startRolledBackServer(String address) throws IOException {
    Path original = directory.resolve("original");
    MachineFaults.rollBackInPlace(directory.resolve("copy"), original);
    MachineFaults.deleteMarker(
        ServerConfig.read(new ClusterDirectory(original).getConfigFile(0), Map.of()));
    return startServer("original", address);
  }

  private EmbeddedServer startServer(String name, String address) {
    return EmbeddedServer.start(
        directory.resolve(name),
        Map.of("network.listen", address, "network.peer_listen", FreePorts.findAddress()));
  }

  private TidemarkClient connect(String address, String cacheName) {
    return createBuilder(address, cacheName).connect();
  }

  private TidemarkClientBuilder createBuilder(String address, String cacheName) {
    return TidemarkClient.builder()
        .servers(address)
        .cacheDirectory(directory.resolve(cacheName))
        .cacheSizeBytes(CACHE_BYTES);
  }

  /** TIDs are times, so two histories share one only if the test arranges it. */
  private void moveCheckpoint(String cacheName, long tid) {
    try (ObjectCache cache =
        ObjectCaches.openInDirectory(
            directory.resolve(cacheName), CacheLimits.ofCapacity(CACHE_BYTES))) {
      HistoryPosition position = cache.getRecoveredPosition();
      assertThat(
              cache
                  .checkpoint(new HistoryPosition(position.databaseId(), position.epochId(), tid))
                  .join())
          .isTrue();
    }
  }

  private void copyTree(String sourceName, String targetName) throws IOException {
    Path source = directory.resolve(sourceName);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(targetName).resolve(source.relativize(path)));
      }
    }
  }
}
