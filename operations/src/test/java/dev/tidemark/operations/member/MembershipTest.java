package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.restartServer;
import static dev.tidemark.operations.member.TestCluster.runCommand;
import static dev.tidemark.operations.member.TestCluster.runMember;
import static dev.tidemark.operations.member.TestCluster.waitForPrimary;
import static dev.tidemark.server.command.ExitCode.IN_USE;
import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static dev.tidemark.server.command.ExitCode.UNAVAILABLE;
import static dev.tidemark.server.command.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.operations.inspect.ChangesCommand;
import dev.tidemark.operations.inspect.InspectCommand;
import dev.tidemark.operations.transfer.ExportCommand;
import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.protocol.transport.FreePorts;
import dev.tidemark.replication.Member;
import dev.tidemark.server.config.Settings;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  @TempDir Path directory;

  @Test
  void rollingRestartFailsNoTransaction() {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      String servers = "--servers=" + cluster.getServers();
      for (int index = 0; index < 3; index++) {
        runMember(SUCCESS, "transfer-primary", index, servers);
        assertThat(waitForPrimary(cluster)).isEqualTo(index);
        load.waitForCommits(20);
        // The last server is stopped without a drain, which SIGTERM must make up for.
        runMember(SUCCESS, index < 2 ? "drain" : "safe-to-stop", index, servers);
        cluster.stopServer(index);
        assertThat(runMember(UNAVAILABLE, "drain", (index + 1) % 3, servers))
            .contains("not safe to stop");
        load.waitForCommits(20);
        restartServer(cluster, index);
      }
      load.checkServer(cluster.getClientAddress(0));
    }
  }

  @Test
  void replacesDeadServerAndRemovesPrimaryUnderLoad() {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      String servers = "--servers=" + cluster.getServers();
      cluster.killServer(0);
      load.waitForCommits(100);
      assertThat(runMember(UNAVAILABLE, "remove", 1, servers)).contains("would stop the cluster");
      assertThat(runMember(USAGE, "remove", 7, servers)).contains("no member 7");
      assertThat(
              runMember(
                  USAGE, "add", cluster.getClientAddress(1), "--directory", directory, servers))
          .contains("appears twice");

      addServer(cluster, servers, 3);
      assertThat(runMember(USAGE, "transfer-primary", 3, servers)).contains("read replica");
      runMember(SUCCESS, "replace", 0, "--with", 3, servers);
      load.waitForCommits(20);

      runMember(SUCCESS, "transfer-primary", 1, servers);
      runMember(SUCCESS, "remove", 1, servers);
      cluster.stopServer(1);
      load.waitForCommits(20);
      assertThat(cluster.findStatus(waitForPrimary(cluster)).orElseThrow().members())
          .allMatch(Member::voter)
          .extracting(Member::id)
          .containsExactlyInAnyOrder(2, 3);
      load.checkServer(cluster.getClientAddress(3));
    }
  }

  @Test
  void recoversFromRebootWithoutOneVoterAndFromLostMajority() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      String survivor = "--config=" + cluster.getDirectory().getConfigFile(0);
      String other = "--config=" + cluster.getDirectory().getConfigFile(1);
      load.waitForCommits(100);
      load.checkServer(cluster.getClientAddress(0));
      cluster.killServer(0);
      TestCluster.waitUntil("server 1 serves", () -> cluster.findStatus(1).orElseThrow().serving());
      runMember(IN_USE, "recover", survivor, "--accept-data-loss");

      cluster.killServer(1);
      cluster.killServer(2);
      TestCluster.simulateReboot(cluster, 0);
      TestCluster.simulateReboot(cluster, 1);
      assertThat(runMember(USAGE, "trust-disk", survivor)).contains("saved commits may be lost");
      runMember(SUCCESS, "trust-disk", survivor, "--accept-data-loss");
      runMember(SUCCESS, "trust-disk", other, "--accept-data-loss");
      cluster.startServer(1);
      restartServer(cluster, 0);
      load.checkServer(cluster.getClientAddress(0));

      cluster.killServer(0);
      cluster.killServer(1);
      assertThat(runMember(USAGE, "recover", survivor)).contains("are lost", "Nothing was changed");
      runMember(SUCCESS, "recover", survivor, "--accept-data-loss");
      restartServer(cluster, 0);
      String servers = "--servers=" + cluster.getClientAddress(0);
      addServer(cluster, servers, 3);
      runMember(SUCCESS, "promote", 3, servers);
      load.checkServer(cluster.getClientAddress(3));
    }
  }

  @Test
  void founderDoesNotServeAloneOnItsDataFromBeforeTheClusterGrew(@TempDir Path copy)
      throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).serverCount(1).create().start()) {
      String servers = "--servers=" + cluster.getServers();
      copyData(cluster, copy);
      addServer(cluster, servers, 1);
      runMember(SUCCESS, "promote", 1, servers);
      long savedTid;
      try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
        savedTid = client.begin().store(TidemarkClient.ROOT_OID, new byte[] {1}).commit();
      }
      rollBackFounder(cluster, copy);

      cluster.startServer(0);

      TestCluster.waitUntil(
          "the founder waits", () -> TestCluster.readLog(cluster, 0).contains("later membership"));
      restartServer(cluster, 1);
      cluster.awaitServing(0);
      try (TidemarkClient client = CheckedLoad.connect(cluster.getClientAddress(0))) {
        assertThat(client.<Long>read(tx -> tx.getStartTid(TidemarkClient.ROOT_OID)))
            .isEqualTo(savedTid);
      }
    }
  }

  /**
   * The client's cache is the only evidence: the whole machine is rolled back, the other is down.
   */
  @Test
  void clientOfTheGrownClusterStopsRolledBackFounder(@TempDir Path copy, @TempDir Path cache)
      throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).serverCount(1).create().start()) {
      copyData(cluster, copy);
      TidemarkClientBuilder builder =
          TidemarkClient.builder()
              .servers(cluster.getClientAddress(0))
              .cacheDirectory(cache)
              .cacheSizeBytes(8 << 20);
      long savedTid;
      try (TidemarkClient client = builder.connect()) {
        String servers = "--servers=" + cluster.getServers();
        addServer(cluster, servers, 1);
        runMember(SUCCESS, "promote", 1, servers);
        savedTid = client.begin().store(TidemarkClient.ROOT_OID, new byte[] {1}).commit();
      }
      rollBackFounder(cluster, copy);
      Files.delete(cluster.getConfig(0).getMembershipFile());
      restartServer(cluster, 0);

      assertThatThrownBy(() -> builder.unavailableTimeout(Duration.ofSeconds(3)).connect().close())
          .isInstanceOf(UnavailableException.class);

      TestCluster.waitUntil(
          "the founder stops",
          () -> cluster.getProcess(0).filter(ProcessHandle::isAlive).isEmpty());
      assertThatThrownBy(() -> restartServer(cluster, 0)).hasMessageContaining("later membership");

      String founder = "--config=" + cluster.getDirectory().getConfigFile(0);
      runMember(SUCCESS, "trust-disk", founder, "--accept-data-loss");
      restartServer(cluster, 0);
      try (TidemarkClient client = builder.unavailableTimeout(Duration.ofMinutes(1)).connect()) {
        assertThat(client.<Long>read(tx -> tx.getStartTid(TidemarkClient.ROOT_OID)))
            .isLessThan(savedTid);
      }
    }
  }

  /** The new client's configured addresses are the only evidence. */
  @Test
  void newClientOfTheGrownClusterRefusesRolledBackFounder(@TempDir Path copy) throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).serverCount(1).create().start()) {
      String servers = "--servers=" + cluster.getServers();
      copyData(cluster, copy);
      addServer(cluster, servers, 1);
      runMember(SUCCESS, "promote", 1, servers);
      rollBackFounder(cluster, copy);
      Files.delete(cluster.getConfig(0).getMembershipFile());
      TidemarkClientBuilder builder =
          TidemarkClient.builder()
              .servers(cluster.getServers())
              .inMemoryCache()
              .cacheSizeBytes(8 << 20)
              .unavailableTimeout(Duration.ofSeconds(3));

      // The marker proves the disk at the second start, which must not clear the suspicion.
      for (int startCount = 0; startCount < 2; startCount++) {
        restartServer(cluster, 0);
        assertThatThrownBy(() -> builder.connect().close())
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining("rolled back to before [" + cluster.getClientAddress(1));
        cluster.stopServer(0);
      }

      String founder = "--config=" + cluster.getDirectory().getConfigFile(0);
      runMember(SUCCESS, "trust-disk", founder, "--accept-data-loss");
      restartServer(cluster, 0);
      commitRoot(cluster.getServers(), 1);
    }
  }

  @Test
  void rebootedSingleServerTakesNewClientsByAliasAndAfterTheClusterHasShrunk() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).serverCount(1).create().start()) {
      String address = cluster.getServers();
      rebootServer(cluster, 0);
      commitRoot(address, 1);
      commitRoot(address + "," + address.replace("127.0.0.1", "localhost"), 2);

      addServer(cluster, "--servers=" + address, 1);
      runMember(SUCCESS, "remove", 1, "--servers=" + address);
      cluster.killServer(1);
      rebootServer(cluster, 0);
      commitRoot(cluster.getServers(), 3);
    }
  }

  /** Follows "Recovering diverged commits" in docs/operations.md. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsOfADivergedFounderStayReadable(
      boolean hasCheckpoint, @TempDir Path copy, @TempDir Path separate) throws IOException {
    try (LocalCluster cluster =
        TestCluster.configure(directory)
            .setting("storage.checkpoint_interval", "1h")
            .serverCount(1)
            .create()) {
      if (hasCheckpoint) {
        cluster.start();
      }
      String address = cluster.getServers();
      copyData(cluster, copy);
      addServer(cluster, "--servers=" + address, 1);
      runMember(SUCCESS, "promote", 1, "--servers=" + address);
      long clusterTid = commitRoot(address, 1);
      rollBackFounder(cluster, copy);
      Files.delete(cluster.getConfig(0).getMembershipFile());
      Instant rollbackTime = Instant.now();
      restartServer(cluster, 0);
      long divergedTid = commitRoot(address, 0x7e);
      cluster.startServer(1);
      TestCluster.waitUntil("the founder stops", () -> cluster.getProcess(0).isEmpty());
      assertThat(TestCluster.readLog(cluster, 0)).contains("Recovering diverged commits");

      Path diverged = Files.createDirectory(separate.resolve("server-0"));
      Files.move(cluster.getDataDirectory(0), diverged.resolve("data"));
      Files.writeString(
          cluster.getDirectory().getConfigFile(0),
          Files.readString(cluster.getDirectory().getConfigFile(1))
              .replace("member_id = 1", "member_id = 0")
              .replace("voter = false", "voter = true"));
      restartServer(cluster, 0);
      Files.writeString(
          diverged.resolve("tidemark.toml"),
          """
          data_directory = "data"
          database_id = "%s"
          member_id = 0
          [[members]]
          id = 0
          client_address = "%s"
          peer_address = "%s"
          """
              .formatted(
                  cluster.getConfig(0).get(Settings.DATABASE_ID),
                  FreePorts.findAddress(),
                  FreePorts.findAddress()));
      runMember(SUCCESS, "recover", "--config", diverged, "--accept-data-loss");

      try (LocalCluster isolated =
          TestCluster.configure(separate).serverCount(1).create().start()) {
        String servers = "--servers=" + isolated.getServers();
        assertThat(runCommand(new ChangesCommand(), SUCCESS, servers, "--since", rollbackTime))
            .hasLineCount(1)
            .contains("TID " + divergedTid, "OIDs [0]");
        assertThat(runCommand(new ChangesCommand(), SUCCESS, servers, "--since=1900-01-01T00:00Z"))
            .hasLineCount(1);
        assertThat(runCommand(new ChangesCommand(), SUCCESS, servers, "--since=9999-01-01T00:00Z"))
            .isEmpty();
        assertThat(runCommand(new InspectCommand(), SUCCESS, servers, 0))
            .contains("TID " + divergedTid, "7e");
        assertThat(runCommand(new ExportCommand(), SUCCESS, servers, "--output", copy))
            .contains("Exported 1 objects");
        assertThat(runCommand(new InspectCommand(), SUCCESS, "--servers=" + address, 0))
            .startsWith("TID " + clusterTid);
        commitRoot(cluster.getServers(), 2);
      }
    }
  }

  /** Commits one byte from a new client, and returns the TID. */
  private static long commitRoot(String servers, int value) {
    try (TidemarkClient client = CheckedLoad.connect(servers)) {
      return client.begin().store(TidemarkClient.ROOT_OID, new byte[] {(byte) value}).commit();
    }
  }

  private static void rebootServer(LocalCluster cluster, int index) throws IOException {
    cluster.killServer(index);
    TestCluster.simulateReboot(cluster, index);
    restartServer(cluster, index);
  }

  private static void copyData(LocalCluster cluster, Path copy) throws IOException {
    Path data = cluster.getDataDirectory(0);
    cluster.stopServer(0);
    for (Path file : FileTrees.listFiles(data)) {
      DurableFiles.copyFile(file, copy.resolve("data").resolve(data.relativize(file)));
    }
    restartServer(cluster, 0);
  }

  /** Stops both servers, and gives server 0 the data of {@link #copyData} and a reboot. */
  private static void rollBackFounder(LocalCluster cluster, Path copy) throws IOException {
    cluster.killServer(0);
    cluster.killServer(1);
    TestCluster.simulateReboot(cluster, 0);
    FileTrees.deleteTree(cluster.getDataDirectory(0));
    Files.move(copy.resolve("data"), cluster.getDataDirectory(0));
  }

  private void addServer(LocalCluster cluster, String servers, int expectedId) {
    assertThat(
            runMember(
                SUCCESS,
                "add",
                FreePorts.findAddress(),
                "--peer-address",
                FreePorts.findAddress(),
                "--directory",
                directory,
                servers))
        .contains("Added server " + expectedId);
    restartServer(cluster, expectedId);
  }
}
