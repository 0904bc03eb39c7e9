package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.base.ProgressMeter;
import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.server.directory.CopyDirectories;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.TestStates;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.SegmentSettings;
import dev.tidemark.storage.segment.StoreEnvironment;
import dev.tidemark.storage.segment.StoreImporter;
import dev.tidemark.storage.segment.StoreSnapshot;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commit {@code tid} writes object {@code tid % OBJECT_COUNT}, so each has three versions. */
class StoreDownloadTest {
  private static final int OBJECT_COUNT = 20;
  private static final int OBJECT_BYTES = 1000;
  private static final int LAST_TID = 3 * OBJECT_COUNT;
  private static final Path STORE_PATH = Path.of("/store");

  private final List<SegmentObjectStore> stores = new ArrayList<>();
  private final SourceStallDetector stallDetector = new SourceStallDetector();
  private ReplicatedState state = createState();
  private MemoryDisk disk = new MemoryDisk(1);
  private UnaryOperator<byte[]> network = UnaryOperator.identity();
  private int sentCount;

  @AfterEach
  void closeStores() {
    stores.forEach(SegmentObjectStore::close);
  }

  @Test
  void resumesFromSourceWithAnotherLayout() throws IOException {
    downloadStore(createSource(new MemoryDisk(2), 1 << 20), 8);
    assertThat(sentCount).isEqualTo(16);

    downloadStore(createSource(new MemoryDisk(3), 3000), Integer.MAX_VALUE);

    assertThat(sentCount).as("versions sent by both sources").isEqualTo(OBJECT_COUNT);
    assertCopyIsComplete();
  }

  @Test
  void restartsForAnotherHistory() throws IOException {
    SegmentObjectStore source = createSource(new MemoryDisk(2), 1 << 20);
    downloadStore(source, 8);
    state = createState();

    downloadStore(source, Integer.MAX_VALUE);

    assertThat(sentCount).isEqualTo(16 + OBJECT_COUNT);
  }

  @Test
  void waitsForSourceBehindIncompleteCopyOnlyWhileItAdvances() throws IOException {
    SegmentObjectStore source = createSource(new MemoryDisk(2), 1 << 20);
    state = createStateAt(10);
    downloadStore(source, 8);

    for (long sourceIndex : new long[] {8, 9}) {
      state = createStateAt(sourceIndex);
      for (int count = 0; count < SourceStallDetector.MAX_ATTEMPT_COUNT; count++) {
        assertThatThrownBy(() -> downloadStore(source, Integer.MAX_VALUE))
            .hasMessageContaining("behind the incomplete copy");
      }
    }
    downloadStore(source, Integer.MAX_VALUE);

    assertThat(sentCount).isEqualTo(16 + OBJECT_COUNT);
    assertCopyIsComplete();
  }

  /** No such state continues another. */
  private static ReplicatedState createStateAt(long index) {
    return TestStates.moveTo(createState(), new LogPosition(1, index));
  }

  @Test
  void resumesAfterCrashAtEverySystemCall() throws IOException {
    SegmentObjectStore source = createSource(new MemoryDisk(2), 1 << 20);
    for (int operationCount = 0; ; operationCount++) {
      disk = new MemoryDisk(operationCount);
      disk.haltAfter(operationCount);
      if (catchThrowable(() -> downloadStore(source, 3)) == null) {
        assertThat(operationCount).isGreaterThan(50);
        return;
      }
      disk = disk.forkDisk();
      if (operationCount % 2 == 0) {
        disk.losePower();
      }

      downloadStore(source, Integer.MAX_VALUE);

      disk.losePower();
      assertCopyIsComplete();
    }
  }

  @Test
  void refusesChunkDamagedInTransfer() {
    network =
        chunk -> {
          chunk[chunk.length - 1] ^= 1;
          return chunk;
        };
    assertThatThrownBy(() -> downloadStore(createSource(new MemoryDisk(2), 1 << 20), 1))
        .hasMessageContaining("fails its checksum");
  }

  @Test
  void failsIfSegmentOfEarlierAttemptIsDeleted() throws IOException {
    SegmentObjectStore source = createSource(new MemoryDisk(2), 1 << 20);
    downloadStore(source, 8);
    disk.deleteFile(
        getDirectories().getIncoming().getObjectsDirectory().resolve("00000001.segment"));

    assertThatThrownBy(() -> downloadStore(source, Integer.MAX_VALUE))
        .isInstanceOf(DamagedRecordException.class)
        .hasMessageContaining("during the copy");
  }

