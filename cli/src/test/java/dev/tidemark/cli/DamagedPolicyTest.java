package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class DamagedPolicyTest {
  @Test
  void verifyReportsItAndApplicationsAreRefusedUntilAReset(@TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .serverCount(1)
            .tls(true)
            .setting("storage.min_free_space", "0")
            .create()
            .start()) {
      runCommand(cluster, ExitCode.SUCCESS, "access", "grant", "web", "--all");
      cluster.stopServer(0);
      damagePolicy(cluster.getDataDirectory(0));
      cluster.startServer(0);
      cluster.awaitServing(0);

      assertThat(runCommand(cluster, ExitCode.CORRUPTION, "verify"))
          .contains("Object " + Limits.ACCESS_POLICY_OID + " is damaged");
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> connectClient(cluster, Role.WRITE, 1).close())
                      .isInstanceOf(UnavailableException.class)
                      .hasMessageContaining("tidemark access reset"));
      try (TidemarkClient client = connectClient(cluster, Role.ADMIN, 60)) {
        assertThatThrownBy(() -> createObject(client))
            .isInstanceOf(RefusedException.class)
            .hasMessageContainingAll("DAMAGED_RECORD", "tidemark access reset");

        runCommand(cluster, ExitCode.SUCCESS, "access", "reset", "--accept-revoked-certificates");
        createObject(client);
      }
      try (TidemarkClient client = connectClient(cluster, Role.WRITE, 60)) {
        createObject(client);
      }
      runCommand(cluster, ExitCode.SUCCESS, "verify");
    }
  }

  private static TidemarkClient connectClient(LocalCluster cluster, Role role, int timeoutSeconds) {
    return TidemarkClient.builder()
        .servers(cluster.getServers())
        .certificates(cluster.getCertificates(role))
        .inMemoryCache()
        .cacheSizeBytes(8 << 20)
        .unavailableTimeout(Duration.ofSeconds(timeoutSeconds))
        .connect();
  }

  private static void createObject(TidemarkClient client) {
    client.run(transaction -> transaction.create(new byte[1]));
  }

  static void damagePolicy(Path dataDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".segment")).toList()) {
        // LZ4 keeps the first field names of a compressed policy as literals.
        String content =
            Files.readString(file, ISO_8859_1).replace("othersReadOnly", "damagedContent");
        Files.writeString(file, content, ISO_8859_1, StandardOpenOption.WRITE);
      }
    }
  }

  private static String runCommand(
      LocalCluster cluster, ExitCode expectedCode, Object... arguments) {
    Stream<Object> connection =
        Stream.of(
            "--servers",
            cluster.getServers(),
            "--certificates",
            cluster.getCertificates(Role.ADMIN),
            "--timeout",
            "60s");
    CommandResult result =
        CommandResult.runCommand(Stream.concat(Stream.of(arguments), connection).toArray());
    assertThat(result.exitCode())
        .as(result.output() + result.errors())
        .isEqualTo(expectedCode.getCode());
    return result.output();
  }
}
