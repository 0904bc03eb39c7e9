package dev.tidemark.operations.backup;

import static dev.tidemark.operations.backup.TestBackups.createStorageProxy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.BackupFixture.WriterStep;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.BackupStorage;
import dev.tidemark.operations.repository.DirectoryStorage;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Further bases, merges, retention, resumption and the checks of later runs. */
class BackupLifecycleTest {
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
  void retentionKeepsEveryPointOfItsPeriodAndDeletesOlderFiles() throws Exception {
    List<Long> tids = new ArrayList<>();
    List<Instant> times = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      fixture.runBackup("--base-interval=0s").assertSuccess();
      times.add(Instant.now());
      tids.add(fixture.createObjects(2));
      fixture.runBackup("--retention=1h").assertSuccess();
    }
    List<Base> bases = TestBackups.readManifest(backup).bases();
    assertThat(bases).hasSize(3);
    tids.forEach(fixture::assertRestores);

    Duration period = Duration.ofDays(1);
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      Retention.deleteExpiredFiles(
          writer, period, times.get(1).plus(period), Long.MAX_VALUE, Set.of());
    }

    assertThat(TestBackups.readManifest(backup).bases()).isEqualTo(bases.subList(1, 3));
    assertThat(TestBackups.readIncrements(backup)).hasSize(2);
    assertNoUnlistedFiles();
    tids.forEach(fixture::assertRestores);
    fixture.runRestore("--to=" + times.get(1)).assertSuccess();
    fixture.assertRestoredState(tids.getFirst());
  }

  /** Backdated bases are what a forward jump of this host's clock amounts to. */
  @Test
  void retentionDeletesABaseOnlyIfTheClustersClockAgrees() throws Exception {
    for (int round = 0; round < 2; round++) {
      fixture.createObjects(1);
      fixture.runBackup("--base-interval=0s").assertSuccess();
    }
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      List<Base> backdated =
          writer.getManifest().bases().stream()
              .map(base -> new Base(base.firstTid(), base.lastTid(), 1, base.files()))
              .toList();
      writer.updateManifest(manifest -> manifest.withBases(backdated, manifest.pendingFiles()));
    }
    Base oldestBase = TestBackups.readManifest(backup).getOldestBase();

    fixture.runMerge("--retention=1h").assertSuccess();
    assertThat(TestBackups.readManifest(backup).bases()).startsWith(oldestBase);
    fixture.runBackup("--retention=1h", "--base-interval=36500d").assertSuccess();
    assertThat(TestBackups.readManifest(backup).bases()).startsWith(oldestBase);

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              fixture.runBackup("--retention=1s", "--base-interval=36500d").assertSuccess();
              assertThat(TestBackups.readManifest(backup).bases()).doesNotContain(oldestBase);
            });
  }

  @Test
  void mergedBaseNeedsNoEarlierFileAndCanBeContinued() throws IOException {
    fixture.storeText("base");
    fixture.runBackup().assertSuccess();
    long earlierTid = fixture.createObjects(1);
    long mergedTid = fixture.storeText("merged");
    fixture.runBackup().assertSuccess();

    fixture.runMerge().assertSuccess();
    fixture.assertRestores(earlierTid);
    fixture.runMerge("--retention=0s").assertSuccess();

    assertThat(TestBackups.readIncrements(backup)).isEmpty();
    assertThat(directory.resolve("tidemark-merge")).doesNotExist();
    assertNoUnlistedFiles();
    fixture.runRestore("--to=" + earlierTid).assertFailure(ExitCode.USAGE, "the backup covers");
    long laterTid = fixture.storeText("later");
    Instant time = Instant.now();
    fixture.storeText("last");
    fixture.runBackup().assertSuccess();
    fixture.assertRestores(mergedTid);
    fixture.runRestore("--to=" + time).assertSuccess();
    fixture.assertRestoredState(laterTid);
    try (EmbeddedServer server = EmbeddedServer.start(fixture.getRestoredDirectory(), Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(client.begin().store(TidemarkClient.ROOT_OID, new byte[1]).commit())
          .isGreaterThan(laterTid);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeBetweenAMergedBaseAndTheNextCommitSelectsTheBase(boolean endsWithEpochStart) {
    fixture.runBackup().assertSuccess();
    fixture.storeText("earlier");
    Instant earlierTime = Instant.now();
    long mergedTid = fixture.storeText("merged");
    if (endsWithEpochStart) {
      fixture.server.restart();
    }
    fixture.runBackup().assertSuccess();
    fixture.runMerge("--retention=0s").assertSuccess();
    Instant time = Instant.now();
    fixture.storeText("later");
    fixture.runBackup().assertSuccess();

    fixture
        .runRestore("--to=" + earlierTime)
        .assertFailure(ExitCode.USAGE, "no commit at or before");
    fixture.runRestore("--to=" + time).assertSuccess();

    fixture.assertRestoredState(mergedTid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedBaseKeepsItsIntactFiles(boolean damaged) throws Exception {
    fixture.createObjects(6);
    fixture.runBackup().assertSuccess();
    List<BaseFile> copiedFiles;
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      PagedList<BaseFile> files = writer.getManifest().bases().getFirst().files();
      copiedFiles = files.readItems(repository, BaseFile.class);
      writer.updateManifest(manifest -> manifest.withBases(List.of(), files));
    }
    fixture.runRestore().assertFailure(ExitCode.USAGE, "incomplete");
    long tid = fixture.storeText("after the interruption");

    ArchiveFile segment =
        Collections.max(copiedFiles, Comparator.comparingLong(file -> file.file().sizeBytes()))
            .file();
    if (damaged) {
      Files.write(backup.resolve(segment.name()), new byte[8], StandardOpenOption.WRITE);
    }

    fixture.runBackup().assertSuccess();

    assertThat(TestBackups.listFiles(backup).contains(segment)).isEqualTo(!damaged);
    assertNoUnlistedFiles();
    fixture.assertRestores(tid);
  }

  @Test
  void incrementsContinueWhileTheBaseIsCopied() throws Exception {
    fixture.storeText("base");
    AtomicLong tid = new AtomicLong();
    BackupStorage storage =
        interceptWrites(
            name -> {
              if (name.endsWith(".segment") && tid.get() == 0) {
                tid.set(fixture.storeText("during the copy"));
                await()
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> TestBackups.readManifest(backup).position().tid() >= tid.get());
              }
            });

    runWriter(storage, /* readsAllFiles= */ true, BackupWriter::updateBackup);

    fixture.assertRestores(tid.get());
  }

  @Test
  @Timeout(60)
  void followingBackupOutlastsAFailureOfTheOnlyServerDuringItsFirstBase() {
    long tid = fixture.createObjects(2);
    AtomicBoolean hasFailed = new AtomicBoolean();
    BackupStorage storage =
        interceptWrites(
            name -> {
              if (name.endsWith(".segment") && !hasFailed.getAndSet(true)) {
                fixture.server.setReachable(false);
                CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS)
                    .execute(() -> fixture.server.setReachable(true));
              }
            });

    assertThatThrownBy(
            () ->
                runWriter(
                    storage,
                    /* readsAllFiles= */ false,
                    writer -> writer.followCluster(_ -> Thread.currentThread().interrupt())))
        .isInstanceOf(InterruptedException.class);

    assertThat(hasFailed).isTrue();
    fixture.assertRestores(tid);
  }

  @Test
  void singleRunFindsDamageBeyondTheSample() throws Exception {
    createBackupWithDamageBeyondTheSample();

    fixture.runBackup().assertFailure(ExitCode.CORRUPTION, "fails its checksum");
  }

  /** On remote storage, the second sample in the background would follow after an hour. */
  @Test
  @Timeout(60)
  void followingRunReadsEveryFileAfterItsStart() throws Exception {
    createBackupWithDamageBeyondTheSample();
    BackupStorage local = new DirectoryStorage(backup);
    // It is local at first, which saves the wait for the previous writer's lease.
    AtomicBoolean isRemote = new AtomicBoolean();
    BackupStorage storage =
        createStorageProxy(
            (_, method, arguments) ->
                method.getName().equals("isRemote")
                    ? isRemote.get()
                    : method.invoke(local, arguments));

    runWriter(
        storage,
        /* readsAllFiles= */ false,
        writer -> {
          isRemote.set(true);
          assertThatThrownBy(() -> writer.followCluster(_ -> {}))
              .hasMessageContaining("fails its checksum");
        });
  }

  @Test
  void samplesOfLaterRunsCoverEveryFileInTurn() throws Exception {
    fixture.storeText("base");
    fixture.runBackup().assertSuccess();
    CheckPosition start = TestBackups.readManifest(backup).checkPosition();
    List<ArchiveFile> files =
        start
            .selectSample(
                TestBackups.listFiles(backup),
                Long.MAX_VALUE,
                Duration.ofDays(1),
                start.timeMicros())
            .files();
    assertThat(files).hasSameElementsAs(TestBackups.listFiles(backup));
    damageFile(files.getLast());

    for (int run = 1; run < files.size(); run++) {
      checkOneFile();
    }

    assertThatThrownBy(this::checkOneFile).hasMessageContaining("fails its checksum");
  }

  /** Bug 520: new increments used up every sample, so the base was never read again. */
  @Test
  void dailyRunsReadEveryFileWithinAWeekWhileTheBackupGrows() {
    List<ArchiveFile> files = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      files.add(new ArchiveFile(FileNames.createBaseName("objects/" + index), 512 << 20, 0));
    }
    CheckPosition position = new CheckPosition(0, 0);
    Map<ArchiveFile, Integer> lastReadDays = new HashMap<>();
    for (int day = 1; day <= 30; day++) {
      for (int index = 0; index < 100; index++) {
        files.add(new ArchiveFile(FileNames.createIncrementName(100 * day + index), 32 << 20, 0));
      }
      CheckPosition.Sample sample =
          position.selectSample(
              files, BackupChecker.SAMPLE_BYTES, Duration.ofDays(7), TimeUnit.DAYS.toMicros(day));
      assertThat(sample.files()).hasSizeLessThan(files.size() / 2);
      for (ArchiveFile file : files) {
        lastReadDays.putIfAbsent(file, day - 1);
      }
      for (ArchiveFile file : sample.files()) {
        lastReadDays.put(file, day);
      }
      assertThat(Collections.min(lastReadDays.values())).isGreaterThan(day - 7);
      position = sample.end();
    }
  }

  @Test
  void runAfterAWeekFindsDamageBeyondItsSample() throws Exception {
    fixture.storeText("base");
    fixture.runBackup().assertSuccess();
    damageFile(TestBackups.listFiles(backup).getFirst());

    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository);
        BackupChecker checker = new BackupChecker(writer)) {
      assertThatThrownBy(() -> checker.checkDueFiles(0, Instant.now().plus(Duration.ofDays(7))))
          .hasMessageContaining("fails its checksum");
    }
  }

  @Test
  void restoreToATimeReadsOnlyTheIncrementsThatItNeeds() throws IOException {
    fixture.runBackup().assertSuccess();
    long tid = fixture.createObjects(2);
    Instant time = Instant.now();
    fixture.runBackup().assertSuccess();
    fixture.storeText("later");
    fixture.runBackup().assertSuccess();
    Files.delete(backup.resolve(TestBackups.readIncrements(backup).getLast().file().name()));

    fixture.runRestore("--to=" + time).assertSuccess();

    fixture.assertRestoredState(tid);
  }

  @Test
  void metricHasTheAgeOfTheLastSuccessfulRun() throws IOException {
    assertThat(fixture.fetchBackupAge()).isEqualTo("+Inf");
    fixture.runBackup().assertSuccess();
    await().atMost(Duration.ofMinutes(1)).until(() -> !fixture.fetchBackupAge().equals("+Inf"));
    double hourSeconds = 3600;
    assertThat(Double.parseDouble(fixture.fetchBackupAge())).isLessThan(hourSeconds);
    Files.delete(backup.resolve(TestBackups.listFiles(backup).getFirst().name()));
    fixture.server.setClockOffset(Duration.ofHours(1));

    fixture.runBackup().assertFailure(ExitCode.CORRUPTION);

    assertThat(Double.parseDouble(fixture.fetchBackupAge())).isGreaterThan(hourSeconds);
  }

  @Test
  void incrementsAreCompressed() throws IOException {
    fixture.runBackup().assertSuccess();
    int commitCount = 200;
    for (int index = 0; index < commitCount; index++) {
      fixture.storeText("An object too small for the compression of envelopes. ".repeat(4) + index);
    }

    fixture.runBackup().assertSuccess();

    assertThat(TestBackups.readIncrements(backup).getLast().file().sizeBytes())
        .isLessThan(commitCount * 100L);
  }

  @Test
  void pagedListKeepsItsOrderAndRemovesWholePages() throws IOException {
    Repository repository = TestBackups.openRepository(backup);
    List<Integer> items = IntStream.range(0, 3 * PagedList.PAGE_ITEM_COUNT).boxed().toList();
    PagedList<Integer> list =
        PagedList.<Integer>createEmpty()
            .addItems(repository, items.subList(0, 700))
            .addItems(repository, items.subList(700, items.size()));
    assertThat(list.pages()).hasSize(2);
    assertThat(list.readItems(repository, Integer.class)).isEqualTo(items);

    List<Integer> removed = new ArrayList<>();
    PagedList<Integer> rest =
        list.removePrefix(repository, Integer.class, item -> item < 600, removed);

    assertThat(removed).hasSize(PagedList.PAGE_ITEM_COUNT);
    removed.addAll(rest.readItems(repository, Integer.class));
    assertThat(removed).isEqualTo(items);
  }

  private void runWriter(BackupStorage storage, boolean readsAllFiles, WriterStep action)
      throws Exception {
    fixture.runWriter(storage, new BackupWriter.Schedule(null, null), readsAllFiles, action);
  }

  /** Adds two sparse files of one sample each, and damages a file that is due after both. */
  private void createBackupWithDamageBeyondTheSample() throws Exception {
    fixture.runBackup().assertSuccess();
    CRC32C checksum = new CRC32C();
    byte[] zeros = new byte[1 << 20];
    for (long offset = 0; offset < BackupChecker.SAMPLE_BYTES; offset += zeros.length) {
      checksum.update(zeros);
    }
    List<BaseFile> sparseFiles = new ArrayList<>();
    for (String path : List.of("sparse-1", "sparse-2")) {
      String name = FileNames.createBaseName(path);
      try (RandomAccessFile file = new RandomAccessFile(backup.resolve(name).toFile(), "rw")) {
        file.setLength(BackupChecker.SAMPLE_BYTES);
      }
      sparseFiles.add(
          new BaseFile(
              path, "", new ArchiveFile(name, BackupChecker.SAMPLE_BYTES, checksum.getValue())));
    }
    ArchiveFile damagedFile = TestBackups.listFiles(backup).getFirst();
    damageFile(damagedFile);
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository)) {
      CheckPosition start = writer.getCheckPosition();
      writer.setCheckPosition(
          start
              .selectSample(List.of(damagedFile), 1, Duration.ofDays(1), start.timeMicros())
              .end());
      Base base = writer.getManifest().getOldestBase();
      Base extendedBase =
          new Base(
              base.firstTid(),
              base.lastTid(),
              base.timeMicros(),
              base.files().addItems(repository, sparseFiles));
      writer.updateManifest(
          manifest -> manifest.withBases(List.of(extendedBase), manifest.pendingFiles()));
    }
  }

  private void damageFile(ArchiveFile file) throws IOException {
    Path path = backup.resolve(file.name());
    byte[] content = Files.readAllBytes(path);
    content[0] ^= 1;
    Files.write(path, content);
  }

  private void checkOneFile() throws Exception {
    try (Repository repository = TestBackups.openRepository(backup);
        ManifestWriter writer = new ManifestWriter(repository);
        BackupChecker checker = new BackupChecker(writer)) {
      checker.checkFiles(1);
      writer.updateManifest(manifest -> manifest);
    }
  }

  /** Returns the backup's storage, which calls {@code listener} before it writes a file. */
  private BackupStorage interceptWrites(Consumer<String> listener) {
    BackupStorage storage = new DirectoryStorage(backup);
    return createStorageProxy(
        (_, method, arguments) -> {
          if (method.getName().equals("writeFile")) {
            listener.accept((String) arguments[0]);
          }
          return method.invoke(storage, arguments);
        });
  }

  private void assertNoUnlistedFiles() throws IOException {
    assertThat(new DirectoryStorage(backup).listFiles().keySet())
        .filteredOn(name -> !name.matches("manifest.json|restore-\\d+"))
        .containsExactlyInAnyOrderElementsOf(
            TestBackups.listFiles(backup).stream().map(ArchiveFile::name).toList());
  }
}
