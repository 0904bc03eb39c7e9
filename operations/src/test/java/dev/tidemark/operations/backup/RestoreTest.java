package dev.tidemark.operations.backup;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.node.ClusterDirectory;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore refuses, and what the restored cluster must not take from its ancestor. */
class RestoreTest {
  @TempDir Path backup;
  @TempDir Path restored;

  @Test
  void optionsOfInitNeedServers() {
    createBackup();
    for (String option : List.of("--tls", "--insecure", "--set=history.retention=1h")) {
      runRestore(option).assertFailure(ExitCode.USAGE, "--servers");
    }
    assertThat(restored).isEmptyDirectory();
  }

  @Test
  void restoreCanBeRepeatedAfterItsLastRename() throws IOException {
    createBackup();
    runRestore().assertSuccess();
    Files.createDirectory(new ClusterDirectory(restored).getRestoreStagingDirectory());
    runRestore().assertSuccess();
  }

  @Test
  @ExpectedFailure(bug = 54, message = "the restored cluster's first OID")
  void oidsClaimedAfterTheBackupAreNotIssued() {
    long claimedOid = 1L << 38;
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      storeRoot(server);
      runBackup(server);
      client.claimOids(claimedOid);
    }
    runRestore().assertSuccess();
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.allocateOids(1))
          .as("the restored cluster's first OID")
          .isGreaterThan(claimedOid);
    }
  }

  @Test
  @ExpectedFailure(bug = 57, message = "a restore to a time before the second commit")
  void slowClockDoesNotSelectALaterCommit() {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      server.setClockOffset(Duration.ofHours(-1));
      server.restart();
      storeRoot(server);
      Instant targetTime = Instant.now();
      long laterTid = storeRoot(server);
      server.setClockOffset(Duration.ZERO);
      server.restart();
      storeRoot(server);
      runBackup(server);
      assertThat(runRestore("--to=" + targetTime).output())
          .as("a restore to a time before the second commit")
          .doesNotContain("Restored through TID " + laterTid);
    }
  }

  @Test
  @ExpectedFailure(bug = 54, message = "the second restore's first OID")
  void twoRestoresIssueDifferentOids() {
    createBackup();
    runRestore().assertSuccess();
    long firstOid;
    long lastOid;
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      firstOid = client.allocateOids(1);
      lastOid = firstOid + (1L << 32);
      client.claimOids(lastOid);
    }
    runRestore("--force").assertSuccess();
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.allocateOids(1))
          .as("the second restore's first OID")
          .matches(oid -> oid < firstOid || oid > lastOid);
    }
  }

  private void createBackup() {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      storeRoot(server);
      runBackup(server);
    }
  }

  private static long storeRoot(EmbeddedServer server) {
    try (TidemarkClient client = server.createClientBuilder().connect()) {
      return client.begin().store(TidemarkClient.ROOT_OID, new byte[1]).commit();
    }
  }

  private void runBackup(EmbeddedServer server) {
    runCommand(new BackupCommand(), "--servers", server.getAddress(), "--output", backup)
        .assertSuccess();
  }

  private CommandOutcome runRestore(String... options) {
    return runCommand(
        new RestoreCommand(),
        Stream.concat(Stream.of("--input=" + backup, "--directory=" + restored), Stream.of(options))
            .toArray());
  }
}
