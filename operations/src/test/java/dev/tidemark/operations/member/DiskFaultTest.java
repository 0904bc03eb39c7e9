package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.readLog;
import static dev.tidemark.operations.member.TestCluster.restartServer;
import static dev.tidemark.operations.member.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class DiskFaultTest {
  private static final int OBJECT_BYTES = 1 << 20;

  @TempDir Path directory;

  @Test
  void copiesStateToEmptyAndDamagedServerUnderLoad() throws IOException {
    try (LocalCluster cluster =
            TestCluster.configure(directory)
                .setting("replication.copy_rate", "16MiB")
                .create()
                .start();
        CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      int target = (TestCluster.waitForPrimary(cluster) + 1) % 3;
      Path data = cluster.getDataDirectory(target);
      cluster.killServer(target);
      FileTrees.deleteTree(data);
      List<Long> oids = createObjects(cluster, 24);
      load.waitForCommits(200);

      cluster.startServer(target);
      waitUntil(
          "part of the copy has arrived",
          () -> countBytes(data.resolve("copy/incoming")) >= 4 << 20);
      cluster.killServer(target);
      restartServer(cluster, target);
      assertThat(readLog(cluster, target))
          .containsPattern("[1-9]\\d{6,} bytes remain from an earlier attempt");
      checkObjects(cluster, target, oids);

      cluster.killServer(target);
      damageBothCopies(data.resolve("state/checkpoint"));
      restartServer(cluster, target);
      assertThat(readLog(cluster, target)).contains("Moved the damaged state");
      checkObjects(cluster, target, oids);
      waitUntil("the damaged state is deleted", () -> !Files.exists(data.resolve("damaged")));

      // The copied server is now needed for a majority.
      cluster.killServer((target + 1) % 3);
      load.waitForCommits(20);
      load.checkServer(cluster.getClientAddress(target));
    }
  }

  @Test
  void copiesStateOnceAlthoughThePrimaryChanges() throws IOException {
    try (LocalCluster cluster =
            TestCluster.configure(directory)
                .setting("replication.copy_rate", "4MiB")
                .create()
                .start();
        CheckedLoad load = new CheckedLoad(cluster.getServers())) {
      int primary = TestCluster.waitForPrimary(cluster);
      int target = (primary + 1) % 3;
      Path data = cluster.getDataDirectory(target);
      cluster.killServer(target);
      FileTrees.deleteTree(data);
      List<Long> oids = createObjects(cluster, 24);
      load.waitForCommits(200);

      cluster.startServer(target);
      waitUntil("the copy has begun", () -> countBytes(data.resolve("copy/incoming")) > 0);
      TestCluster.runMember(
          ExitCode.SUCCESS,
          "transfer-primary",
          (primary + 2) % 3,
          "--servers",
          cluster.getServers());
      createObjects(cluster, 4);
      cluster.awaitServing(target);
      assertThat(readLog(cluster, target)).containsOnlyOnce("Installed the copy");
      checkObjects(cluster, target, oids);
    }
  }

  @Test
  void replacesStateWhoseDamageAppearsOnlyWhileRunning() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      List<Long> oids = createObjects(cluster, 2);
      checkObjects(cluster, 0, oids);
      cluster.stopServer(0);
      for (Path file : FileTrees.listFiles(cluster.getDataDirectory(0).resolve("state/objects"))) {
        if (file.toString().endsWith(".index")) {
          Files.write(file, new byte[(int) Files.size(file)]);
        }
      }
      cluster.startServer(0);
      waitUntil("the damage stops the server", () -> cluster.getProcess(0).isEmpty());

      restartServer(cluster, 0);
      assertThat(readLog(cluster, 0)).containsPattern("Moved the damaged state.*Index file");
      checkObjects(cluster, 0, oids);
    }
  }

  @Test
  void repairsRecordFromPeerAndRefusesOneThatNobodyHas() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create().start()) {
      List<Long> oids = createObjects(cluster, 2);
      cluster.getServerIndexes().forEach(index -> checkObjects(cluster, index, oids));
      cluster.stop();
      damageObject(cluster, 0, 0);
      for (int index = 0; index < 3; index++) {
        damageObject(cluster, index, 1);
      }
      cluster.start();

      checkObjects(cluster, 0, oids.subList(0, 1));
      assertThat(readLog(cluster, 0)).contains("Replaced object " + oids.getFirst());
      assertThatThrownBy(() -> loadObject(cluster, 0, oids.getLast()))
          .isInstanceOfSatisfying(
              ControlException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.DAMAGED_RECORD));
    }
  }

  @Test
  void scrubberRepairsRecordThatNobodyLoads() throws IOException {
    try (LocalCluster cluster =
        TestCluster.configure(directory).setting("storage.scrub_interval", "1s").create().start()) {
      List<Long> oids = createObjects(cluster, 2);
      checkObjects(cluster, 0, oids);
      cluster.stopServer(0);
      damageObject(cluster, 0, 1);

      restartServer(cluster, 0);

      waitUntil(
          "the record is replaced",
          () -> readLog(cluster, 0).contains("Replaced object " + oids.getLast()));
      cluster.killServer(1);
      cluster.killServer(2);
      assertThat(Envelope.getData(loadObject(cluster, 0, oids.getLast()))).isEqualTo(createData(1));
    }
  }

  @Test
  void scrubberReadsRecordOfDelete() throws IOException {
    try (EmbeddedServer server =
            EmbeddedServer.start(directory, Map.of("storage.scrub_interval", "1s"));
        TidemarkClient client = server.createClientBuilder().connect()) {
      long oid = client.allocateOids(1);
      client.begin().store(oid, new byte[1]).commit();
      client.begin().delete(oid).commit();
      server.getServer().getCore().takeCheckpoint();
      Path segment =
          new ClusterDirectory(directory)
              .getServerDirectory(0)
              .resolve("data/state/objects/00000001.segment");

      Files.write(segment, new byte[4096]);

      waitUntil(
          "the scrubber counts the damage",
          () -> server.getServer().getCore().getCounters().damagedRecords.sum() > 0);
    }
  }

  @Test
  void keepsDamagedStateWhenNoPeerAnswers() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).serverCount(1).create().start()) {
      cluster.stop();
      Path checkpoint = cluster.getDataDirectory(0).resolve("state/checkpoint");
      damageBothCopies(checkpoint);
      assertThatThrownBy(cluster::start)
          .isInstanceOfSatisfying(
              CommandException.class,
              failure -> assertThat(failure.getExitCode()).isEqualTo(ExitCode.CORRUPTION))
          .hasMessageContaining("nothing was changed");
      assertThat(checkpoint).hasContent("damaged");
    }
  }

  /** The change log holds the commits that the log has lost, although no checkpoint does. */
  @Test
  void singleServerRefusesDamagedLogUntilForcedRecovery() throws IOException {
    try (LocalCluster cluster =
        TestCluster.configure(directory)
            .setting("storage.checkpoint_interval", "1h")
            .serverCount(1)
            .create()
            .start()) {
      List<Long> oids = createObjects(cluster, 1);
      cluster.stop();
      cluster.start();
      try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
        client.begin().store(TidemarkClient.ROOT_OID, createData(2)).commit();
        // This fills a block of the change log, which is then written.
        Transaction transaction = client.begin();
        for (int count = 0; count < 40_000; count++) {
          transaction.create(new byte[0]);
        }
        transaction.commit();
      }
      cluster.killServer(0);
      TestCluster.simulateReboot(cluster, 0);
      damageFiles(cluster.getDataDirectory(0).resolve("log"), 2);

      assertThatThrownBy(cluster::start).hasMessageContaining("tidemark member recover");

      String config = "--config=" + cluster.getDirectory().getConfigFile(0);
      TestCluster.runMember(ExitCode.SUCCESS, "recover", config, "--accept-data-loss");
      cluster.start();
      checkObjects(cluster, 0, oids);
      checkObjects(cluster, 0, createObjects(cluster, 1));
    }
  }

  @Test
  void fullDiskRefusesCommitsServesReadsAndRecovers() {
    try (EmbeddedServer server = EmbeddedServer.start(directory, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      long oid =
          client.run(
              (Transaction transaction) -> {
                return transaction.create(new byte[] {1});
              });
      server.setDiskFull(true);
      waitUntil("commits are refused", () -> findRefusal(client, oid) != null);
      assertThat(findRefusal(client, oid)).hasMessageContaining("DISK_FULL");
      try (TidemarkClient reader = server.createClientBuilder().connect();
          Transaction transaction = reader.beginLatest()) {
        assertThat(transaction.load(oid)).containsExactly(1);
      }
      server.setDiskFull(false);
      waitUntil("commits are accepted", () -> findRefusal(client, oid) == null);
    }
  }

  /** Writes to /dev/full fail with ENOSPC, as on a disk that another program has just filled. */
  @Test
  void writeThatFindsTheDiskFullWaitsWhileReadsContinue() throws IOException {
    try (EmbeddedServer server =
            EmbeddedServer.start(directory, Map.of("storage.checkpoint_interval", "200ms"));
        TidemarkClient client = server.createClientBuilder().connect()) {
      long oid = client.allocateOids(1);
      long tid = client.begin().store(oid, new byte[] {1}).commit();
      Path link =
          new ClusterDirectory(directory)
              .getServerDirectory(0)
              .resolve("data/state/checkpoint.tmp");
      await()
          .ignoreException(FileAlreadyExistsException.class)
          .until(() -> Files.isSymbolicLink(Files.createSymbolicLink(link, Path.of("/dev/full"))));

      waitUntil("commits are refused", () -> findRefusal(client, oid) != null);
      assertThat(server.getServer().getFailure()).isNotDone();
      assertThat(findRefusal(client, oid)).hasMessageContaining("DISK_FULL");
      try (TidemarkClient reader = server.createClientBuilder().connect();
          Transaction transaction = reader.beginLatest()) {
        assertThat(transaction.getStartTid(oid)).isGreaterThanOrEqualTo(tid);
      }

      Files.delete(link);
      waitUntil("commits are accepted", () -> findRefusal(client, oid) == null);
      assertThat(server.getServer().getFailure()).isNotDone();
    }
  }

  private static TidemarkException findRefusal(TidemarkClient client, long oid) {
    try (Transaction transaction = client.begin()) {
      transaction.store(oid, new byte[] {1}).commit();
      return null;
    } catch (TidemarkException refusal) {
      return refusal;
    }
  }

  static List<Long> createObjects(LocalCluster cluster, int count) {
    List<Long> oids = new ArrayList<>();
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      while (oids.size() < count) {
        oids.add(
            client.run(
                (Transaction transaction) -> {
                  return transaction.create(createData(oids.size()));
                }));
      }
    }
    return oids;
  }

  static void checkObjects(LocalCluster cluster, int serverIndex, List<Long> oids) {
    for (int index = 0; index < oids.size(); index++) {
      long oid = oids.get(index);
      waitUntil(
          "object " + oid + " is applied", () -> loadObject(cluster, serverIndex, oid) != null);
      assertThat(Envelope.getData(loadObject(cluster, serverIndex, oid)))
          .isEqualTo(createData(index));
    }
  }

  /** Loads on a control connection, which unlike a client never moves to another server. */
  static byte[] loadObject(LocalCluster cluster, int index, long oid) {
    try (ControlClient server = cluster.connect(index, Duration.ofSeconds(20))) {
      return server
          .call(new Load(ServerStatus.fetch(server).lastTid(), new long[] {oid}), Loaded.class)
          .versions()
          .getFirst()
          .envelope();
    }
  }

  /** Flips bits in the stored copy of an object, whose random bytes no store can compress. */
  static void damageObject(LocalCluster cluster, int serverIndex, int objectIndex)
      throws IOException {
    damageFiles(cluster.getDataDirectory(serverIndex).resolve("state/objects"), objectIndex);
  }

  private static void damageBothCopies(Path file) throws IOException {
    Files.writeString(file, "damaged");
    Files.writeString(MirroredFiles.getMirror(file), "damaged");
  }

  private static void damageFiles(Path root, int objectIndex) throws IOException {
    String pattern = new String(createData(objectIndex), 1000, 32, StandardCharsets.ISO_8859_1);
    int damagedCount = 0;
    for (Path file : FileTrees.listFiles(root)) {
      byte[] bytes = Files.readAllBytes(file);
      int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(pattern);
      if (offset >= 0) {
        bytes[offset] ^= 1;
        bytes[offset + 5000] ^= 1; // The log's parity repairs one block.
        Files.write(file, bytes);
        damagedCount++;
      }
    }
    assertThat(damagedCount).isPositive();
  }

  private static long countBytes(Path root) throws IOException {
    return Files.exists(root)
        ? FileTrees.listFiles(root).stream().mapToLong(file -> file.toFile().length()).sum()
        : 0;
  }

  static byte[] createData(int index) {
    byte[] data = new byte[OBJECT_BYTES];
    new SplittableRandom(index).nextBytes(data);
    return data;
  }
}
