package dev.tidemark.operations.member;

import static dev.tidemark.server.command.ExitCode.FAILURE;
import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static dev.tidemark.server.command.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.Change;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.inspect.ChangesCommand;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalClusterBuilder;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first listed server has a fault, and the other two are well. */
@StartsProcesses
class BackupServerFaultTest {
  @TempDir Path directory;
  @TempDir Path backup;

  @Test
  void commandsReadTheChangesFromAnotherServer() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      runBackup(cluster);
      long tid = createObject(cluster, 100);
      cluster.stopServer(0);
      Path changeFile =
          FileTrees.listFiles(cluster.getDataDirectory(0).resolve("state/changes")).stream()
              .filter(file -> file.toString().endsWith(".changes"))
              .max(Path::compareTo)
              .orElseThrow();
      byte[] content = Files.readAllBytes(changeFile);
      content[content.length - 1] ^= 1;
      Files.write(changeFile, content);
      TestCluster.restartServer(cluster, 0);

      assertThat(runBackup(cluster)).containsIgnoringWhitespaces("\"gaps\":[]");
      assertThat(
              TestCluster.runCommand(
                  new ChangesCommand(),
                  SUCCESS,
                  "--servers",
                  cluster.getServers(),
                  "--since",
                  "1970-01-01T00:00:00Z"))
          .contains(Long.toString(tid));
    }
  }

  @Test
  void firstBackupLeavesAServerThatDropsItsExport() {
    try (LocalCluster cluster =
        TestCluster.configure(directory)
            .setting("storage.min_free_space", index -> index == 0 ? "1000TiB" : "16MiB")
            .setting("replication.copy_rate", index -> index == 0 ? "1MiB" : "100MiB")
            .create()
            .start()) {
      TestCluster.waitUntil(
          "a server with space is the primary", () -> cluster.findPrimary().orElse(0) != 0);
      createObject(cluster, 12 << 20);
      runBackup(cluster);
    }
  }

  @Test
  void backupBeyondTheChangeRetentionFailsAlthoughAServerIsDown() {
    LocalClusterBuilder builder = TestCluster.configure(directory);
    for (String key :
        List.of("history.retention", "history.pin_grace", "changes.exact_retention")) {
      builder.setting(key, "1s");
    }
    try (LocalCluster cluster = builder.create().start()) {
      runBackup(cluster);
      long tid = createObject(cluster, 100);
      for (int index = 1; index < 3; index++) {
        try (TidemarkClient client = CheckedLoad.connect(cluster.getClientAddress(index))) {
          TestCluster.waitUntil("the changes expire", () -> haveChangesExpired(client, tid - 1));
        }
      }
      cluster.stopServer(0);

      assertThat(
              TestCluster.runCommand(
                  new BackupCommand(),
                  FAILURE,
                  "--servers",
                  cluster.getServers(),
                  "--timeout=1m",
                  "--output",
                  backup))
          .contains("start a backup in a new directory");
      assertThat(
              TestCluster.runCommand(
                  new ChangesCommand(),
                  USAGE,
                  "--servers",
                  cluster.getServers(),
                  "--timeout=1m",
                  "--since=2000-01-01T00:00:00Z"))
          .contains("does not reach back");
    }
  }

  private static boolean haveChangesExpired(TidemarkClient client, long afterTid) {
    client.run((Transaction transaction) -> transaction.create(new byte[1]));
    try (Stream<Change> changes = client.changesSince(afterTid)) {
      return changes.findFirst().isEmpty();
    } catch (SnapshotTooOldException _) {
      return true;
    }
  }

  @Test
  void callStartsAtTheLastSuccessfulServerAndTriesAll() {
    try (LocalCluster servers = TestCluster.configure(directory).create().start()) {
      ConnectionOptions options = new ConnectionOptions();
      Commands.createCommandLine(options).parseArgs("--servers", servers.getServers());
      try (Cluster cluster = new Cluster(options, "test")) {
        assertThat(
                cluster.callAnyServer(createCall(ErrorCode.OVERLOADED, ErrorCode.MALFORMED_FRAME)))
            .isEqualTo(2);
        assertThat(cluster.callAnyServer(createCall())).isEqualTo(2);
        assertThat(cluster.callAnyServer(createCall(ErrorCode.UNAVAILABLE))).isZero();
        assertThatThrownBy(
                () ->
                    cluster.callAnyServer(
                        createCall(
                            ErrorCode.CHANGES_EXPIRED,
                            ErrorCode.UNAVAILABLE,
                            ErrorCode.CHANGES_EXPIRED)))
            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
      }
    }
  }

  @Test
  void callReachesAMemberThatOnlyTheClientHasLearnedOf() {
    try (LocalCluster servers = TestCluster.configure(directory).serverCount(5).create().start()) {
      String addresses = servers.getClientAddress(0) + "," + servers.getClientAddress(1);
      ConnectionOptions options = new ConnectionOptions();
      Commands.createCommandLine(options).parseArgs("--servers", addresses, "--timeout=1m");
      try (Cluster cluster = new Cluster(options, "test")) {
        assertThat(cluster.callAnyServer(createCall())).isZero();
        servers.stopServer(0);
        servers.stopServer(1);
        cluster.pinLatest().close();

        assertThat(cluster.callAnyServer(createCall())).isGreaterThan(1);
      }
    }
  }

  /** Returns a call that fails once with each code, and then returns the server's member ID. */
  private static Function<ControlClient, Integer> createCall(ErrorCode... codes) {
    Queue<ErrorCode> remainingCodes = new ArrayDeque<>(List.of(codes));
    return server -> {
      if (!remainingCodes.isEmpty()) {
        throw new ControlException(remainingCodes.remove(), "injected");
      }
      return ServerStatus.fetch(server).memberId();
    };
  }

  private String runBackup(LocalCluster cluster) {
    return TestCluster.runCommand(
        new BackupCommand(),
        SUCCESS,
        "--servers",
        cluster.getServers(),
        "--output",
        backup,
        "--format",
        "json");
  }

  /** Returns the TID of a commit that server 0 has applied. */
  private static long createObject(LocalCluster cluster, int sizeBytes) {
    byte[] data = new byte[sizeBytes];
    new Random(1).nextBytes(data);
    try (TidemarkClient client = CheckedLoad.connect(cluster.getClientAddress(0))) {
      long oid = client.run((Transaction tx) -> tx.create(data));
      try (var tx = client.beginRead()) {
        return tx.getStartTid(oid);
      }
    }
  }
}
