package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class StatusWithoutQuorumTest {
  @Test
  void roleReadGetsTheStatusOfTheOnlyRestartedServer(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.builder(directory).tls(true).create().start()) {
      CommandResult revocation = runAs(cluster, Role.ADMIN, "certificate revoke --name former");
      assertThat(revocation.exitCode()).as(revocation.toString()).isZero();
      cluster.stop();

      cluster.startServer(0);

      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () -> assertThat(runAs(cluster, Role.READ, "status").output()).contains("ADDRESS"));
    }
  }

  private static CommandResult runAs(LocalCluster cluster, Role role, String command) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(command.split(" ", -1)),
                Stream.of(
                    "--servers",
                    cluster.getClientAddress(0),
                    "--certificates",
                    cluster.getCertificates(role)))
            .toArray());
  }
}
