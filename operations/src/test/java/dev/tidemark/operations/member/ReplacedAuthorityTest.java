package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.runMember;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class ReplacedAuthorityTest {
  @Test
  void addRefusesAnAuthorityThatTheClusterDoesNotTrust(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).tls(true).create().start()) {
      Path authority = cluster.getDirectory().getAuthorityDirectory();
      Path trustedAuthority = Files.move(authority, directory.resolve("trusted"));
      CertificateAuthority.create(authority);
      Object[] arguments = {
        "add",
        SuccessorClusterTest.findAddresses(1),
        "--directory=" + directory,
        "--servers=" + cluster.getServers(),
        "--certificates=" + cluster.getCertificates(Role.ADMIN)
      };

      assertThat(runMember(ExitCode.USAGE, arguments)).contains("current authority");

      assertThat(cluster.getDirectory().listMemberIds()).containsExactly(0, 1, 2);
      Files.move(authority, directory.resolve("untrusted"));
      assertThat(runMember(ExitCode.USAGE, arguments)).contains("No such file", "authority");
      Files.move(trustedAuthority, authority);
      runMember(ExitCode.SUCCESS, arguments);
    }
  }
}
