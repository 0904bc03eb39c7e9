package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.StoredCommit.StoredVersion;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  @TempDir Path directory;
  private EmbeddedServer server;
  private TidemarkClient client;

  @BeforeEach
  void startServer() {
    server = EmbeddedServer.start(directory.resolve("cluster"), Map.of());
    client = server.createClientBuilder().connect();
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void followingBackupExitsAtDamageToAnEarlierFile() throws Exception {
    Path backup = directory.resolve("backup");
    assertThat(runBackup()).isZero();
    long firstTid = TestBackups.readManifest(backup).position().tid();
    storeText(TidemarkClient.ROOT_OID, "increment");
    FutureTask<CommandOutcome> run =
        new FutureTask<>(
            () ->
                CommandOutcome.runCommand(
                    new BackupCommand(),
                    "--servers",
                    server.getAddress(),
                    "--output",
                    backup,
                    "--follow"));
    Thread.ofPlatform().start(run);
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> TestBackups.readManifest(backup).position().tid() > firstTid);
      Path file =
          backup.resolve(
              TestBackups.listFiles(backup).stream()
                  .map(ArchiveFile::name)
                  .filter(name -> name.endsWith("checkpoint"))
                  .findFirst()
                  .orElseThrow());
      byte[] content = Files.readAllBytes(file);
      content[0] ^= 1;
      Files.write(file, content, StandardOpenOption.WRITE);

      run.get(1, TimeUnit.MINUTES).assertFailure(ExitCode.CORRUPTION, "fails its checksum");
    } finally {
      run.cancel(true);
    }
  }

  @Test
  void refusesBaseWithDamagedCurrentRecordUntilItIsSuperseded() throws IOException {
    storeText(TidemarkClient.ROOT_OID, "to be damaged");
    storeText(client.allocateOids(1), "intact");
    server.getServer().getCore().takeCheckpoint();
    for (Path file : FileTrees.listFiles(directory.resolve("cluster"))) {
      if (file.toString().endsWith(".segment")) {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        Files.writeString(
            file,
            content.replace("to be damaged", "is now broken"),
            StandardCharsets.ISO_8859_1,
            StandardOpenOption.WRITE);
      }
    }

    assertThat(runBackup()).isEqualTo(ExitCode.CORRUPTION.getCode());
    storeText(TidemarkClient.ROOT_OID, "replaced");
    assertThat(runBackup()).isZero();
  }

  @Test
  void restoresWhileTheBackupExtendsItsLastIncrement() throws IOException {
    assertThat(runBackup()).isZero();
    long targetTid = storeText(TidemarkClient.ROOT_OID, "before the restore");
    assertThat(runBackup()).isZero();
    StateDirectory state = new StateDirectory(directory.resolve("restored"));

    try (Repository repository = TestBackups.openRepository(directory.resolve("backup"))) {
      BackupManifest manifest = BackupManifest.readFrom(repository);
      storeText(TidemarkClient.ROOT_OID, "during the restore");
      assertThat(runBackup()).isZero();
      new StateRestorer(repository, manifest, targetTid).restoreInto(state);
    }

    try (ObjectStore store = SegmentObjectStore.open(state.getObjectsDirectory())) {
      assertThat(store.getCurrentTid(TidemarkClient.ROOT_OID)).isEqualTo(targetTid);
    }
  }

  @Test
  void catchesUpInIncrementsOfWholeCommitsThatSpanPages() throws Exception {
    assertThat(runBackup()).isZero();
    int objectCount = 100;
    long firstOid = client.allocateOids(objectCount);
    List<Long> tids = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      Transaction transaction = client.begin();
      for (int index = objectCount - 1; index >= 0; index--) {
        transaction.store(firstOid + index, createData(round, index));
      }
      tids.add(transaction.commit());
    }
    ConnectionOptions options = new ConnectionOptions();
    Commands.createCommandLine(options).parseArgs("--servers", server.getAddress());

    try (Cluster cluster = new Cluster(options, "backup");
        Repository repository = TestBackups.openRepository(directory.resolve("backup"));
        ManifestWriter manifestWriter = new ManifestWriter(repository);
        IncrementWriter writer = new IncrementWriter(cluster, manifestWriter, 1)) {
      writer.addIncrements();
      List<Increment> increments = TestBackups.readIncrements(directory.resolve("backup"));
      assertThat(increments).extracting(Increment::lastTid).isEqualTo(tids);
      for (int round = 0; round < tids.size(); round++) {
        List<StoredCommit> commits = new ArrayList<>();
        increments.get(round).forEachCommit(repository, commits::add);
        assertThat(commits).extracting(StoredCommit::tid).containsExactly(tids.get(round));
        List<StoredVersion> objects = commits.getFirst().versions();
        assertThat(objects).hasSize(objectCount);
        for (int index = 0; index < objectCount; index++) {
          assertThat(objects.get(index).oid()).isEqualTo(firstOid + index);
          assertThat(Envelope.getData(objects.get(index).envelope()))
              .isEqualTo(createData(round, index));
        }
      }
    }
  }

  /** Incompressible, and in part larger than a scanner's buffer. */
  private static byte[] createData(int round, int index) {
    byte[] data = new byte[index % 10 == 0 ? 300_000 : 80_000];
    new SplittableRandom(1000L * round + index).nextBytes(data);
    return data;
  }

  @Test
  void restoresToATimeWhileTheClockIsAheadAndKeepsTidsNearIt() {
    storeText(TidemarkClient.ROOT_OID, "before the step");
    assertThat(runBackup()).isZero();
    server.setClockOffset(Duration.ofDays(365));
    long expectedTid = storeText(TidemarkClient.ROOT_OID, "during the step");
    server.setClockOffset(Duration.ZERO);
    Instant time = Instant.now();
    storeText(TidemarkClient.ROOT_OID, "too late");
    assertThat(runBackup()).isZero();

    assertThat(Tids.toInstant(expectedTid)).isBefore(time);
    assertThat(runRestore(time)).startsWith("Restored through TID " + expectedTid);
  }

  @Test
  void refusesATimeWhileAStandaloneServersClockIsBehind() {
    storeText(TidemarkClient.ROOT_OID, "before the step");
    server.setClockOffset(Duration.ofHours(-1));
    storeText(TidemarkClient.ROOT_OID, "good");
    Instant time = Instant.now();
    storeText(TidemarkClient.ROOT_OID, "bad");
    server.setClockOffset(Duration.ZERO);
    storeText(TidemarkClient.ROOT_OID, "after the correction");
    assertThat(runBackup()).isZero();

    assertThat(runRestore(time)).contains("a clock was wrong", "A TID can be given");
    assertThat(directory.resolve("restored")).doesNotExist();
  }

  @Test
  void refusesNumbersThatAreNoTidsAndTargetsBeforeTheFirstCommit() {
    Instant emptyTime = Instant.now();
    long firstTid = storeText(TidemarkClient.ROOT_OID, "first");
    assertThat(runBackup()).isZero();
    long secondTid = storeText(TidemarkClient.ROOT_OID, "second");
    assertThat(runBackup()).isZero();

    Instant now = Instant.now();
    for (Object target :
        List.of(
            now.getEpochSecond(),
            now.toEpochMilli(),
            "20270108",
            "20270108133000",
            "20270108133000123",
            0,
            firstTid - 1,
            emptyTime)) {
      assertThat(runRestore(target)).contains("--to: cannot restore to");
    }
    assertThat(directory.resolve("restored")).doesNotExist();
    assertThat(runRestore(secondTid - 1)).startsWith("Restored through TID " + (secondTid - 1));
  }

  private String runRestore(Object target) {
    StringWriter output = new StringWriter();
    Commands.createCommandLine(new RestoreCommand())
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(
            "--input=" + directory.resolve("backup"),
            "--directory=" + directory.resolve("restored"),
            "--to=" + target);
    return output.toString();
  }

  private long storeText(long oid, String text) {
    return client.begin().store(oid, text.getBytes(StandardCharsets.UTF_8)).commit();
  }

  private int runBackup() {
    return Commands.createCommandLine(new BackupCommand())
        .execute(
            "--servers", server.getAddress(), "--output", directory.resolve("backup").toString());
  }
}
