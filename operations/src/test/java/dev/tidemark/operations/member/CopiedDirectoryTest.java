package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.MachineFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class CopiedDirectoryTest {
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir Path directory;

  @Test
  void copyOfAStandaloneDirectoryContinuesOnlyAsANewCluster() throws IOException {
    try (LocalCluster cluster =
        TestCluster.configure(directory.resolve("cluster")).serverCount(1).create().start()) {
      UUID originalId = cluster.getConfig(0).getClusterId();
      long copiedOid = createObject(cluster);
      cluster.stop();
      Path copy = directory.resolve("copy");
      MachineFaults.rollBackInPlace(cluster.getDataDirectory(0), copy);
      long laterOid = createObject(cluster.start());
      cluster.stop();
      FileTrees.deleteTree(cluster.getDataDirectory(0));
      Files.move(copy, cluster.getDataDirectory(0));
      TestCluster.simulateReboot(cluster, 0);

      assertThatThrownBy(cluster::start).hasMessageContainingAll("is a copy", "member recover");
      String config = "--config=" + cluster.getDirectory().getConfigFile(0);
      String target = "--directory=" + directory.resolve("converted");
      String servers = "--servers=" + SuccessorClusterTest.findAddresses(3);
      assertThat(TestCluster.runMember(ExitCode.CORRUPTION, "convert", config, target, servers))
          .contains("a copy");
      TestCluster.runMember(ExitCode.SUCCESS, "recover", config, "--accept-data-loss");

      assertThat(createObject(cluster.start())).isGreaterThan(laterOid);
      try (TidemarkClient client = CheckedLoad.connect(cluster.getServers());
          ReadTransaction tx = client.beginRead()) {
        assertThat(client.getClusterIdentity().clusterId()).isNotEqualTo(originalId);
        assertThat(tx.load(copiedOid)).isEqualTo(VALUE);
      }
    }
  }

  private static long createObject(LocalCluster cluster) {
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      return client.run(tx -> tx.create(VALUE));
    }
  }
}
