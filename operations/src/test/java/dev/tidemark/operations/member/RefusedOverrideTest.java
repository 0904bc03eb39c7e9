package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.InitCommand;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code member recover} and {@code member trust-disk} are refused, and change nothing. */
@StartsProcesses
class RefusedOverrideTest {
  /** The preamble of a server of release 0.3. */
  private static final byte[] VERSION_2_PREAMBLE = {'T', 'D', 'M', 'K', 0, 2};

  @TempDir Path directory;

  @Test
  void memberWithAnUntrustedCertificateIsNotDown() throws IOException {
    try (LocalCluster cluster =
            TestCluster.configure(directory.resolve("source")).tls(true).create().start();
        LocalCluster foreign =
            TestCluster.configure(directory.resolve("foreign")).tls(true).create()) {
      cluster.killServer(0);
      TestCluster.setMarkerExpiry(cluster, 0, "1s");
      // Server 0 now has another authority, as if it had been down during a replacement.
      for (String name : new String[] {"ca.crt", "tls.crt", "tls.key"}) {
        Files.copy(
            foreign.getConfig(0).findCertificateDirectory().orElseThrow().resolve(name),
            cluster.getConfig(0).findCertificateDirectory().orElseThrow().resolve(name),
            StandardCopyOption.REPLACE_EXISTING);
      }

      assertThat(runAccepted(ExitCode.IN_USE, "recover", cluster))
          .contains("Server 1 may be running", "TLS failed");
    }
  }

  @Test
  void memberThatRequiresTlsIsNotDown() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).tls(true).create().start()) {
      cluster.killServer(0);
      TestCluster.setMarkerExpiry(cluster, 0, "1s");
      // Server 0 now has no certificates, as if it had been down while TLS was set up.
      Path configFile = cluster.getDirectory().getConfigFile(0);
      Files.writeString(
          configFile, Files.readString(configFile).replaceAll("(?m)^certificates = .*$", ""));

      assertThat(runAccepted(ExitCode.IN_USE, "recover", cluster))
          .contains("Server 1 may be running", "only one end uses TLS");
    }
  }

  @Test
  void memberWithAnotherProtocolVersionIsNotDown() throws IOException {
    try (LocalCluster cluster = createStoppedCluster(3);
        ServerSocket listener = new ServerSocket()) {
      TestCluster.setMarkerExpiry(cluster, 0, "1s");
      listener.setReuseAddress(true);
      listener.bind(Addresses.resolve(cluster.getConfig(2).getSelf().clientAddress()));
      Thread.startVirtualThread(() -> answerWithVersion2(listener));

      assertThat(runAccepted(ExitCode.IN_USE, "recover", cluster))
          .contains("Server 2 may be running", "protocol version 2");
    }
  }

  @Test
  void onlyAnAcceptedOverrideRaisesTheFormatLevel() throws IOException {
    try (LocalCluster cluster = createStoppedCluster(3)) {
      Path identityFile = cluster.getDataDirectory(0).resolve("identity.toml");
      Files.writeString(
          identityFile,
          Files.readString(identityFile)
              .replaceFirst("format_version = \\d+", "format_version = 2"));
      Path configFile = cluster.getDirectory().getConfigFile(0);

      TestCluster.runMember(ExitCode.USAGE, "recover", "--config", configFile);
      TestCluster.runMember(ExitCode.USAGE, "trust-disk", "--config", configFile);
      assertThat(identityFile).content().contains("format_version = 2");

      runAccepted(ExitCode.SUCCESS, "trust-disk", cluster);
      assertThat(identityFile).content().contains("format_version = 3");
    }
  }

  @Test
  void diskOfAStandaloneServerCannotBeTrusted() {
    try (LocalCluster cluster = createStoppedCluster(1)) {
      assertThat(runAccepted(ExitCode.USAGE, "trust-disk", cluster)).contains("member recover");
    }
  }

  @Test
  void noMarkerOutlastsARecoveryWithDefaultSettings() {
    assertThat(
            TestCluster.runCommand(
                new InitCommand(),
                ExitCode.USAGE,
                "--directory=" + directory,
                "--servers=" + SuccessorClusterTest.findAddresses(3),
                "--set=replication.marker_expiry=61s"))
        .contains("replication.marker_expiry");
  }

  private LocalCluster createStoppedCluster(int serverCount) {
    LocalCluster cluster =
        TestCluster.configure(directory).serverCount(serverCount).create().start();
    cluster.getServerIndexes().forEach(cluster::killServer);
    return cluster;
  }

  private static String runAccepted(ExitCode expected, String command, LocalCluster cluster) {
    Path configFile = cluster.getDirectory().getConfigFile(0);
    return TestCluster.runMember(expected, command, "--config", configFile, "--accept-data-loss");
  }

  private static void answerWithVersion2(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(VERSION_2_PREAMBLE);
        socket.getInputStream().readAllBytes();
      } catch (IOException _) {
        // The command has reset the connection, or the test has closed the listener.
      }
    }
  }
}
