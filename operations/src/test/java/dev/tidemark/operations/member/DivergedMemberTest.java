package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.runCommand;
import static dev.tidemark.operations.member.TestCluster.runMember;
import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static dev.tidemark.server.command.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.inspect.ChangesCommand;
import dev.tidemark.operations.inspect.InspectCommand;
import dev.tidemark.operations.transfer.ExportCommand;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit that only one server holds stays recoverable. */
@StartsProcesses
class DivergedMemberTest {
  @TempDir Path directory;
  @TempDir Path snapshots;

  @Test
  void storeCopyDoesNotReplaceItsCommit() throws IOException, InterruptedException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      cluster.stop();
      for (int index : List.of(0, 1)) {
        copyDirectory(cluster.getDataDirectory(index), snapshots.resolve("" + index));
      }
      byte[] value = {1, 2, 3};
      long oid;
      try (TidemarkClient client = connectClient(cluster.start().getClientAddress(2))) {
        oid = client.run((Transaction tx) -> tx.create(value));
      }
      cluster.stopServer(2);
      long divergedIndex = Math.max(getAppliedIndex(cluster, 0), getAppliedIndex(cluster, 1));
      List.of(0, 1).forEach(cluster::stopServer);
      for (int index : List.of(0, 1)) {
        FileTrees.deleteTree(cluster.getDataDirectory(index));
        Files.move(snapshots.resolve("" + index), cluster.getDataDirectory(index));
        runOverride("trust-disk", cluster, index);
        cluster.startServer(index);
      }
      writeUntilLogIsPurged(cluster, divergedIndex);
      // A primary would still have the entries in memory.
      cluster.stop();
      List.of(0, 1).forEach(cluster::startServer);
      List.of(0, 1).forEach(cluster::awaitServing);

      assertThatThrownBy(() -> TestCluster.restartServer(cluster, 2))
          .hasMessageContaining("contradict");
      assertThatThrownBy(() -> TestCluster.restartServer(cluster, 2))
          .hasMessageContaining("contradict");
      assertThat(TestCluster.readLog(cluster, 2)).contains("offers its state at index");

      cluster.stop();
      TestCluster.setMarkerExpiry(cluster, 2, "1s");
      runOverride("recover", cluster, 2);
      TestCluster.restartServer(cluster, 2);
      try (TidemarkClient client = connectClient(cluster.getClientAddress(2));
          ReadTransaction tx = client.beginRead()) {
        assertThat(tx.load(oid)).isEqualTo(value);
        assertCommandsShowCommit(cluster.getClientAddress(2), oid, tx.getStartTid(oid));
      }
    }
  }

  @Test
  void logThatEndsBeforeTheStateSuggestsRecoveryOnlyAfterATimeout()
      throws IOException, InterruptedException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      cluster.stop();
      Path logDirectory = cluster.getDataDirectory(2).resolve("log");
      copyDirectory(logDirectory, snapshots.resolve("log"));
      long lastTid;
      try (TidemarkClient client = connectClient(cluster.start().getServers())) {
        lastTid = client.run((Transaction transaction) -> transaction.getSnapshotTid());
      }
      StateDirectory state = new StateDirectory(cluster.getDataDirectory(2).resolve("state"));
      TestCluster.waitUntil(
          "the checkpoint is in the new term",
          () -> state.readCheckpoint(new UUID(0, 0)).getLastTid() >= lastTid);
      cluster.stop();
      FileTrees.deleteTree(logDirectory);
      Files.move(snapshots.resolve("log"), logDirectory);
      Files.delete(cluster.getLogFile(2));

      long startNanos = System.nanoTime();
      cluster.startServer(2);
      TestCluster.waitUntil(
          "the server suggests a recovery",
          () -> TestCluster.readLog(cluster, 2).contains("member recover"));

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(10));
      assertThat(TestCluster.readLog(cluster, 2)).contains("Start the other voters");
      cluster.start();
    }
  }

  private static void copyDirectory(Path source, Path target)
      throws IOException, InterruptedException {
    Process copy = new ProcessBuilder("cp", "-a", source.toString(), target.toString()).start();
    assertThat(copy.waitFor()).isZero();
  }

  @Test
  void recoveryReportsACommitThatOnlyTheLogHolds() {
    try (LocalCluster cluster =
        TestCluster.configure(directory)
            .setting("storage.checkpoint_interval", "1h")
            .serverCount(1)
            .create()
            .start()) {
      long tid;
      try (TidemarkClient client = connectClient(cluster.getServers());
          Transaction transaction = client.begin()) {
        long _ = transaction.create(new byte[1]);
        tid = transaction.commit();
      }
      cluster.killServer(0);

      assertThat(runMember(USAGE, "recover", "--config", cluster.getDirectory().getConfigFile(0)))
          .containsPattern("term \\d+, index \\d+ and TID " + tid);
    }
  }

  private void assertCommandsShowCommit(String address, long oid, long tid) {
    String servers = "--servers=" + address;
    assertThat(runCommand(new ChangesCommand(), USAGE, servers, "--since=1900-01-01T00:00Z"))
        .contains("does not reach back");
    assertThat(runCommand(new ChangesCommand(), SUCCESS, servers, "--since=9999-01-01T00:00Z"))
        .isEmpty();
    assertThat(runCommand(new InspectCommand(), SUCCESS, servers, oid)).contains("TID " + tid);
    assertThat(
            runCommand(
                new ExportCommand(), SUCCESS, servers, "--output", snapshots.resolve("export")))
        .contains("Exported 1 objects");
  }

  private static long getAppliedIndex(LocalCluster cluster, int serverIndex) {
    return cluster.findStatus(serverIndex).orElseThrow().appliedIndex();
  }

  private static void writeUntilLogIsPurged(LocalCluster cluster, long divergedIndex) {
    cluster.awaitServing(0);
    cluster.awaitServing(1);
    byte[] data = new byte[128 << 10];
    new Random(1).nextBytes(data);
    try (TidemarkClient client = connectClient(cluster.getServers())) {
      while (getAppliedIndex(cluster, 0) < divergedIndex) {
        long _ = client.run((Transaction tx) -> tx.create(new byte[1]));
      }
      // Server 2 may have logged a few entries beyond divergedIndex.
      for (int count = 0; count < 20; count++) {
        long _ = client.run((Transaction tx) -> tx.create(data));
      }
      long _ = client.run((Transaction tx) -> tx.create(DiskFaultTest.createData(0)));
      // A restart finds a purged segment again, unless its file has been reused.
      TestCluster.waitUntil(
          "an entry that server 2 lacks is overwritten",
          () -> {
            long _ = client.run((Transaction tx) -> tx.create(DiskFaultTest.createData(1)));
            return !DamagedCopyTest.isInLog(cluster, 0, 0)
                && !DamagedCopyTest.isInLog(cluster, 1, 0);
          });
    }
  }

  private static void runOverride(String command, LocalCluster cluster, int index) {
    Path config = cluster.getDirectory().getConfigFile(index);
    runMember(SUCCESS, command, "--config", config, "--accept-data-loss");
  }

  private static TidemarkClient connectClient(String servers) {
    return TidemarkClient.builder()
        .servers(servers)
        .inMemoryCache()
        .unavailableTimeout(Duration.ofMinutes(1))
        .connect();
  }
}
