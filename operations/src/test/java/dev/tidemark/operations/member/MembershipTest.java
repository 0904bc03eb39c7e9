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

import dev.tidemark.replication.Member;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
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
  void replacesDeadServerAndLivePrimaryUnderLoad() {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start();
        CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      String servers = "--servers=" + cluster.getServers();
      cluster.killServer(0);
      load.waitForCommits(100);
      assertThat(runMember(USAGE, "remove", 0, servers)).contains("at least 3 voters");
      assertThat(runMember(USAGE, "remove", 7, servers)).contains("no member 7");
      assertThat(
              runMember(
                  USAGE, "add", cluster.getClientAddress(1), "--directory", directory, servers))
          .contains("Server 1 already has the address");

      addServer(cluster, 3);
      assertThat(runMember(USAGE, "transfer-primary", 3, servers)).contains("read replica");
      waitForRefusal("voters [0] do not serve", "promote", 3, servers);
      waitForRefusal("voters [0] do not serve", "replace", 1, "--with", 3, servers);
      runMember(SUCCESS, "replace", 0, "--with", 3, servers);
      load.waitForCommits(20);

      runMember(SUCCESS, "transfer-primary", 1, servers);
      addServer(cluster, 4);
      runMember(SUCCESS, "replace", 1, "--with", 4, servers);
      TestCluster.waitUntil("the removed server stops", () -> cluster.getProcess(1).isEmpty());
      assertThatThrownBy(() -> restartServer(cluster, 1)).hasMessageContaining("is retired");
      assertThatThrownBy(() -> restartServer(cluster, 0)).hasMessageContaining("was removed");
      load.waitForCommits(20);
      assertThat(cluster.findStatus(waitForPrimary(cluster)).orElseThrow().members())
          .allMatch(Member::voter)
          .extracting(Member::id)
          .containsExactlyInAnyOrder(2, 3, 4);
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
      TestCluster.setMarkerExpiry(cluster, 0, "1s");
      runMember(SUCCESS, "recover", survivor, "--accept-data-loss");
      restartServer(cluster, 0);
      load.checkServer(cluster.getClientAddress(0));
      assertThat(cluster.findStatus(0).orElseThrow().members()).hasSize(1);
    }
  }

  /** Every attempt must be refused. During a disk stall, the refusal also lists running voters. */
  private static void waitForRefusal(String expectedText, Object... arguments) {
    TestCluster.waitUntil(
        "a refusal with '" + expectedText + "'",
        () -> runMember(UNAVAILABLE, arguments).contains(expectedText));
  }

  private void addServer(LocalCluster cluster, int expectedId) {
    TestCluster.addMember(cluster, directory, expectedId);
    restartServer(cluster, expectedId);
  }
}
