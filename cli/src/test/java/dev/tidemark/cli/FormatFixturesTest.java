package dev.tidemark.cli;

import static dev.tidemark.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.protocol.transport.FreePorts;
import dev.tidemark.server.config.Settings;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directory, cache and backup that each release wrote. A released fixture is never
 * rewritten; {@code -Dtidemark.writeFixture=VERSION} adds the one for a new release.
 */
class FormatFixturesTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
  private static final int OBJECT_COUNT = 20;
  private static final long DELETED_OID = 7;

  @TempDir Path root;

  @BeforeAll
  static void writeFixtureIfAsked(@TempDir Path directory) throws IOException {
    String version = System.getProperty("tidemark.writeFixture");
    if (version != null) {
      createContents(directory);
      packDirectory(
          directory, Files.createDirectories(FIXTURE_DIRECTORY).resolve(version + ".zip"));
    }
  }

  static Stream<Path> listFixtures() throws IOException {
    return FileTrees.listFiles(FIXTURE_DIRECTORY).stream();
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void theDataDirectoryServesAndTheCacheHits(Path fixture) throws IOException {
    unpackArchive(fixture);
    String address = FreePorts.findAddress();
    try (LocalCluster cluster =
        LocalCluster.builder(root.resolve("cluster"))
            .setting(Settings.LISTEN.name(), address)
            .setting(Settings.PEER_LISTEN.name(), FreePorts.findAddress())
            .create()) {
      cluster.start();
      try (TidemarkClient client = connectClient(address, root.resolve("cache"))) {
        assertContents(client);
        assertThat(client.getStatistics().missCount()).isZero();
      }
      try (TidemarkClient client = connectClient(address, root.resolve("empty-cache"))) {
        assertContents(client);
        assertThat(client.getStatistics().missCount()).isPositive();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void theBackupRestores(Path fixture) throws IOException {
    unpackArchive(fixture);
    runSuccessfully(
        "restore", "--input", root.resolve("backup"), "--directory", root.resolve("restored"));
    try (LocalCluster cluster =
            LocalCluster.builder(root.resolve("restored")).serverCount(1).create();
        TidemarkClient client =
            connectClient(cluster.start().getServers(), root.resolve("empty-cache"))) {
      assertContents(client);
    }
  }

  /**
   * The last commit follows the base of the backup and, as the server is killed, its checkpoint.
   */
  private static void createContents(Path directory) throws IOException {
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster")).serverCount(1).create();
        TidemarkClient client =
            connectClient(cluster.start().getServers(), directory.resolve("cache"))) {
      client.claimOids(OBJECT_COUNT);
      try (Transaction tx = client.begin()) {
        LongStream.rangeClosed(1, OBJECT_COUNT)
            .forEach(
                oid -> tx.create(oid, oid == 1 ? new byte[1] : createData(oid), new long[] {1}));
        tx.commit();
      }
      runSuccessfully(
          "backup", "--servers", cluster.getServers(), "--output", directory.resolve("backup"));
      try (Transaction tx = client.begin()) {
        tx.store(1, createData(1));
        tx.delete(DELETED_OID);
        tx.commit();
      }
      runSuccessfully(
          "backup", "--servers", cluster.getServers(), "--output", directory.resolve("backup"));
      assertContents(client);
    }
    Files.delete(directory.resolve("cluster/server-0/server.log"));
  }

  private static void assertContents(TidemarkClient client) {
    try (Transaction tx = client.begin()) {
      long[] oids = LongStream.rangeClosed(1, OBJECT_COUNT).toArray();
      assertThat(tx.loadVersions(oids))
          .hasSize(OBJECT_COUNT)
          .allSatisfy(
              version ->
                  assertThat(version.data())
                      .isEqualTo(version.oid() == DELETED_OID ? null : createData(version.oid())));
    }
  }

  private static byte[] createData(long oid) {
    return ("object " + oid + ";").repeat((int) (oid * oid)).getBytes(StandardCharsets.UTF_8);
  }

  private static TidemarkClient connectClient(String address, Path cacheDirectory) {
    return TidemarkClient.builder()
        .servers(address)
        .cacheDirectory(cacheDirectory)
        .cacheSizeBytes(1 << 20)
        .unavailableTimeout(Duration.ofMinutes(1))
        .connect();
  }

  private static void runSuccessfully(Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  private static void packDirectory(Path directory, Path archive) throws IOException {
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive))) {
      for (Path file : FileTrees.listFiles(directory)) {
        zip.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
        Files.copy(file, zip);
      }
    }
  }

  private void unpackArchive(Path archive) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : zip.stream().toList()) {
        Path file = root.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip.getInputStream(entry), file);
      }
    }
  }
}
