package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileWatch;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.CommitScanner;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.ObjectStoreContract;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.StoreModel;
import dev.tidemark.storage.TestFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SegmentObjectStoreTest extends ObjectStoreContract {
  /** Small enough that every test wraps the buffers, rolls segments and compacts. */
  static final SegmentSettings SETTINGS =
      new SegmentSettings(
          0.2, 20_000, 64 << 10, 16 << 10, Duration.ofMillis(100), Duration.ofHours(1));

  @Override
  protected ObjectStore openStore(Path storeDirectory) {
    return SegmentObjectStore.open(storeDirectory, SETTINGS);
  }

  @Override
  protected ObjectStore openAfterCrash(Path scratchDirectory) {
    // Closing writes nothing, so it leaves the files as a killed process would.
    store.close();
    store = openStore(directory.resolve("store"));
    return store;
  }

  private List<Path> listFiles(String suffix) throws IOException {
    Path storeDirectory = directory.resolve("store");
    return StoreFiles.listNames(Disk.SYSTEM, storeDirectory, suffix).stream()
        .map(storeDirectory::resolve)
        .toList();
  }

  private void syncAndAwaitSize(long maxBytes) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              store.sync();
              return store.getSizeBytes() < maxBytes;
            });
  }

  @Test
  void rewindRestoresOriginalTidsAndRemovesLaterObjects() {
    long laterOid = 1L << 38;
    store.apply(1, createWrites(1, 10));
    store.apply(2, createWrites(2, 20));
    store.apply(3, createWrites(3, 30));
    store.apply(4, List.of(new Delete(3)));
    store.apply(5, createWrites(1, 11));
    store.apply(6, List.of(new Delete(2)));
    store.apply(7, createWrites(laterOid, 40));
    store.sync();

    ((SegmentObjectStore) store).rewindTo(4);
    store.sync();
    openAfterCrash(directory);

    assertThat(store.listOids(0, Long.MAX_VALUE, 9)).containsExactly(1, 2, 3);
    assertThat(LongStream.of(1, 2, 3, laterOid).map(store::getCurrentTid))
        .containsExactly(1L, 2L, -4L, 0L);
    assertThat(store.load(1, 7).envelope()).isEqualTo(createWrites(1, 10).getFirst().envelope());
    assertThat(store.load(2, 7).envelope()).isEqualTo(createWrites(2, 20).getFirst().envelope());
    store.apply(8, createWrites(laterOid, 41));
    assertThat(store.load(laterOid, 7).startTid()).isZero();
    assertThat(store.getCurrentTid(laterOid)).isEqualTo(8);
  }

  @Test
  void scannerReturnsSupersededVersionsAndMissesOnlyThoseBeyondSegmentEnds() {
    RandomGenerator random = new SplittableRandom(5);
    List<List<WholeVersion>> commits = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      List<WholeVersion> writes = new ArrayList<>();
      for (long oid = 1; oid <= 3; oid++) {
        byte[] payload = new byte[random.nextInt(1, 200)];
        random.nextBytes(payload);
        writes.add(WholeVersion.fromEnvelope(oid, index % 7 == oid ? null : payload));
      }
      commits.add(writes);
      store.apply(commits.size(), writes);
    }

    CommitScanner scanner = store.createScanner();
    int completeCount = 0;
    for (int tid = 1; tid <= commits.size(); tid++) {
      List<WholeVersion> expected = commits.get(tid - 1);
      List<WholeVersion> scanned = scanner.scanCommit(tid, 1);
      assertThat(scanned)
          .isNotEmpty()
          .usingRecursiveFieldByFieldElementComparator()
          .containsExactlyElementsOf(expected.subList(0, scanned.size()));
      completeCount += scanned.size() == expected.size() ? 1 : 0;
    }
    assertThat(completeCount).isGreaterThan(450);
  }

  @Test
  void spaceStaysBoundedUnderOverwrites() throws IOException {
    for (int round = 0; round < 40; round++) {
      model.applyCommits(store, 200);
      store.setHorizon(model.getLastTid() - 50);
      store.sync();
    }
    store.setHorizon(model.getLastTid());
    // The commits wrote 10 MB, of which 100 KB are current.
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreException(NoSuchFileException.class)
        .until(
            () -> {
              store.sync();
              return listFiles(Segment.SUFFIX).size() < 14;
            });
    model.verifyStore(store, model.getLastTid());
    model.verifyStore(openAfterCrash(directory), model.getLastTid());
  }

  @Test
  void powerLossDuringAppendsOrCheckpointLeavesLastCheckpoint() throws IOException {
    RandomGenerator random = new SplittableRandom(3);
    Path storeDirectory = directory.resolve("store");
    for (int round = 0; round < 25; round++) {
      model.applyCommits(store, random.nextInt(1, 300));
      long horizonTid = Math.max(0, model.getLastTid() - 100);
      store.setHorizon(horizonTid);
      store.sync();
      long syncedTid = model.getLastTid();
      store.close();
      Path durable = TestFiles.copyDirectory(storeDirectory, directory.resolve("durable" + round));

      // Any part of the next checkpoint reaches the disk, except the rename of its manifest.
      store = openStore(storeDirectory);
      model.applyCommits(store, random.nextInt(1, 300));
      store.sync();
      store.close();
      for (Path file : listFiles("")) {
        String name = file.getFileName().toString();
        Path copy = durable.resolve(name.equals(Manifest.FILE_NAME) ? name + ".tmp" : name);
        if (!Files.exists(copy) && Files.size(file) > 0 && random.nextBoolean()) {
          Files.copy(file, copy);
          TestFiles.truncateFile(copy, random.nextLong(1, Files.size(copy) + 1));
          TestFiles.flipByte(copy, random.nextLong(Files.size(copy)));
        }
      }
      try (ObjectStore recovered = openStore(durable)) {
        assertThat(recovered.getLastTid()).isEqualTo(syncedTid);
        model.verifyStore(recovered, horizonTid);
        model.replayCommits(recovered);
        recovered.sync();
        model.verifyStore(recovered, horizonTid);
      }
      store = openStore(storeDirectory);
    }
  }

  @Test
  void crashAfterUnsyncedOverwritesAndCompactionKeepsCheckpoint() {
    for (int round = 0; round < 8; round++) {
      model.replayCommits(store);
      store.sync();
      long syncedTid = model.getLastTid();
      model.applyCommits(store, 1500);
      store.setHorizon(model.getLastTid());
      model.verifyStore(store, model.getLastTid());
      assertThat(openAfterCrash(directory).getLastTid()).isEqualTo(syncedTid);
      model.verifyStore(store, syncedTid);
    }
  }

  @Test
  void deviceScanVisitsSyncedIntactRecordsAndReturnsTheOthers() throws IOException {
    byte[] large = Envelope.encode(new byte[ObjectStore.MAX_SCANNED_BYTES], new long[0]);
    store.apply(1, createWrites(1, 1));
    store.apply(2, createWrites(2, 2));
    store.apply(3, List.of(new Mutation.Delete(2), new Mutation.Put(3, large)));
    store.sync();
    store.apply(4, createWrites(4, 4));
    List<Long> visitedTids = new ArrayList<>();
    long[] oids = {1, 2, 3, 4};

    assertThat(store.scanDevice(oids, version -> visitedTids.add(version.startTid())))
        .containsExactlyInAnyOrder(3, 4);
    assertThat(visitedTids).containsExactly(1L, 3L);
    assertThat(store.verifyOnDevice(3)).isTrue();

    Path segment = listFiles(Segment.SUFFIX).getFirst();
    TestFiles.flipByte(segment, RecordHeader.MIN_BYTES);
    TestFiles.flipByte(segment, large.length);
    assertThat(store.scanDevice(oids, _ -> {})).containsExactlyInAnyOrder(1, 3, 4);
    assertThat(store.verifyOnDevice(3)).isFalse();
  }

  @Test
  void indexFilesRotateAcrossManyCheckpoints() throws IOException {
    StoreModel sparseModel = new StoreModel(4, 3000, 10);
    for (int round = 0; round < 250; round++) {
      sparseModel.applyCommits(store, round == 0 ? 3000 : 2);
      store.sync();
    }
    assertThat(listFiles(IndexFiles.SUFFIX).size()).isLessThan(200);
    sparseModel.verifyStore(openAfterCrash(directory), 0);
  }

  @Test
  void oldSnapshotOfFrequentlyWrittenObjectSkipsLaterVersions() throws IOException {
    for (long tid = 1; tid <= 5000; tid++) {
      store.apply(tid, createWrites(7, tid));
    }
    for (long tid = 1; tid < 5000; tid += 13) {
      assertThat(store.load(7, tid))
          .extracting(Version::startTid, Version::endTid)
          .containsExactly(tid, tid + 1);
    }
    store.sync();
    // Versions 3,073 to 4,095 lie between two long skips, so their loss does not matter to TID 10.
    List<Path> segments = listFiles(Segment.SUFFIX);
    TestFiles.truncateFile(segments.get(segments.size() * 7 / 10), 0);
    assertThat(store.load(7, 10).startTid()).isEqualTo(10);
  }

  @Test
  void compactedDeleteKeepsItsTidAndCanBeSuperseded() {
    store.apply(1, createWrites(7, 1));
    store.apply(2, List.of(new Delete(7)));
    for (long tid = 3; tid <= 20_000; tid++) {
      store.apply(tid, createWrites(tid % 50 == 0 ? tid : 8, tid));
      store.setHorizon(tid);
    }
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              store.sync();
              return !Files.exists(directory.resolve("store").resolve(Segment.formatName(1)));
            });
    syncAndAwaitSize(2_000_000);
    assertThat(openAfterCrash(directory).getCurrentTid(7)).isEqualTo(-2);
    assertThat(store.load(7, 20_000)).isEqualTo(new Version(7, 2, Version.OPEN, null));
    store.apply(20_001, createWrites(7, 3));
    assertThat(store.load(7, 20_000)).isEqualTo(new Version(7, 2, 20_001, null));
  }

  @Test
  void anyFlippedByteIsDetectedAndRepairable() throws IOException {
    byte[] first = {1, 2, 3};
    byte[] second = {4, 5, 6};
    store.apply(1, List.of(new Put(7, first)));
    store.apply(2, List.of(new Put(7, second)));
    store.sync();
    store.close();
    Path segment = listFiles(Segment.SUFFIX).getFirst();
    for (long offset = 0; offset < Files.size(segment); offset++) {
      Path copy =
          TestFiles.copyDirectory(directory.resolve("store"), directory.resolve("c" + offset));
      TestFiles.flipByte(copy.resolve(segment.getFileName()), offset);
      long damagedTid = offset < Files.size(segment) / 2 ? 1 : 2;
      Version intact =
          damagedTid == 1 ? new Version(7, 1, 2, first) : new Version(7, 2, Version.OPEN, second);
      try (ObjectStore damaged = openStore(copy)) {
        assertThatThrownBy(() -> damaged.load(7, damagedTid))
            .isInstanceOf(DamagedRecordException.class);
        assertThat(damaged.loadIfResident(7, damagedTid)).isNull();
        damaged.repair(intact);
        assertThat(damaged.load(7, damagedTid)).usingRecursiveComparison().isEqualTo(intact);
      }
    }
  }

  @Test
  void compactionPassesDamagedHeaderAndKeepsItDetectable() throws IOException {
    store.apply(1, createWrites(1, 1));
    store.sync();
    Path segment = listFiles(Segment.SUFFIX).getFirst();
    TestFiles.flipByte(segment, 10);
    for (long tid = 2; tid <= 20_000; tid++) {
      store.apply(tid, createWrites(tid % 50 == 0 ? tid : 8, tid));
      store.setHorizon(tid);
    }
    syncAndAwaitSize(1_000_000);
    assertThatThrownBy(() -> store.load(1, 20_000)).isInstanceOf(DamagedRecordException.class);
    store.repair(new Version(1, 1, Version.OPEN, createWrites(1, 1).getFirst().envelope()));
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              store.sync();
              return !Files.exists(segment);
            });
    assertThat(openAfterCrash(directory).load(1, 20_000).startTid()).isEqualTo(1);
    assertThat(store.load(50, 20_000).startTid()).isEqualTo(50);
  }

  @Test
  void compactionMovesTheReadableRecordsOfPartlyUnreadableSegment() throws IOException {
    store.apply(1, createWrites(1, 1));
    for (long tid = 2; tid <= 600; tid++) {
      store.apply(tid, createWrites(8, tid));
    }
    store.sync();
    Path segment = listFiles(Segment.SUFFIX).getFirst();
    TestFiles.truncateFile(segment, 5_000);
    for (long tid = store.getLastTid() + 1; tid <= 20_000; tid++) {
      store.apply(tid, createWrites(tid % 50 == 0 ? tid : 8, tid));
      store.setHorizon(tid);
    }

    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              store.sync();
              return !Files.exists(segment);
            });
    assertThat(store.load(1, 20_000).startTid()).isEqualTo(1);
  }

  @Test
  void verifiesSyncedRecordsOnTheDevice() throws IOException {
    store.apply(1, createWrites(7, 1));
    assertThat(store.verifyOnDevice(7)).as("not written yet").isTrue();
    store.sync();
    assertThat(store.verifyOnDevice(7)).isTrue();
    Version intact = store.load(7, 1);

    TestFiles.flipByte(listFiles(Segment.SUFFIX).getFirst(), RecordHeader.MIN_BYTES);
    assertThat(store.verifyOnDevice(7)).isFalse();

    store.repair(intact);
    store.sync();
    assertThat(store.verifyOnDevice(7)).isTrue();
  }

  @Test
  void checkpointFailsAfterAnotherProcessDeletedTheActiveSegment() throws IOException {
    try (FileWatch _ = FileWatch.watchPaths(List.of(directory.resolve("store")), List.of())) {
      store.apply(1, createWrites(7, 1));
      store.sync();
      Files.delete(listFiles(Segment.SUFFIX).getFirst());
      store.apply(2, createWrites(8, 2));

      assertThatThrownBy(store::sync)
          .isInstanceOf(DamagedRecordException.class)
          .hasMessageContaining("was deleted");
    }
    assertThat(openAfterCrash(directory).getLastTid()).isEqualTo(1);
  }

  @Test
  void reportsNoOwnDeletionOrReuseOfFileAsLoss() {
    try (FileWatch watch = FileWatch.watchPaths(List.of(directory.resolve("store")), List.of())) {
      for (int round = 0; round < 20; round++) {
        model.applyCommits(store, 200);
        store.setHorizon(model.getLastTid());
        store.sync();
        assertThat(watch.findLostFiles()).isEmpty();
      }
    }
  }

  @Test
  void damagedIndexOrManifestIsReported() throws IOException {
    store.apply(1, createWrites(7, 1));
    store.sync();
    for (Path file : listFiles(IndexFiles.SUFFIX)) {
      TestFiles.flipByte(file, 40);
    }
    assertThatThrownBy(() -> openAfterCrash(directory).getCurrentTid(7))
        .isInstanceOf(DamagedRecordException.class);
    for (Path file : listFiles(Manifest.FILE_NAME)) {
      TestFiles.flipByte(file, 12);
    }
    assertThatThrownBy(() -> openAfterCrash(directory)).isInstanceOf(DamagedRecordException.class);
    for (Path file : listFiles(Manifest.FILE_NAME)) {
      Files.delete(file);
    }
    assertThatThrownBy(() -> openAfterCrash(directory))
        .isInstanceOf(DamagedRecordException.class)
        .hasMessageContaining("no manifest");
    assertThat(listFiles(Segment.SUFFIX)).hasSize(1);
  }

  @Test
  void failedWriteStopsStore() throws IOException {
    Files.createDirectory(directory.resolve("store").resolve(Segment.formatName(1)));
    store.apply(1, createWrites(7, 1));
    assertThatThrownBy(store::sync)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("open failed");
    assertThatThrownBy(() -> store.apply(2, createWrites(7, 2)))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void spareFileIsReusedUnlessAnExportLinksToIt() throws IOException {
    SpareFiles spares = new SpareFiles(StoreEnvironment.SYSTEM);
    Path exported = Files.write(directory.resolve("exported"), new byte[] {1});
    Files.createLink(directory.resolve("link"), exported);
    spares.addFile(exported);
    spares.addFile(Files.write(directory.resolve("unshared"), new byte[] {2}));
    spares.takeFile(directory.resolve("first")).close();
    spares.takeFile(directory.resolve("second")).close();
    assertThat(exported).doesNotExist();
    assertThat(directory.resolve("first")).hasBinaryContent(new byte[] {2});
    assertThat(directory.resolve("second")).isEmptyFile();
  }

  @Test
  void addressRoundsSizeUpByAtMostThreePercent() {
    for (int size = RecordHeader.MIN_BYTES; size < 1 << 28; size += 1 + size / 1000) {
      long address = RecordAddress.encodeAddress(RecordAddress.MAX_SEGMENT_ID, 12_345, size);
      assertThat(RecordAddress.getRoundedBytes(address)).isBetween((long) size, size + size / 32L);
      assertThat(RecordAddress.getOffset(address)).isEqualTo(12_345);
      assertThat(RecordAddress.getSegmentId(address)).isEqualTo(RecordAddress.MAX_SEGMENT_ID);
    }
  }
}
