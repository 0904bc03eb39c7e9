package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.storage.segment.StoreSnapshot.Cursor;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store takes the log's deltas whatever the state of their bases, and never serves wrongly. */
final class LoggedDeltasTest extends RandomCommitsFixture {
  private static final Path DIRECTORY = Path.of("/store");
  private static final long OID = 3;
  private static final int DATA_BYTES = 1500;
  private static final Duration MAX_CHAIN_AGE = Duration.ofDays(1);

  private final MemoryDisk disk = new MemoryDisk(0);
  private final byte[] data = new byte[DATA_BYTES];
  private long nowNanos;
  private boolean resident = true;
  private int blockingReadCount;
  private int residentReadCount;

  @BeforeEach
  void createObject() {
    openStore();
    random.nextBytes(data);
    applyCommit(List.of(new Put(OID, encodeData(data))), List.of());
    reopenStore();
  }

  @Test
  void aLoadOfAnObjectInMemoryReadsAtMostFiveRecords() {
    for (int count = 0; count < 100; count++) {
      applyDelta();
      reopenStore();
      long tid = store.getLastTid();
      assertThat(expand(store.loadIfResident(OID, tid))).isEqualTo(encodeData(data));
      assertThat(residentReadCount).isBetween(1, 5);
      assertThat(store.createScanner().scanCommit(tid, OID))
          .extracting(write -> Compression.expand(write.envelope()))
          .containsExactly(encodeData(data));
    }
    assertEveryVersionMatches();
  }

