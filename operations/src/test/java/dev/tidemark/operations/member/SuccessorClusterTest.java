package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.runMember;
import static dev.tidemark.server.command.ExitCode.IN_USE;
import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static dev.tidemark.server.command.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The offline commands that make a new cluster of one server's files. */
@StartsProcesses
class SuccessorClusterTest {
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir Path sourceDirectory;
  @TempDir Path targetDirectory;

  @Test
  void convertsStandaloneServerWithCommitsThatOnlyItsLogHolds() throws IOException {
    try (LocalCluster source = startSource(1)) {
      String address = source.getServers();
      long oid = createObject(address);
      assertThat(
              runMember(
                  USAGE,
                  "add",
                  FreePorts.findAddress(),
                  "--directory",
                  sourceDirectory,
                  "--servers",
                  address))
          .contains("tidemark member convert");
      assertThat(source.getServerIndexes()).containsExactly(0);
      runConvert(IN_USE, source, findAddresses(3));
      source.killServer(0);
      assertThat(runConvert(USAGE, source, findAddresses(1))).contains("3 to 5 servers");
      assertThat(
              runConvert(
                  USAGE,
                  source,
                  address.replace("127.0.0.1", "localhost") + "," + findAddresses(2)))
          .contains("address of the retired server");

      runConvert(SUCCESS, source, findAddresses(3));

      assertThatThrownBy(source::start).hasMessageContaining("is retired");
      try (LocalCluster target = checkTarget(source, oid)) {
        target.stop();
        assertThat(runConvert(USAGE, target, findAddresses(3))).contains("already belongs");
      }
    }
  }

  @Test
  void recoversReplicatedClusterAndLeavesSurvivorsFilesUnchanged() throws IOException {
    try (LocalCluster source = startSource(3)) {
      long oid = createObject(source.getClientAddress(1));
      source.getServerIndexes().forEach(source::killServer);
      TestCluster.setMarkerExpiry(source, 1, "1s");
      Map<Path, ByteBuffer> formerFiles = readFiles(source.getDataDirectory(1).resolve("state"));

      runMember(
          SUCCESS,
          "recover",
          "--config",
          source.getDirectory().getConfigFile(1),
          "--accept-data-loss",
          "--directory",
          targetDirectory,
          "--servers",
          findAddresses(3));

      assertThat(readFiles(source.getDataDirectory(1).resolve("state"))).isEqualTo(formerFiles);
      assertThatThrownBy(() -> TestCluster.restartServer(source, 1))
          .hasMessageContaining("is retired");
      checkTarget(source, oid).close();
    }
  }

  @Test
  void recoveryInPlaceKeepsFormerFilesAndCompletesAfterInterruption() throws IOException {
    try (LocalCluster source = startSource(1)) {
      long oid = createObject(source.getServers());
      source.killServer(0);
      Path data = source.getDataDirectory(0);
      Path configFile = source.getDirectory().getConfigFile(0);
      Map<Path, ByteBuffer> formerLog = readFiles(data.resolve("log"));
      // A directory in the place of its temporary file makes the write of the configuration fail.
      Path obstacle = Files.createDirectories(Path.of(configFile + ".tmp", "file")).getParent();
      runMember(ExitCode.FAILURE, "recover", "--config", configFile, "--accept-data-loss");
      assertThatThrownBy(() -> DataDirectory.open(source.getConfig(0)))
          .hasMessageContaining("run it again");
      FileTrees.deleteTree(obstacle);

      runMember(SUCCESS, "recover", "--config", configFile, "--accept-data-loss");

      try (Stream<Path> entries = Files.list(data.resolve("recovered"))) {
        assertThat(readFiles(entries.sorted().findFirst().orElseThrow().resolve("log")))
            .isEqualTo(formerLog);
      }
      checkObject(source.start().getServers(), oid);
    }
  }

