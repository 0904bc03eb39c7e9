package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program deletes, moves or replaces the files of a running server. */
@StartsProcesses
class LostFilesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String CHECKPOINT_INTERVAL = "storage.checkpoint_interval";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"", "log", "state/objects", "state/changes", "state/node-mirror"})
  void stopsWhenPathIsMovedAway(String name) throws IOException {
    EmbeddedServer server = startServer();
    try {
      Path path = getDataDirectory().resolve(name);

      Files.move(path, directory.resolve("moved"));

      checkFailure(server, path.toString(), "was deleted or renamed");
    } finally {
      closeFailedServer(server);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/segment-", ".segment", ".index", ".changes"})
  void stopsWhenFilesAreReplacedByCopies(String namePart) throws IOException {
    EmbeddedServer server = startServer();
    try {
      for (Path file : FileTrees.listFiles(getDataDirectory())) {
        if (file.toString().contains(namePart)) {
          Path copy = Files.copy(file, directory.resolve("copy"));
          Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
        }
      }

      checkFailure(server, namePart, "was replaced");
    } finally {
      closeFailedServer(server);
    }
  }

  @Test
  void writesDeletedMetadataFilesAgainAndRestartsFromThem() throws IOException {
    try (EmbeddedServer server = startServer()) {
      long oid = createObject(server.getAddress());
      List<Path> files =
          Stream.of(
                  "identity.toml",
                  "state/checkpoint",
                  "state/objects/manifest",
                  "state/node-mirror/manifest",
                  "state/changes/state")
              .map(getDataDirectory()::resolve)
              .toList();

      for (Path file : files) {
        Files.delete(file);
      }

      TestCluster.waitUntil("the files exist", () -> files.stream().allMatch(Files::exists));
      server.restart();
      checkObject(server.getAddress(), oid);
    }
  }

  @Test
  void standaloneServerWritesDeletedOpenSegmentAgainBeforeItStops() {
    EmbeddedServer server = startServer();
    long oid;
    try {
      oid = createObject(server.getAddress());
      server.getServer().getCore().takeCheckpoint();
      assertThat(deleteSegments(getDataDirectory().resolve("state/objects"))).isTrue();

      checkFailure(server, ".segment", "was deleted or renamed");
    } finally {
      closeFailedServer(server);
    }

    try (EmbeddedServer restarted = startServer()) {
      checkObject(restarted.getAddress(), oid);
    }
  }

  @Test
  void standaloneServerWritesDeletedUnreadSegmentAgainBeforeItStops() {
    EmbeddedServer server = startServer();
    long oid = createObject(server.getAddress());
    server.restart();
    try {
      assertThat(deleteSegments(getDataDirectory().resolve("state/objects"))).isTrue();

      assertThat(server.getServer().getFailure()).succeedsWithin(TIMEOUT);
    } finally {
      closeFailedServer(server);
    }

    try (EmbeddedServer restarted = startServer()) {
      checkObject(restarted.getAddress(), oid);
    }
  }

  @Test
  void standaloneServerStopsWhenNodeMirrorSegmentIsDeleted() {
    EmbeddedServer server = startServer();
    long oid = createObject(server.getAddress());
    try (TidemarkClient client = CheckedLoad.connect(server.getAddress())) {
      var _ = client.run((Transaction transaction) -> transaction.createMap(256));
    }
    server.restart();
    try {
      assertThat(deleteSegments(getDataDirectory().resolve("state/node-mirror"))).isTrue();

      checkFailure(server, "node-mirror", ".segment", "was deleted or renamed");
    } finally {
      closeFailedServer(server);
    }

    try (EmbeddedServer restarted = startServer()) {
      checkObject(restarted.getAddress(), oid);
    }
  }

  /** With further commits, the log needs a new file and fails before the periodic check. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standaloneServerSavesItsCommitsInCheckpointWhenItsLogIsDeleted(boolean commitsContinue)
      throws IOException {
    try (LocalCluster cluster =
        TestCluster.configure(directory)
            .setting(CHECKPOINT_INTERVAL, "1h")
            .serverCount(1)
            .create()
            .start()) {
      long oid = createObject(cluster.getServers());

      try (TidemarkClient client =
          TidemarkClient.builder()
              .servers(cluster.getServers())
              .inMemoryCache()
              .commitTimeout(Duration.ofSeconds(1))
              .connect()) {
        byte[] data = new byte[8 << 20];
        new SplittableRandom(1).nextBytes(data);
        FileTrees.deleteTree(cluster.getDataDirectory(0).resolve("log"));
        if (commitsContinue) {
          assertThatThrownBy(
                  () -> {
                    while (true) {
                      try (Transaction transaction = client.begin()) {
                        transaction.create(data);
                        transaction.commit();
                      }
                    }
                  })
              .isInstanceOf(TidemarkException.class);
        }
      }

      waitForStop(cluster, 0);
      String config = "--config=" + cluster.getDirectory().getConfigFile(0);
      TestCluster.runMember(ExitCode.SUCCESS, "recover", config, "--accept-data-loss");
      cluster.start();
      checkObject(cluster.getServers(), oid);
    }
  }

  @Test
  void memberReplacesItsStateAfterItsSegmentsWereDeleted() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      long oid = createObject(cluster.getServers());
      Path objects = cluster.getDataDirectory(1).resolve("state/objects");
      TestCluster.waitUntil("a segment is deleted", () -> deleteSegments(objects));

      waitForStop(cluster, 1);
      TestCluster.restartServer(cluster, 1);

      assertThat(TestCluster.readLog(cluster, 1)).contains("Moved the damaged state");
      checkObject(cluster.getClientAddress(1), oid);
    }
  }

  /** Returns an idle server whose checkpoint has written every kind of file. */
  private EmbeddedServer startServer() {
    EmbeddedServer server =
        EmbeddedServer.start(directory.resolve("cluster"), Map.of(CHECKPOINT_INTERVAL, "1h"));
    createObject(server.getAddress());
    server.getServer().getCore().takeCheckpoint();
    return server;
  }

  private Path getDataDirectory() {
    return new ClusterDirectory(directory.resolve("cluster")).getServerDirectory(0).resolve("data");
  }

  private static void checkFailure(EmbeddedServer server, String... messageParts) {
    assertThat(server.getServer().getFailure().thenApply(Throwable::getMessage))
        .succeedsWithin(TIMEOUT)
        .asString()
        .contains(messageParts);
  }

  private static void closeFailedServer(EmbeddedServer server) {
    assertThatThrownBy(server::close).hasMessage("The embedded server failed");
  }

  private static boolean deleteSegments(Path objects) {
    var segments = objects.toFile().listFiles((_, name) -> name.endsWith(".segment"));
    return segments.length > 0 && segments[0].delete();
  }

  private static void waitForStop(LocalCluster cluster, int index) {
    TestCluster.waitUntil("the server stops", () -> cluster.getProcess(index).isEmpty());
  }

  private static long createObject(String servers) {
    try (TidemarkClient client = CheckedLoad.connect(servers)) {
      return client.run((Transaction transaction) -> transaction.create(new byte[] {42}));
    }
  }

  private static void checkObject(String servers, long oid) {
    try (TidemarkClient client = CheckedLoad.connect(servers);
        Transaction transaction = client.beginLatest()) {
      assertThat(transaction.load(oid)).containsExactly(42);
    }
  }
}
