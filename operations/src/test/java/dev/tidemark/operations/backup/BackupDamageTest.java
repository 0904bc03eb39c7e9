package dev.tidemark.operations.backup;

import static dev.tidemark.operations.backup.TestBackups.createStorageProxy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.BackupWriter.Schedule;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.operations.repository.DirectoryStorage;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever file is damaged, a run either deletes nothing or leaves a backup that restores. */
class BackupDamageTest {
  enum Damage {
    DELETED,
    TRUNCATED,
    CHANGED;

    void damageFile(Path file) throws IOException {
      byte[] content = Files.readAllBytes(file);
      Files.delete(file);
      if (this != DELETED && content.length > 0) {
        content[content.length / 2] ^= 1;
        Files.write(file, this == CHANGED ? content : Arrays.copyOf(content, content.length / 2));
      }
    }
  }

  @TempDir Path directory;
  private Path backup;
  private BackupFixture fixture;

  @BeforeEach
  void startServer() {
    backup = directory.resolve("backup");
    fixture = new BackupFixture(directory, backup.toString(), List.of());
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource
  void retentionKeepsARestorableBackupAtDamageOfAnyFile(Damage damage) throws IOException {
    long tid = createTwoBases();
    Path original = Files.move(backup, directory.resolve("original"));

    for (ArchiveFile file : TestBackups.listFiles(original)) {
      FileTrees.deleteTree(backup);
      for (Path path : FileTrees.listFiles(original)) {
        Path copy = backup.resolve(original.relativize(path));
        Files.createDirectories(copy.getParent());
        Files.copy(path, copy);
      }
      damage.damageFile(backup.resolve(file.name()));

      fixture.runBackup("--retention=0s").assertFailure(ExitCode.CORRUPTION, file.name());
      assertThat(TestBackups.listFiles(backup)).isEqualTo(TestBackups.listFiles(original));
      CommandOutcome merge = fixture.runMerge("--retention=0s");
      if (TestBackups.listFiles(backup).contains(file)) {
        merge.assertFailure(ExitCode.CORRUPTION, file.name());
        assertThat(TestBackups.listFiles(backup)).isEqualTo(TestBackups.listFiles(original));
      } else {
        merge.assertSuccess();
      }
      fixture.assertRestores(tid);
    }
  }

  @Test
  void runFailsIfTheStorageChangesAnyKindOfFileThatItWrites() throws Exception {
    long restorableTid = createTwoBases();
    List<Base> bases = TestBackups.readManifest(backup).bases();
    List<String> kinds =
        TestBackups.listFiles(backup).stream()
            .map(file -> getKind(file.name()))
            .distinct()
            .toList();

    for (String kind : kinds) {
      fixture.storeText("before damage to " + kind);
      BackupStorage local = new DirectoryStorage(backup);
      BackupStorage storage =
          createStorageProxy(
              (_, method, arguments) -> {
                Object result = method.invoke(local, arguments);
                if (method.getName().equals("writeFile")
                    && getKind((String) arguments[0]).equals(kind)) {
                  Damage.CHANGED.damageFile(backup.resolve((String) arguments[0]));
                }
                return result;
              });
      Schedule schedule = new Schedule(Duration.ZERO, Duration.ZERO);

      assertThatThrownBy(
              () -> fixture.runWriter(storage, schedule, true, BackupWriter::updateBackup), kind)
          .hasMessageContaining("is damaged");

      assertThat(TestBackups.readManifest(backup).bases()).isEqualTo(bases);
    }
    fixture.assertRestores(restorableTid);
  }

  /** Removes the tokens and numbers from {@code name}. */
  private static String getKind(String name) {
    return name.replaceAll("\\p{XDigit}{8,}", "");
  }

  @Test
  void runFailsIfTheStorageChangesItsManifest() {
    BackupStorage local = new DirectoryStorage(backup);
    BackupStorage storage =
        createStorageProxy(
            (_, method, arguments) -> {
              if (method.getName().equals("tryReplaceFile")) {
                byte[] content = (byte[]) arguments[1];
                arguments[1] = Arrays.copyOf(content, content.length / 2);
              }
              return method.invoke(local, arguments);
            });

    assertThatThrownBy(
            () ->
                fixture.runWriter(
                    storage, new Schedule(null, null), true, BackupWriter::updateBackup))
        .hasMessageContaining("manifest.json is damaged");
  }

  @Test
  void timeAfterTheOldestBaseNeedsNoneOfItsFiles() throws IOException {
    createTwoBases();
    long tid = fixture.storeText("before the time");
    Instant time = Instant.now();
    fixture.storeText("after the time");
    fixture.runBackup().assertSuccess();
    Base oldest = TestBackups.readManifest(backup).getOldestBase();
    for (BaseFile file : oldest.readFiles(TestBackups.openRepository(backup))) {
      Files.delete(backup.resolve(file.file().name()));
    }

    fixture.assertRestores(tid);
    fixture.runRestore("--to=" + time).assertSuccess();
    fixture.assertRestoredState(tid);
  }

  /** Release 0.4 could write such a base. */
  @Test
  void restoreAvoidsOrReportsABaseOfADamagedStore() throws Exception {
    long tid = createTwoBases();
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      List<Base> bases = new ArrayList<>(writer.getManifest().bases());
      Base newest = bases.removeLast();
      List<BaseFile> files = new ArrayList<>();
      for (BaseFile file : newest.readFiles(repository)) {
        byte[] content = breakText(repository.readFile(file.file()), "second base");
        files.add(
            new BaseFile(
                file.path(),
                "",
                repository.writeFile(
                    FileNames.createBaseName(file.path()), output -> output.write(content))));
      }
      Base damaged =
          new Base(newest.firstTid(), newest.lastTid(), 0, new PagedList<>(List.of(), files));
      writer.updateManifest(
          manifest -> manifest.withBases(bases, manifest.pendingFiles()).addBase(damaged));
      fixture.assertRestores(tid);

      writer.updateManifest(
          manifest -> manifest.withBases(List.of(damaged), manifest.pendingFiles()));
    }

    fixture
        .runRestore()
        .assertFailure(ExitCode.CORRUPTION, "object 0", "other objects are restored");
  }

