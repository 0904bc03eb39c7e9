package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.runMember;
import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static dev.tidemark.server.command.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.MachineFaults;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers reboot while one voter is dead. */
@StartsProcesses
class DeadVoterTest {
  private static final String ACCEPT = "--accept-data-loss";

  @TempDir Path directory;

  @Test
  void oneOfThreeRebootsAfterACleanShutdown() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      cluster.killServer(2);
      cluster.stopServer(1);
      assertThat(MachineFaults.deleteMarker(cluster.getConfig(1))).isFalse();

      TestCluster.restartServer(cluster, 1);

      assertThat(TestCluster.readLog(cluster, 1)).contains("Member 0 has returned the disk marker");
    }
  }

  @Test
  void threeOfFourReturnFromAPowerCutSoRecoveryMustExcludeTwo() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).serverCount(4).create().start()) {
      List<Integer> returningIds = List.of(0, 1, 2);
      try (CheckedLoad load = new CheckedLoad(cluster.getServers())) {
        load.waitForCommits(20);
      }
      cluster.getServerIndexes().forEach(cluster::killServer);
      for (int serverId : cluster.getServerIndexes()) {
        TestCluster.simulateReboot(cluster, serverId);
      }
      returningIds.forEach(cluster::startServer);
      returningIds.forEach(cluster::awaitServing);

      returningIds.forEach(cluster::killServer);
      TestCluster.setMarkerExpiry(cluster, 0, "1s");
      String config = "--config=" + cluster.getDirectory().getConfigFile(0);
      assertThat(runMember(USAGE, "recover", config, ACCEPT))
          .contains("Of the voters [1, 2, 3], name 1", "--discarded-voter");
      assertThat(runMember(USAGE, "recover", config, ACCEPT, "--discarded-voter=0"))
          .contains("lost voters [1, 2, 3], not [0]");
      runMember(SUCCESS, "recover", config, ACCEPT, "--discarded-voter=3");
    }
  }
}
