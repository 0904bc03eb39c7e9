package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class RecoveryAuthorityTest {
  @TempDir Path directory;

  @Test
  void recoveryOfATlsClusterNeedsItsAuthorityAndThenRetiresItsServers() throws IOException {
    Path targetDirectory = directory.resolve("successor");
    Path foreignAuthority = directory.resolve("foreign");
    CertificateAuthority.create(foreignAuthority);
    try (LocalCluster cluster =
        TestCluster.configure(directory.resolve("source")).tls(true).create().start()) {
      cluster.getServerIndexes().forEach(cluster::killServer);
      TestCluster.setMarkerExpiry(cluster, 0, "1s");
      List<Object> command =
          List.of(
              "recover",
              "--accept-data-loss",
              "--config=" + cluster.getDirectory().getConfigFile(0),
              "--directory=" + targetDirectory,
              "--servers=" + SuccessorClusterTest.findAddresses(1));

      assertThat(runCommand(ExitCode.USAGE, command)).contains("needs --authority");
      assertThat(runCommand(ExitCode.USAGE, command, "--insecure")).contains("needs --authority");
      assertThat(runCommand(ExitCode.USAGE, command, "--authority", foreignAuthority))
          .contains("does not list the authority");
      assertThat(targetDirectory).doesNotExist();
      runCommand(
          ExitCode.SUCCESS, command, "--authority", cluster.getDirectory().getAuthorityDirectory());

      cluster.startServer(1);
      try (LocalCluster _ = TestCluster.configure(targetDirectory).create().start()) {
        TestCluster.waitUntil("server 1 exits", () -> cluster.getProcess(1).isEmpty());
        assertThat(TestCluster.readLog(cluster, 1)).contains("is retired");
      }
    }
  }

  private static String runCommand(ExitCode expected, List<Object> command, Object... options) {
    return TestCluster.runMember(
        expected, Stream.concat(command.stream(), Stream.of(options)).toArray());
  }
}