  /** Offset 20 is in the record's header, and offset 100 in its payload. */
  @ParameterizedTest
  @CsvSource({"7, 20", "7, 100", "27, 20", "27, 100", "47, 20", "47, 100"})
  void getsDamagedVersionFromPeerOrKeepsItDamaged(int damagedTid, int offset) throws IOException {
    MemoryDisk sourceDisk = new MemoryDisk(2);
    SegmentObjectStore source = createSource(sourceDisk, 1);
    SegmentObjectStore peer = createSource(new MemoryDisk(3), 1 << 20);
    sourceDisk.damageBytes(
        STORE_PATH.resolve(HexFormat.of().toHexDigits(damagedTid) + ".segment"),
        offset,
        new byte[] {1, 2, 3});

    SegmentObjectStore repaired =
        copyHistory(source, request -> peer.load(request.oid(), request.lastTid()));
    SegmentObjectStore unrepaired = copyHistory(source, _ -> null);

    for (int tid = 7; tid <= LAST_TID; tid += OBJECT_COUNT) {
      int snapshotTid = tid;
      assertThat(repaired.load(7, tid)).usingRecursiveComparison().isEqualTo(peer.load(7, tid));
      if (tid > damagedTid || (tid < damagedTid && offset == 100)) {
        assertThat(unrepaired.load(7, tid)).usingRecursiveComparison().isEqualTo(peer.load(7, tid));
      } else {
        assertThatThrownBy(() -> unrepaired.load(7, snapshotTid))
            .isInstanceOf(DamagedRecordException.class);
      }
    }
    assertThat(unrepaired.getCurrentTid(7)).isEqualTo(47);
  }

  private SegmentObjectStore copyHistory(
      SegmentObjectStore source, CopyRepair.VersionFinder finder) {
    SegmentObjectStore copy = openStore(new MemoryDisk(4), STORE_PATH, 1 << 20);
    StoreImporter importer = copy.createImporter(0, LAST_TID);
    CopyRepair repair = new CopyRepair(importer, finder, 0, LAST_TID);
    try (StoreSnapshot snapshot = source.openSnapshot(0, LAST_TID, Long.MAX_VALUE)) {
      Chunk chunk = snapshot.readChunk(new StoreSnapshot.Cursor(0, 0), OBJECT_COUNT, 0, 1 << 20);
      repair.importVersions(VersionChunks.decodeChunk(VersionChunks.encodeChunk(chunk)).versions());
    }
    return copy;
  }

  /** Each step copies two objects. */
  private void downloadStore(SegmentObjectStore source, int maxStepCount) throws IOException {
    StoreDownload.prepareDirectory(getDirectories(), state, null, stallDetector);
    try (StoreSnapshot snapshot =
            source.openSnapshot(state.getHorizonTid(), state.getLastTid(), Long.MAX_VALUE);
        StoreDownload download =
            new StoreDownload(
                getDirectories(),
                path -> openStore(disk, path, 1 << 20),
                new StoreDownload.Source(state, snapshot.getFloorTid(), connectSource(snapshot)),
                _ -> null,
                new StoreDownload.Limits(ParallelLoop.SERIAL, OBJECT_BYTES, OBJECT_BYTES),
                new ProgressMeter(1, () -> 0))) {
      download.skipCompletedRanges();
      int stepCount = 0;
      while (stepCount < maxStepCount && download.copyRanges(2, () -> {})) {
        stepCount++;
      }
    }
  }

  private VersionSource connectSource(StoreSnapshot snapshot) {
    return new VersionSource() {
      @Override
      public List<StoreSnapshot.Range> planRanges(PlanRequest request) {
        return request.planRanges(snapshot);
      }

      @Override
      public Chunk readVersions(ReadRequest request) {
        Chunk chunk = request.readChunk(snapshot);
        sentCount += chunk.versions().size();
        return VersionChunks.decodeChunk(network.apply(VersionChunks.encodeChunk(chunk)));
      }
    };
  }

  private void assertCopyIsComplete() {
    SegmentObjectStore copy =
        openStore(disk, getDirectories().getIncoming().getObjectsDirectory(), 1 << 20);
    assertThat(copy.getLastTid()).isEqualTo(LAST_TID);
    for (long tid = LAST_TID - OBJECT_COUNT + 1; tid <= LAST_TID; tid++) {
      Version version = copy.load(tid % OBJECT_COUNT, LAST_TID);
      assertThat(version.startTid()).isEqualTo(tid);
      assertThat(version.envelope()).isEqualTo(createEnvelope(tid));
    }
  }

  private CopyDirectories getDirectories() {
    return new CopyDirectories(disk, Path.of("/copy"), Path.of("/state"));
  }

  private SegmentObjectStore createSource(MemoryDisk sourceDisk, long segmentBytes) {
    SegmentObjectStore store = openStore(sourceDisk, STORE_PATH, segmentBytes);
    for (long tid = 1; tid <= LAST_TID; tid++) {
      store.apply(tid, List.of(new Put(tid % OBJECT_COUNT, createEnvelope(tid))));
    }
    store.sync();
    return store;
  }

  private SegmentObjectStore openStore(MemoryDisk storeDisk, Path path, long segmentBytes) {
    stores.add(
        SegmentObjectStore.open(
            StoreEnvironment.createDeterministic(storeDisk, () -> 0),
            path,
            new SegmentSettings(0.4, segmentBytes, 8192, 4096, Duration.ZERO, Duration.ZERO)));
    return stores.getLast();
  }

  private static byte[] createEnvelope(long tid) {
    byte[] data = new byte[OBJECT_BYTES];
    new SplittableRandom(tid).nextBytes(data);
    return Envelope.encode(data, new long[0]);
  }

  /** Returns the first state of a new cluster, which has no history. */
  private static ReplicatedState createState() {
    DataEnd end = new DataEnd(LAST_TID, LAST_TID, LAST_TID, OBJECT_COUNT, Instant.EPOCH);
    return ReplicatedState.createEmpty(new UUID(1, 2))
        .createSuccessor(end, UUID.randomUUID(), Instant.EPOCH);
  }
}
