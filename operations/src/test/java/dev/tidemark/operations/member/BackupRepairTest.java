package dev.tidemark.operations.member;

import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static dev.tidemark.server.command.ExitCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup reads only server 0, which lacks a version that another member has. */
@StartsProcesses
class BackupRepairTest {
  private static final String NO_GAPS = "\"gaps\":[]";

  @TempDir Path directory;
  @TempDir Path backup;
  private LocalCluster cluster;
  private long oid;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.configure(directory).create().start();
    TestCluster.waitUntil(
        "the log may hold deltas",
        () ->
            cluster
                .findStatus(0)
                .filter(status -> status.formatLevel() >= FormatLevels.RELEASE_0_5)
                .isPresent());
    oid = DiskFaultTest.createObjects(cluster, 1).getFirst();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Bug 1220. The larger version is sent in parts. */
  @ParameterizedTest
  @ValueSource(ints = {8000, 3 << 20})
  void supersededVersionComesFromAPeer(int sizeBytes) throws IOException {
    runBackup(SUCCESS);
    storeVersion(1, sizeBytes);
    storeVersion(2, sizeBytes);
    damageVersion(0, 1);

    assertThat(runBackup(SUCCESS)).containsIgnoringWhitespaces(NO_GAPS);
  }

  /** Bug 1221. */
  @Test
  void deltaOfADamagedVersionComesFromAPeer() throws IOException {
    byte[] data = storeVersion(1, 8000);
    runBackup(SUCCESS);
    cluster.stopServer(0);
    DiskFaultTest.damageObject(cluster, 0, 1);
    data[0]++;
    storeData(data);
    TestCluster.restartServer(cluster, 0);

    assertThat(runBackup(SUCCESS)).containsIgnoringWhitespaces(NO_GAPS);
  }

  @Test
  void noGapIsRecordedWhileTheIntactMemberIsDown() throws IOException {
    runBackup(SUCCESS);
    storeVersion(1, 8000);
    storeVersion(2, 8000);
    damageVersion(0, 1);
    damageVersion(1, 1);
    cluster.stopServer(2);

    runBackup(UNAVAILABLE);

    TestCluster.restartServer(cluster, 2);
    assertThat(runBackup(SUCCESS)).containsIgnoringWhitespaces(NO_GAPS);
  }

  private byte[] storeVersion(int dataIndex, int sizeBytes) {
    byte[] data = new byte[sizeBytes];
    new SplittableRandom(dataIndex).nextBytes(data);
    storeData(data);
    return data;
  }

  private void storeData(byte[] data) {
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      client.beginLatest().close();
      client.run(
          (Transaction transaction) -> {
            transaction.store(oid, data);
          });
      long tid = client.getLastTid();
      TestCluster.waitUntil(
          "the running servers have applied the version",
          () ->
              cluster.getServerIndexes().stream()
                  .filter(index -> cluster.getProcess(index).isPresent())
                  .allMatch(
                      index ->
                          cluster
                              .findStatus(index)
                              .filter(status -> status.lastTid() >= tid)
                              .isPresent()));
    }
  }

  private void damageVersion(int serverIndex, int dataIndex) throws IOException {
    cluster.stopServer(serverIndex);
    DiskFaultTest.damageObject(cluster, serverIndex, dataIndex);
    TestCluster.restartServer(cluster, serverIndex);
  }

  private String runBackup(ExitCode expectedCode) {
    return TestCluster.runCommand(
        new BackupCommand(),
        expectedCode,
        "--servers",
        cluster.getClientAddress(0),
        "--output",
        backup,
        "--format=json");
  }
}
