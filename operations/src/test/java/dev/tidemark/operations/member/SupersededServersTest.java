package dev.tidemark.operations.member;

import static org.awaitility.Awaitility.await;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.node.ServerStatus;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupersededServersTest {
  private static final String SECOND_CLUSTER = "a superseded server serves beside its successor";

  @TempDir Path directory;

  @Test
  @ExpectedFailure(bug = 51, message = SECOND_CLUSTER)
  void formerMajorityDoesNotServeAfterRecovery() {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      cluster.getServerIndexes().forEach(cluster::killServer);
      TestCluster.runMember(
          ExitCode.SUCCESS,
          "recover",
          "--config",
          cluster.getDirectory().getConfigFile(0),
          "--accept-data-loss");
      TestCluster.restartServer(cluster, 0);

      cluster.startServer(1);
      cluster.startServer(2);

      await()
          .during(Duration.ofMinutes(1))
          .atMost(Duration.ofMinutes(2))
          .failFast(SECOND_CLUSTER, () -> isServing(cluster, 1))
          .until(() -> isServing(cluster, 0));
    }
  }

  private static boolean isServing(LocalCluster cluster, int serverId) {
    return cluster.findStatus(serverId).filter(ServerStatus::serving).isPresent();
  }
}