  @Test
  void refusesToConvertStateThatIsOlderThanItsLog() {
    try (LocalCluster source =
        TestCluster.configure(sourceDirectory).serverCount(1).create().start()) {
      Path log = source.getDataDirectory(0).resolve("log");
      byte[] data = new byte[256 << 10];
      new SplittableRandom(1).nextBytes(data);
      try (TidemarkClient client = CheckedLoad.connect(source.getServers())) {
        client.begin().store(TidemarkClient.ROOT_OID, data).commit();
        String firstBytes = new String(data, 0, 32, StandardCharsets.ISO_8859_1);
        TestCluster.waitUntil(
            "the first commit is purged and overwritten",
            () -> {
              byte[] filler = new byte[data.length];
              ThreadLocalRandom.current().nextBytes(filler);
              client.begin().store(TidemarkClient.ROOT_OID, filler).commit();
              return !containsText(log, firstBytes);
            });
      }
      source.stop();
      FileTrees.deleteTree(source.getDataDirectory(0).resolve("state"));

      assertThat(runConvert(ExitCode.CORRUPTION, source, findAddresses(3)))
          .contains("missing or damaged");
      assertThat(targetDirectory).isEmptyDirectory();
    }
  }

  @Test
  void recoveryRefusesToDropALogWhoseCheckpointIsMissing() throws IOException {
    try (LocalCluster source = startSource(1)) {
      long storedOid = createObject(source.getServers());
      source.stop();
      Object[] arguments = {
        "recover", "--config", source.getDirectory().getConfigFile(0), "--accept-data-loss"
      };
      // A successor's log begins above index 1, like a purged log.
      runMember(SUCCESS, arguments);
      createObject(source.start().getServers());
      source.killServer(0);
      Path data = source.getDataDirectory(0);
      Files.delete(data.resolve("state/checkpoint"));
      Files.delete(data.resolve("state/mirror-checkpoint"));
      Map<Path, ByteBuffer> formerFiles = readFiles(data);

      assertThat(runMember(ExitCode.CORRUPTION, arguments)).contains("cannot be replayed");

      assertThat(readFiles(data)).isEqualTo(formerFiles);
      Files.move(data.resolve("log"), targetDirectory.resolve("log"));
      runMember(SUCCESS, arguments);
      checkObject(source.start().getServers(), storedOid);
    }
  }

  /** A file that the running server renames meanwhile counts as a match. */
  private static boolean containsText(Path root, String text) {
    try {
      return readFiles(root).values().stream()
          .anyMatch(
              content -> StandardCharsets.ISO_8859_1.decode(content).toString().contains(text));
    } catch (IOException | UncheckedIOException _) {
      return true;
    }
  }

  private LocalCluster startSource(int serverCount) {
    return TestCluster.configure(sourceDirectory)
        .setting("storage.checkpoint_interval", "1h")
        .serverCount(serverCount)
        .create()
        .start();
  }

  private String runConvert(ExitCode expected, LocalCluster source, String addresses) {
    return runMember(
        expected,
        "convert",
        "--config",
        source.getDirectory().getConfigFile(0),
        "--directory",
        targetDirectory,
        "--servers",
        addresses);
  }

  private LocalCluster checkTarget(LocalCluster source, long oid) {
    LocalCluster target = TestCluster.configure(targetDirectory).create().start();
    assertThat(target.getServerCount()).isEqualTo(3);
    assertThat(target.getConfig(0).getClusterId()).isNotEqualTo(source.getConfig(0).getClusterId());
    assertThat(
            ServerConfig.read(target.getDirectory().getConfigFile(0), Map.of())
                .get(Settings.CHECKPOINT_INTERVAL))
        .isEqualTo(Duration.ofHours(1));
    checkObject(target.getServers(), oid);
    return target;
  }

  private static long createObject(String servers) {
    try (TidemarkClient client = CheckedLoad.connect(servers)) {
      return client.run(
          (Transaction transaction) -> {
            return transaction.create(VALUE);
          });
    }
  }

  private static void checkObject(String servers, long oid) {
    try (TidemarkClient client = CheckedLoad.connect(servers)) {
      assertThat(client.<byte[]>read(transaction -> transaction.load(oid))).isEqualTo(VALUE);
    }
    assertThat(createObject(servers)).isGreaterThan(oid);
  }

  static String findAddresses(int count) {
    return FreePorts.findServerAddresses(count);
  }

  private static Map<Path, ByteBuffer> readFiles(Path root) throws IOException {
    Map<Path, ByteBuffer> contents = new HashMap<>();
    for (Path file : FileTrees.listFiles(root)) {
      contents.put(root.relativize(file), ByteBuffer.wrap(Files.readAllBytes(file)));
    }
    return contents;
  }
}
