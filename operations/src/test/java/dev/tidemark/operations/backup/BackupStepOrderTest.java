package dev.tidemark.operations.backup;

import static dev.tidemark.operations.backup.TestBackups.createStorageProxy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.operations.backup.BackupWriter.Schedule;
import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.operations.repository.DirectoryStorage;
import dev.tidemark.operations.repository.Repository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run is safe wherever it ends or pauses, and no long step delays its increments. */
class BackupStepOrderTest {
  private static final Schedule NEW_BASE_ONLY = new Schedule(Duration.ZERO, Duration.ZERO);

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

  @Test
  void noManifestListsABaseThatIsAheadOfTheIncrements() throws Exception {
    BackupStorage local = new DirectoryStorage(backup);
    BackupStorage storage =
        createStorageProxy(
            (_, method, arguments) -> {
              Object result = method.invoke(local, arguments);
              if (method.getName().equals("tryReplaceFile")) {
                BackupManifest manifest = TestBackups.readManifest(backup);
                assertThat(manifest.bases())
                    .allMatch(base -> base.computeReplayTid() <= manifest.position().tid());
                fixture.storeText("ahead of the increments");
              }
              return result;
            });

    fixture.runWriter(storage, NEW_BASE_ONLY, true, BackupWriter::updateBackup);

    fixture.assertRestores(TestBackups.readManifest(backup).position().tid());
  }

  /** Release 0.4 could end after it had listed such a base. */
  @Test
  void baseThatIsAheadOfTheIncrementsIsNotKept() throws Exception {
    fixture.runBackup().assertSuccess();
    BackupManifest earlier = TestBackups.readManifest(backup);
    long tid = fixture.storeText("only in the base");
    fixture.runBackup("--base-interval=0s").assertSuccess();
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      writer.updateManifest(manifest -> earlier.addBase(manifest.bases().getLast()));
    }

    fixture.runBackup().assertSuccess();

    assertThat(TestBackups.readManifest(backup).bases()).isEqualTo(earlier.bases());
    fixture.assertRestores(tid);
  }

  /** A server's checkpoint stays behind while it logs a large commit in parts. */
  @Test
  void timeSelectsTheCommitsBetweenACheckpointAndTheFirstIncrement() throws Exception {
    long checkpointTid = fixture.storeText("at the checkpoint");
    long tid = fixture.storeText("before the first increment");
    fixture.runBackup().assertSuccess();
    Instant time = Instant.now();
    fixture.storeText("after the time");
    fixture.runBackup().assertSuccess();
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      Base base = writer.getManifest().getOldestBase();
      Base behind = new Base(base.firstTid(), checkpointTid, base.timeMicros(), base.files());
      writer.updateManifest(
          manifest -> manifest.withBases(List.of(behind), manifest.pendingFiles()));
    }

    fixture.runRestore("--to=" + time).assertSuccess();

    fixture.assertRestoredState(tid);
  }

  @ParameterizedTest
  @ValueSource(strings = {"listFiles", "openFile", "deleteFile"})
  void incrementsContinueWhileTheStorageIsSlow(String slowMethod) throws Exception {
    fixture.storeText("base");
    fixture.runBackup().assertSuccess();
    Path exports = directory.resolve("cluster/server-0/data/backup-exports");
    AtomicLong tid = new AtomicLong();
    BackupStorage local = new DirectoryStorage(backup);
    BackupStorage storage =
        createStorageProxy(
            (_, method, arguments) -> {
              if (method.getName().equals("listFiles")) {
                assertThat(exports).as("exports that could expire").isEmptyDirectory();
              }
              if (method.getName().equals(slowMethod)
                  && (arguments == null || arguments[0].toString().endsWith(".segment"))) {
                long committedTid = fixture.storeText("during " + slowMethod);
                tid.accumulateAndGet(committedTid, Math::max);
                await()
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> TestBackups.readManifest(backup).position().tid() >= committedTid);
              }
              return method.invoke(local, arguments);
            });

    fixture.runWriter(storage, NEW_BASE_ONLY, true, BackupWriter::updateBackup);

    assertThat(TestBackups.readManifest(backup).bases()).hasSize(1);
    fixture.assertRestores(tid.get());
  }

  @Test
  void replacedIncrementStaysForARestoreThatHasReadItsManifest() throws Exception {
    fixture.runWriter(
        new DirectoryStorage(backup),
        new Schedule(null, null),
        true,
        writer -> {
          writer.updateBackup();
          fixture.storeText("first");
          Increment replaced = writer.updateBackup().increments().tail().getLast();
          fixture.storeText("second");

          assertThat(writer.updateBackup().increments().tail()).doesNotContain(replaced);
          assertThat(backup.resolve(replaced.file().name())).exists();
        });

    assertThat(new DirectoryStorage(backup).listFiles().keySet())
        .filteredOn(name -> name.startsWith("commits-"))
        .hasSize(1);
  }

  @Test
  void cleanupListsUploadsBeforeItProvesThatItIsTheWriter() throws Exception {
    fixture.runBackup().assertSuccess();
    List<String> calls = new CopyOnWriteArrayList<>();
    BackupStorage local = new DirectoryStorage(backup);
    BackupStorage storage =
        createStorageProxy(
            (_, method, arguments) -> {
              calls.add(method.getName());
              return method.invoke(local, arguments);
            });

    try (Repository repository = new Repository(storage, null);
        ManifestWriter writer = new ManifestWriter(repository)) {
      writer.deleteUnlistedFiles();
    }

    assertThat(calls).containsSubsequence("listFiles", "listUploads", "tryReplaceFile");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectStoreThatIgnoresAConditionIsRefused(boolean ignoresIfMatch) throws IOException {
    BackupStorage local = new DirectoryStorage(Files.createDirectory(backup));
    BackupStorage storage =
        createStorageProxy(
            (_, method, arguments) -> {
              if (method.getName().equals("tryReplaceFile")
                  && (arguments[2] != null) == ignoresIfMatch) {
                BackupStorage.Revision present = local.findRevision((String) arguments[0]);
                arguments[2] = present == null ? null : present.tag();
              }
              return switch (method.getName()) {
                case "isRemote" -> true;
                case "prepareForWriting" -> null;
                default -> method.invoke(local, arguments);
              };
            });

    try (Repository repository = new Repository(storage, null)) {
      assertThatThrownBy(() -> new ManifestWriter(repository).close())
          .hasMessageContaining("ignores If-Match or If-None-Match");
    }

    assertThat(local.listFiles()).isEmpty();
  }
}