  @Test
  void applyWaitsForTheDiskOnlyAtTheEndOfAFullChain() {
    resident = false;
    for (int count = 0; count < Patch.MAX_CHAIN_LENGTH; count++) {
      applyDelta();
    }
    assertThat(blockingReadCount).isZero();
    reopenStore();

    applyDelta();

    assertThat(blockingReadCount).isEqualTo(Patch.MAX_CHAIN_LENGTH + 1);
    assertThat(store.loadPart(OID, store.getLastTid(), 0, 1)).as("a whole record").isNotNull();
    assertEveryVersionMatches();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, Patch.MAX_CHAIN_LENGTH + 1, 3 * Patch.MAX_CHAIN_LENGTH})
  void deltasOnADamagedBaseLoadAsDamagedUntilARepair(int deltaCount) throws IOException {
    disk.damageBytes(
        DIRECTORY.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES + 100, new byte[8]);

    for (int count = 0; count < deltaCount; count++) {
      applyDelta();
    }
    reopenStore();

    long tid = store.getLastTid();
    assertThat(store.getCurrentTid(OID)).isEqualTo(tid);
    assertThat(store.verifyOnDevice(OID)).isFalse();
    assertLoadIsDamaged(tid);
    assertThat(blockingReadCount).isLessThanOrEqualTo(2 * (Patch.MAX_CHAIN_LENGTH + 2));
    assertRepairResumesChain();
  }

  @Test
  void aCopyOfALongHistoryTakesFewReadsForEachVersion() {
    int versionCount = 3000;
    while (store.getLastTid() < versionCount) {
      applyDelta();
    }
    reopenStore();

    List<CopiedVersion> versions = readAllVersions();

    assertThat(blockingReadCount).isBetween(versionCount, 8 * versionCount);
    assertThat(versions).hasSize(versionCount);
    importVersions(versions);
    assertEveryVersionMatches();
  }

  /** A source whose chains were not in memory has fewer whole records. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyTransfersAndStoresNoMoreThanItsSourceHas(boolean wereChainsResident) {
    resident = wereChainsResident;
    while (store.getLastTid() < 3000) {
      byte[] change = new byte[DATA_BYTES / 20];
      random.nextBytes(change);
      System.arraycopy(change, 0, data, random.nextInt(DATA_BYTES - change.length), change.length);
      applyDelta();
      if (store.getLastTid() % 30 == 0) {
        reopenStore();
      }
    }
    store.sync();
    long sourceBytes = store.getSizeBytes();

    List<CopiedVersion> versions = readAllVersions();
    importVersions(versions);

    assertThat(versions.stream().mapToLong(CopiedVersion::getPayloadBytes).sum())
        .as("transferred bytes")
        .isLessThan(sourceBytes);
    assertThat(store.getSizeBytes()).as("stored bytes").isLessThan(sourceBytes * 11 / 10);
    assertEveryVersionMatches();
  }

  @Test
  void aCopySendsNoDeltaOnADamagedBase() throws IOException {
    applyDelta();
    applyDelta();
    reopenStore();
    disk.damageBytes(
        DIRECTORY.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES + 100, new byte[8]);

    assertThat(readAllVersions()).hasSize(3).hasOnlyElementsOfType(CopiedVersion.Unreadable.class);
  }

  private List<CopiedVersion> readAllVersions() {
    List<CopiedVersion> versions = new ArrayList<>();
    try (StoreSnapshot snapshot = store.openSnapshot(0, store.getLastTid(), Long.MAX_VALUE)) {
      for (Cursor cursor = new Cursor(0, 0); cursor != null; ) {
        Chunk chunk = snapshot.readChunk(cursor, OID + 1, 0, 1 << 20);
        versions.addAll(chunk.versions());
        cursor = chunk.next();
      }
    }
    return versions;
  }

  /** Replaces the store with a new one, which imports {@code versions} twice. */
  private void importVersions(List<CopiedVersion> versions) {
    store.close();
    resident = true;
    openStore(Path.of("/copy"));
    StoreImporter importer = store.createImporter(0, model.getLastTid());
    importer.importVersions(versions);
    importer.importVersions(versions);
    store.sync();
  }

  @Test
  void aDamagedChainIsReportedOnceItIsLongerThanItsLimit() throws IOException {
    disk.damageBytes(
        DIRECTORY.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES + 100, new byte[8]);
    for (int count = 0; count < 5; count++) {
      applyDelta();
    }

    store.runBackgroundStep();

    assertThat(store.takeDamagedOids()).containsExactly(OID);
  }

  @Test
  void anOldVersionOfAnObjectWhoseDeltasWereAllMergedTakesFewReads() {
    int versionCount = 3000;
    while (store.getLastTid() < versionCount) {
      applyDelta();
      store.requestChainMerge(OID);
      store.runBackgroundStep();
    }
    reopenStore();

    assertVersionMatches(store, OID, 2);

    assertThat(blockingReadCount).isBetween(1, 400);
    assertEveryVersionMatches();
  }

  @Test
  void aMergeReportsADamagedChain() throws IOException {
    disk.damageBytes(
        DIRECTORY.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES + 100, new byte[8]);
    applyDelta();
    assertThat(store.takeDamagedOids()).isEmpty();

    nowNanos += MAX_CHAIN_AGE.toNanos();
    for (int step = 0; step < 10; step++) {
      store.runBackgroundStep();
    }

    assertThat(store.takeDamagedOids()).containsExactly(OID);
    assertThat(store.takeDamagedOids()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"other version", "deleted", "node"})
  void aDeltaAgainstAnotherVersionIsStoredAsDamaged(String storedVersion) {
    store.apply(
        2,
        List.of(
            switch (storedVersion) {
              case "deleted" -> new Delete(OID);
              case "node" -> createLeaf(OID);
              default -> new Put(OID, encodeData(data));
            }));
    model.apply(2, List.of());

    applyDelta();

    assertLoadIsDamaged(3);
    assertRepairResumesChain();
  }

  @Test
  void aDeltaOfAnAbsentObjectIsStoredAsDamaged() {
    data[0]++;
    Delta delta = DeltaCodec.encodeDelta(model.load(OID, 1), encodeData(data));
    long absentOid = 1L << 30;

    store.apply(createChanges(2, new Delta(absentOid, delta.envelope())));

    assertThat(store.getCurrentTid(absentOid)).isEqualTo(2);
    assertThatThrownBy(() -> store.load(absentOid, 2)).isInstanceOf(DamagedRecordException.class);
  }

  /** No known fault gives one TID other bytes on one member, but the result must not be served. */
  @ParameterizedTest
  @ValueSource(ints = {DATA_BYTES / 2, DATA_BYTES, 2 * DATA_BYTES})
  void deltasOnABaseWithOtherBytesLoadAsDamaged(int storedBytes) {
    byte[] otherData = Arrays.copyOf(data, storedBytes);
    for (int offset = 0; offset < storedBytes; offset += 10) {
      otherData[offset]++;
    }
    store.repair(new Version(OID, 1, Version.OPEN, encodeData(otherData)));

    for (int count = 0; count < 2 * Patch.MAX_CHAIN_LENGTH; count++) {
      applyDelta();
      assertLoadIsDamaged(store.getLastTid());
    }
    assertRepairResumesChain();
  }

  @Test
  void noDeltaChangesTheKindOrFollowsADeleteOrReplacesARewrite() {
    Version base = model.load(OID, 1);
    byte[] rewrittenData = new byte[DATA_BYTES];
    random.nextBytes(rewrittenData);

    assertThat(DeltaCodec.encodeDelta(base, encodeData(data))).isNotNull();
    assertThat(DeltaCodec.encodeDelta(base, encodeData(rewrittenData))).isNull();
    assertThat(DeltaCodec.encodeDelta(new Version(OID, 1, Version.OPEN, null), encodeData(data)))
        .isNull();
    assertThat(
            DeltaCodec.encodeDelta(
                base, Envelope.encode(ObjectKind.PROTECTED, data, new long[0], false)))
        .isNull();
  }

  private void assertLoadIsDamaged(long tid) {
    assertThat(store.loadIfResident(OID, tid)).isNull();
    assertThatThrownBy(() -> store.load(OID, tid)).isInstanceOf(DamagedRecordException.class);
  }

  private void assertRepairResumesChain() {
    long repairedTid = store.getLastTid();
    store.repair(model.load(OID, repairedTid));
    for (int count = 0; count < 10; count++) {
      applyDelta();
    }
    reopenStore();
    assertThat(store.verifyOnDevice(OID)).isTrue();
    for (long tid = repairedTid; tid <= store.getLastTid(); tid++) {
      assertVersionMatches(store, OID, tid);
    }
  }

  private void assertEveryVersionMatches() {
    for (long tid = 1; tid <= store.getLastTid(); tid++) {
      assertVersionMatches(store, OID, tid);
    }
  }

  private void applyDelta() {
    data[random.nextInt(data.length)]++;
    assertThat(applyLoggedCommit(List.of(new Put(OID, encodeData(data))), List.of())).isOne();
  }

  private static ChangeSet createChanges(long tid, Delta delta) {
    return new ChangeSet(
        tid, List.of(), List.of(), List.of(delta), new long[0], CommitRecord.EMPTY);
  }

  private static byte[] encodeData(byte[] data) {
    return Envelope.encode(data, new long[0]);
  }

  /** Empties the store's buffers, and resets the counts of reads. */
  private void reopenStore() {
    store.sync();
    store.close();
    openStore();
    assertThat(store.getCurrentTid(OID)).as("loads the index page").isPositive();
    blockingReadCount = 0;
    residentReadCount = 0;
  }

  private void openStore() {
    openStore(DIRECTORY);
  }

  private void openStore(Path directory) {
    store =
        SegmentObjectStore.open(
            new StoreEnvironment(disk, () -> nowNanos, this::openCountingFile, false),
            directory,
            new SegmentSettings(0.2, 1 << 20, 64 << 10, 16 << 10, Duration.ZERO, MAX_CHAIN_AGE));
  }

  /** Counts the reads of segments, and reads nothing without blocking unless {@link #resident}. */
  private StoreFile openCountingFile(Path path, StoreFile.Mode mode) {
    StoreFile file = DiskStoreFile.openFile(disk, path, mode);
    if (!path.toString().endsWith(Segment.SUFFIX)) {
      return file;
    }
    return (StoreFile)
        Proxy.newProxyInstance(
            StoreFile.class.getClassLoader(),
            new Class<?>[] {StoreFile.class},
            (_, method, arguments) -> {
              if (method.getName().equals("readBytes")) {
                blockingReadCount++;
              } else if (method.getName().equals("readResidentBytes")) {
                residentReadCount++;
                if (!resident) {
                  return 0L;
                }
              }
              return method.invoke(file, arguments);
            });
  }
}
