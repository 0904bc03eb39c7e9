package dev.tidemark.operations.member;

import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.FreePorts;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class RemovedServerTest {
  @TempDir Path directory;

  /** Bug 1372. The server learns of its removal from the hello of a member that refuses it. */
  @Test
  void removedServerStopsWithTls() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).tls(true).create().start()) {
      String servers = "--servers=" + cluster.getServers();
      String certificates = "--certificates=" + cluster.getCertificates(Role.ADMIN);
      TestCluster.runMember(
          SUCCESS,
          "add",
          FreePorts.findAddress(),
          "--peer-address=" + FreePorts.findAddress(),
          "--directory=" + directory,
          servers,
          certificates);
      TestCluster.restartServer(cluster, 3);

      TestCluster.runMember(SUCCESS, "remove", 3, servers, certificates);

      TestCluster.waitUntil("the removed server stops", () -> cluster.getProcess(3).isEmpty());
      assertThat(TestCluster.readLog(cluster, 3)).contains("Member 3 was removed");
    }
  }
}
