package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.readLog;
import static dev.tidemark.operations.member.TestCluster.runMember;
import static dev.tidemark.operations.member.TestCluster.waitUntil;
import static dev.tidemark.server.command.ExitCode.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.server.status.CopyStatus;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store copies that leave out all history. */
@StartsProcesses
class PartialHistoryTest {
  @TempDir Path directory;

  @Test
  void copySurvivesItsSourceAndReadsOldSnapshotsFromPeers() throws IOException {
    try (LocalCluster cluster =
            TestCluster.configure(directory)
                .readReplicaCount(1)
                .setting("replication.copy_history_size", "0B")
                .setting("replication.copy_rate", "8MiB")
                .create()
                .start();
        CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      List<Long> oids = DiskFaultTest.createObjects(cluster, 16);
      long oid = oids.removeLast();
      List<Long> tids = writeVersions(cluster, oid);

      startEmpty(cluster, 3);
      waitUntil(
          "half of the copy has arrived",
          () -> findCopy(cluster, 3).filter(copy -> copy.progress().fraction() > 0.5).isPresent());
      int sourceId = findCopy(cluster, 3).orElseThrow().sourceId();
      cluster.killServer(sourceId);
      cluster.awaitServing(3);

      assertThat(readLog(cluster, 3))
          .containsPattern(
              Pattern.compile("from server [^%s]; [1-9]\\d{6,} bytes remain".formatted(sourceId)));
      DiskFaultTest.checkObjects(cluster, 3, oids);
      assertThat(cluster.findStatus(3).orElseThrow().historyFloorTid())
          .isGreaterThanOrEqualTo(tids.getLast());
      checkHistory(cluster, 3, oid, tids);
      assertThat(readLog(cluster, 3)).doesNotContain("Replaced object");
      load.waitForCommits(20);
      load.checkServer(cluster.getClientAddress(3));
    }
  }

  @Test
  void onlyOneVoterLeavesOutTheHistory() {
    try (LocalCluster cluster = startCluster()) {
      long oid = DiskFaultTest.createObjects(cluster, 1).getFirst();
      List<Long> tids = writeVersions(cluster, oid);

      List<Boolean> hasFloors = new ArrayList<>();
      for (int index : cluster.getServerIndexes()) {
        startEmpty(cluster, index);
        cluster.awaitServing(index);
        ServerStatus status = cluster.findStatus(index).orElseThrow();
        hasFloors.add(status.historyFloorTid() > status.horizonTid());
      }

      assertThat(hasFloors).containsExactly(true, false, false);
      cluster.getServerIndexes().forEach(index -> checkHistory(cluster, index, oid, tids));
    }
  }

  /** Bug 540. */
  @Test
  void deadMemberDoesNotBlockCopyFromPrimaryWithoutHistory() {
    try (LocalCluster cluster = startCluster()) {
      long oid = DiskFaultTest.createObjects(cluster, 1).getFirst();
      writeVersions(cluster, oid);
      startEmpty(cluster, 0);
      cluster.awaitServing(0);
      cluster.stopServer(1);
      writeVersions(cluster, oid);
      waitForPurge(cluster, 1);
      cluster.killServer(2);

      // Only server 0 has the newest commits, and it cannot commit until server 1 has its copy.
      TestCluster.restartServer(cluster, 1);

      try (TidemarkClient client = CheckedLoad.connect(cluster.getClientAddress(1))) {
        client.begin().store(oid, DiskFaultTest.createData(1)).commit();
      }
    }
  }

  /** Bug 541. */
  @Test
  void historySurvivesReplacementOfAllVotersByServersAddedTogether() {
    try (LocalCluster cluster = startCluster()) {
      long oid = DiskFaultTest.createObjects(cluster, 1).getFirst();
      List<Long> tids = writeVersions(cluster, oid);
      waitForPurge(cluster, -1);
      List<Integer> addedIds = List.of(3, 4, 5);
      addedIds.forEach(id -> TestCluster.addMember(cluster, directory, id));
      addedIds.forEach(cluster::startServer);
      addedIds.forEach(cluster::awaitServing);

      for (int id : addedIds) {
        runMember(SUCCESS, "replace", id - 3, "--with", id, "--servers=" + cluster.getServers());
      }

      addedIds.forEach(id -> checkHistory(cluster, id, oid, tids));
    }
  }

  private LocalCluster startCluster() {
    return TestCluster.configure(directory)
        .setting("replication.copy_history_size", "0B")
        .create()
        .start();
  }

  private static List<Long> writeVersions(LocalCluster cluster, long oid) {
    List<Long> tids = new ArrayList<>();
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      for (int index = 0; index < 3; index++) {
        tids.add(client.begin().store(oid, DiskFaultTest.createData(100 + index)).commit());
      }
    }
    return tids;
  }

  private static void startEmpty(LocalCluster cluster, int index) {
    cluster.stopServer(index);
    FileTrees.deleteTree(cluster.getDataDirectory(index));
    waitForPurge(cluster, index);
    cluster.startServer(index);
  }

  /** Commits until only the log of {@code stoppedIndex} may have the last of the versions. */
  private static void waitForPurge(LocalCluster cluster, int stoppedIndex) {
    waitUntil(
        "the others have purged the first entries",
        () -> {
          try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
            client.begin().store(TidemarkClient.ROOT_OID, DiskFaultTest.createData(99)).commit();
          }
          for (int other : cluster.getServerIndexes()) {
            if (other != stoppedIndex && DamagedCopyTest.isInLog(cluster, other, 102)) {
              return false;
            }
          }
          return true;
        });
  }

  private static Optional<CopyStatus> findCopy(LocalCluster cluster, int index) {
    return cluster.findStatus(index).map(ServerStatus::copy);
  }

  private static void checkHistory(LocalCluster cluster, int index, long oid, List<Long> tids) {
    try (TidemarkClient client = CheckedLoad.connect(cluster.getClientAddress(index))) {
      for (int version = 0; version < tids.size(); version++) {
        try (ReadTransaction past = client.beginAt(tids.get(version))) {
          assertThat(past.load(oid)).isEqualTo(DiskFaultTest.createData(100 + version));
        }
      }
      assertThat(client.getHistory().listRevisions(oid)).hasSize(1 + tids.size());
    }
  }
}
