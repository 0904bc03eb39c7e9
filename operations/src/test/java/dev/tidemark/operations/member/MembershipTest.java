package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.restartServer;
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
import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.protocol.transport.FreePorts;
import dev.tidemark.replication.Member;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