  @Test
  void damagedOldVersionOnTheOnlyServerLeavesAGap() throws IOException {
    fixture.runBackup().assertSuccess();
    long damagedTid = fixture.storeText("superseded version");
    long tid = fixture.storeText("current version");
    restartAtCheckpoint();
    for (Path file : FileTrees.listFiles(directory.resolve("cluster"))) {
      if (file.toString().endsWith(".segment")) {
        Files.write(
            file,
            breakText(Files.readAllBytes(file), "superseded version"),
            StandardOpenOption.WRITE);
      }
    }

    fixture.runBackup().assertSuccess();

    fixture.runRestore().assertSuccess();
    fixture.assertRestoredState(tid);
    fixture.runRestore("--to=" + damagedTid).assertFailure(ExitCode.USAGE, "only the two ends");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void baseStartsAtTheVersionWhoseHeaderWasRepaired(boolean interrupted) throws Exception {
    long lostTid = fixture.storeText("lost version");
    long repairedTid = storeTextAndRepairItsHeader("repaired version");
    long lastTid = fixture.storeText("current version");
    if (interrupted) {
      fixture.runBackup().assertSuccess();
      try (Repository repository = TestBackups.openRepository(backup);
          ManifestWriter writer = new ManifestWriter(repository)) {
        writer.updateManifest(
            manifest -> manifest.withBases(List.of(), manifest.getOldestBase().files()));
      }
    }

    fixture.runBackup().assertSuccess();

    assertThat(TestBackups.readManifest(backup).getOldestBase().firstTid()).isEqualTo(repairedTid);
    fixture.runRestore("--to=" + lostTid).assertFailure(ExitCode.USAGE, "the backup covers");
    fixture.assertRestores(repairedTid);
    fixture.assertRestores(lastTid);
  }

  @Test
  void restoreUsesALaterBaseWithALongerHistory() throws Exception {
    long earlyTid = fixture.storeText("before both bases");
    long lastTid = createTwoBases();
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      List<Base> bases = new ArrayList<>(writer.getManifest().bases());
      assertThat(bases.getLast().firstTid()).isLessThanOrEqualTo(earlyTid);
      // The repair of a header gives a base such a firstTid.
      Base oldest = bases.getFirst();
      bases.set(0, new Base(earlyTid + 1, oldest.lastTid(), oldest.timeMicros(), oldest.files()));
      writer.updateManifest(manifest -> manifest.withBases(bases, manifest.pendingFiles()));
    }

    fixture.assertRestores(earlyTid);
    fixture.assertRestores(lastTid);
  }

  /** Returns the TID of {@code text} after the store has deleted the damaged segment. */
  private long storeTextAndRepairItsHeader(String text) throws IOException {
    // Each restart ends a segment, so the damaged one has no other record.
    restartAtCheckpoint();
    long tid = fixture.storeText(text);
    restartAtCheckpoint();
    ObjectStore store = fixture.server.getServer().getReplica().getStore();
    Version version = store.load(TidemarkClient.ROOT_OID, tid);
    List<Path> damagedFiles = new ArrayList<>();
    for (Path file : FileTrees.listFiles(directory.resolve("cluster"))) {
      if (file.toString().endsWith(".segment")
          && Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
        damagedFiles.add(Files.write(file, new byte[Long.BYTES], StandardOpenOption.WRITE));
      }
    }
    assertThat(damagedFiles).hasSize(1);
    // A file with a second link is deleted at once instead of being kept for reuse.
    Files.createLink(directory.resolve("damaged-link"), damagedFiles.getFirst());
    store.repair(version);
    store.sync();
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.notExists(damagedFiles.getFirst()));
    return tid;
  }

  private void restartAtCheckpoint() {
    fixture.server.getServer().getCore().takeCheckpoint();
    fixture.server.restart();
  }

  /** Returns the last TID, which the second base and the increments both hold. */
  private long createTwoBases() {
    fixture.storeText("first base");
    fixture.runBackup().assertSuccess();
    long tid = fixture.storeText("second base");
    fixture.runBackup("--base-interval=0s").assertSuccess();
    return tid;
  }

  private static byte[] breakText(byte[] content, String text) {
    return new String(content, StandardCharsets.ISO_8859_1)
        .replace(text, "?".repeat(text.length()))
        .getBytes(StandardCharsets.ISO_8859_1);
  }
}
