package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.DiskFaultTest.checkObjects;
import static dev.tidemark.operations.member.DiskFaultTest.createData;
import static dev.tidemark.operations.member.DiskFaultTest.createObjects;
import static dev.tidemark.operations.member.DiskFaultTest.damageObject;
import static dev.tidemark.operations.member.TestCluster.readLog;
import static dev.tidemark.operations.member.TestCluster.restartServer;
import static dev.tidemark.operations.member.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.storage.ChangeLogFiles;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store copies from a damaged primary to server 2. */
@StartsProcesses
class DamagedCopyTest {
  @TempDir Path directory;

  @Test
  void repairsCopyFromPeerAndOwnStateAndAcceptsRecordThatNobodyHas() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      List<Long> oids = createObjectsAndOutdateReceiver(cluster);
      int primary = TestCluster.waitForPrimary(cluster);
      for (int objectIndex = 0; objectIndex < 3; objectIndex++) {
        for (int serverIndex : List.of(primary, 1 - primary, 2).subList(0, objectIndex + 1)) {
          damageObject(cluster, serverIndex, objectIndex);
        }
      }

      restartServer(cluster, 2);
      cluster.stopServer(2);

      try (ObjectStore store =
          SegmentObjectStore.open(cluster.getDataDirectory(2).resolve("state/objects"))) {
        for (int index = 0; index < 2; index++) {
          assertThat(Envelope.getData(store.load(oids.get(index), store.getLastTid()).envelope()))
              .isEqualTo(createData(index));
        }
      }
      assertThat(readLog(cluster, 2)).contains("Installed the copy");

      // Without its own state, the receiver has no intact record of the second object either.
      FileTrees.deleteTree(cluster.getDataDirectory(2));
      restartServer(cluster, 2);
      checkObjects(cluster, 2, oids.subList(0, 1));
      assertThat(readLog(cluster, 2))
          .doesNotContain("Object " + oids.get(0) + " stays damaged")
          .contains("Object " + oids.get(2) + " stays damaged");
    }
  }

  @Test
  void copiesIntactObjectsIfIndexFilesOfPrimaryAreDamaged() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      List<Long> oids = createObjectsAndOutdateReceiver(cluster);
      int primary = TestCluster.waitForPrimary(cluster);
      for (Path file :
          FileTrees.listFiles(cluster.getDataDirectory(primary).resolve("state/objects"))) {
        if (file.toString().endsWith(".index")) {
          Files.write(file, new byte[(int) Files.size(file)]);
        }
      }

      restartServer(cluster, 2);

      assertThat(readLog(cluster, 2)).contains("Installed the copy");
      restartServer(cluster, 2);
      checkObjects(cluster, 2, oids);
    }
  }

  @Test
  void repairsSupersededRecordOfCopy() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      long oid = createObjects(cluster, 1).getFirst();
      try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
        client.run(
            (Transaction transaction) -> {
              transaction.store(oid, createData(1));
            });
      }
      outdateReceiver(cluster);
      damageObject(cluster, TestCluster.waitForPrimary(cluster), 0);

      restartServer(cluster, 2);
      cluster.stopServer(2);

      try (ObjectStore store =
          SegmentObjectStore.open(cluster.getDataDirectory(2).resolve("state/objects"))) {
        long supersedingTid = store.getCurrentTid(oid);
        assertThatCode(() -> store.load(oid, supersedingTid - 1))
            .as("the superseded version")
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  void copiesStandbyIfChangeFileOfPrimaryIsDamaged() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      createObjectsAndOutdateReceiver(cluster);
      Path changes =
          cluster.getDataDirectory(TestCluster.waitForPrimary(cluster)).resolve("state/changes");
      try (RandomAccessFile file =
          new RandomAccessFile(
              changes
                  .resolve(StoreFiles.listNames(Disk.SYSTEM, changes, ".changes").getFirst())
                  .toFile(),
              "rw")) {
        file.write(new byte[20]);
      }

      restartServer(cluster, 2);
      cluster.stopServer(2);

      ChangeLogFiles copy =
          new ChangeLogFiles(cluster.getDataDirectory(2).resolve("state/changes"));
      assertThat(readLog(cluster, 2)).contains("Installed the copy");
      assertThat(copy.getFloorTid()).isZero();
      assertThat(copy.visitCommits(0, copy.getLastTid(), _ -> true)).isTrue();
    }
  }

  /**
   * Returns three objects that all servers hold. Server 2 is stopped, and behind the others' logs.
   */
  private static List<Long> createObjectsAndOutdateReceiver(LocalCluster cluster) {
    List<Long> oids = createObjects(cluster, 3);
    cluster.getServerIndexes().forEach(index -> checkObjects(cluster, index, oids));
    outdateReceiver(cluster);
    return oids;
  }

  private static void outdateReceiver(LocalCluster cluster) {
    cluster.stopServer(2);
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {

      client.begin().store(TidemarkClient.ROOT_OID, createData(4)).commit();
      // A purged segment can serve a follower until its file is reused.
      waitUntil(
          "the first entry that server 2 lacks is overwritten",
          () -> {
            client.run(
                (Transaction transaction) -> {
                  transaction.store(TidemarkClient.ROOT_OID, createData(3));
                });
            return !isInLog(cluster, 0, 4) && !isInLog(cluster, 1, 4);
          });
    }
    waitForCheckpoints(cluster);
  }

  static boolean isInLog(LocalCluster cluster, int serverIndex, int objectIndex)
      throws IOException {
    String pattern = new String(createData(objectIndex), 1000, 32, StandardCharsets.ISO_8859_1);
    try {
      for (Path file :
          Disk.SYSTEM.listFiles(cluster.getDataDirectory(serverIndex).resolve("log"))) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(pattern)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException _) {
      return true; // The server has just renamed a segment.
    }
  }

  private static void waitForCheckpoints(LocalCluster cluster) {
    long lastTid;
    try (ControlClient primary =
        cluster.connect(TestCluster.waitForPrimary(cluster), Duration.ofSeconds(20))) {
      lastTid = ServerStatus.fetch(primary).lastTid();
    }
    for (int index = 0; index < 2; index++) {
      StateDirectory state = new StateDirectory(cluster.getDataDirectory(index).resolve("state"));
      waitUntil(
          "a checkpoint covers every commit",
          () -> state.readCheckpoint(new UUID(0, 0)).getLastTid() >= lastTid);
    }
  }
}
