package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.StoreSpace;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store reclaims space when it has almost none, and reports what it can reclaim. */
class FullStoreTest extends RandomCommitsFixture {
  private static final Path DIRECTORY = Path.of("/store");
  private static final int SEGMENT_BYTES = 128 << 10;
  private static final int OBJECT_BYTES = 4000;
  private static final int OBJECT_COUNT = 1000;
  private static final SegmentSettings SETTINGS =
      new SegmentSettings(
          0.4, SEGMENT_BYTES, 64 << 10, 16 << 10, Duration.ofHours(1), Duration.ofHours(1));

  private final MemoryDisk disk = new MemoryDisk(1);

  @ParameterizedTest
  @ValueSource(ints = {25, 50, 75})
  void reclaimsScatteredDeletionsWithTheSpaceOfOneCompaction(int deletedPercent) {
    openStore();
    writeObjects(OBJECT_COUNT);
    long deletedBytes = 0;
    for (long oid = 0; oid < OBJECT_COUNT; oid++) {
      if (random.nextInt(100) < deletedPercent) {
        applyCommit(List.of(new Delete(oid)), List.of());
        deletedBytes += OBJECT_BYTES;
      }
    }
    store.sync();
    setUsableBytes(SEGMENT_BYTES * 5 / 4);
    runMaintenance();
    assertThat(store.measureSpace(0).retainedBytes()).isPositive();

    store.setHorizon(store.getLastTid());
    runMaintenance();

    long toleratedBytes = 2 * SEGMENT_BYTES + OBJECT_COUNT * OBJECT_BYTES / 10;
    assertThat(disk.getUsableBytes(DIRECTORY)).isGreaterThan(deletedBytes - toleratedBytes);
    for (long oid = 0; oid < OBJECT_COUNT; oid++) {
      assertVersionMatches(store, oid, store.getLastTid());
    }
  }

  @Test
  @ExpectedFailure(bug = 893, message = "reclaimed bytes")
  void reclaimsHalfEmptySegmentsWithinTheAllowanceOnAFullDisk() {
    openStore();
    writeObjects(OBJECT_COUNT);
    for (long oid = 0; oid < 200; oid += 2) {
      applyCommit(List.of(new Delete(oid)), List.of());
    }
    store.sync();
    setUsableBytes(2 * SEGMENT_BYTES);

    store.setHorizon(store.getLastTid());
    runMaintenance();

    assertThat(disk.getUsableBytes(DIRECTORY))
        .as("reclaimed bytes")
        .isGreaterThan(3L * SEGMENT_BYTES);
  }

  /** Only segments that contain garbage fit if {@code usablePercent} of a segment is 100. */
  @ParameterizedTest
  @CsvSource({"0, 125", "0, 250", "40, 100"})
  void reclaimsPatchesWithTheSpaceOfOneCompaction(int rewrittenPercent, int usablePercent) {
    openStore();
    writeObjects(OBJECT_COUNT);
    for (long oid = 0; oid < 100; oid++) {
      if (random.nextInt(100) < rewrittenPercent) {
        applyCommit(List.of(new Put(oid, Envelope.encode(new byte[8], new long[0]))), List.of());
      }
    }
    long wholeBytes = store.getSizeBytes();
    updateObjects(0);
    long patchBytes = store.getSizeBytes() - wholeBytes;
    setUsableBytes(SEGMENT_BYTES * usablePercent / 100);

    store.setHorizon(store.getLastTid());
    runMaintenance();

    assertThat(disk.getUsableBytes(DIRECTORY))
        .as("reclaimed bytes")
        .isGreaterThan(patchBytes * 2 / 3);
    for (long oid = 0; oid < OBJECT_COUNT; oid++) {
      assertVersionMatches(store, oid, store.getLastTid());
    }
  }

  /** The log can create a file just before its server pauses, which leaves this little space. */
  @Test
  @ExpectedFailure(bug = 1223, message = "reclaimed bytes")
  void reclaimsPatchesWithLessThanOneSegmentOfSpace() {
    reclaimsPatchesWithTheSpaceOfOneCompaction(0, 80);
  }

  @Test
  void compactionStopsIfMergedChainsOutgrowTheFreeSpace() {
    int segmentBytes = 8 << 20;
    openStore(
        new SegmentSettings(0.4, segmentBytes, 64 << 10, 16 << 10, Duration.ZERO, Duration.ZERO));
    writeObjects(OBJECT_COUNT);
    updateObjects(OBJECT_BYTES / 5);
    setUsableBytes(segmentBytes * 3 / 4);

    store.setHorizon(store.getLastTid());
    runMaintenance();

    assertThat(disk.getUsableBytes(DIRECTORY)).isBetween(1L, segmentBytes / 16L);
    setUsableBytes(1L << 30);
    runMaintenance();
    for (long oid = 0; oid < OBJECT_COUNT; oid++) {
      assertThat(store.loadPart(oid, store.getLastTid(), 0, 1)).as("a whole record").isNotNull();
      assertVersionMatches(store, oid, store.getLastTid());
    }
  }

  /** Logs four deltas of each object, which change a fifth of it or append {@code addedBytes}. */
  private void updateObjects(int addedBytes) {
    for (int round = 0; round < 4; round++) {
      for (long oid = 0; oid < OBJECT_COUNT; oid++) {
        byte[] previous = Envelope.getData(model.load(oid, model.getLastTid()).envelope());
        if (previous.length >= OBJECT_BYTES) {
          byte[] data = Arrays.copyOf(previous, previous.length + addedBytes);
          byte[] change = new byte[OBJECT_BYTES / 5];
          random.nextBytes(change);
          System.arraycopy(change, 0, data, data.length - change.length, change.length);
          Put write = new Put(oid, Envelope.encode(data, new long[0]));
          assertThat(applyLoggedCommit(List.of(write), List.of())).isOne();
        }
      }
    }
    store.sync();
  }

  @Test
  void historyThatFreesNoSegmentIsNotReportedAsRetained() {
    openStore();
    writeObjects(OBJECT_COUNT);
    writeObjects(5);
    store.sync();
    setUsableBytes(SEGMENT_BYTES);
    runMaintenance();

    assertThat(store.getHistoryBytes()).isPositive();
    assertThat(store.measureSpace(0)).isEqualTo(StoreSpace.NONE);
  }

  @Test
  void segmentsThatACopyOrAnExportHoldsCountAsReleased() throws IOException {
    openStore();
    writeObjects(OBJECT_COUNT);
    writeObjects(OBJECT_COUNT);
    Path export = Path.of("/export");
    store.exportTo(export);
    long lastTid = store.getLastTid();
    long retainedBytes = store.measureSpace(0).retainedBytes();
    assertThat(retainedBytes).isGreaterThan(OBJECT_COUNT * OBJECT_BYTES * 9L / 10);
    setUsableBytes(SEGMENT_BYTES);

    try (StoreSnapshot _ = store.openSnapshot(0, lastTid, Long.MAX_VALUE)) {
      store.setHorizon(lastTid);
      runMaintenance();
      assertThat(store.measureSpace(lastTid)).isEqualTo(new StoreSpace(retainedBytes, 0));
    }
    store.setHorizon(lastTid);
    runMaintenance();
    assertThat(store.measureSpace(lastTid)).isEqualTo(new StoreSpace(retainedBytes, 0));

    disk.deleteTree(export);
    runMaintenance();
    assertThat(store.measureSpace(lastTid)).isEqualTo(StoreSpace.NONE);
    assertThat(disk.getUsableBytes(DIRECTORY)).isGreaterThan(retainedBytes);
  }

  /** A commit that waits for space holds the write lock, and a checkpoint then waits for that. */
  @Test
  void reportsSizesAndDeletesSegmentsWhileACommitIsBlocked(@TempDir Path directory)
      throws Exception {
    store = SegmentObjectStore.open(directory, SETTINGS);
    writeObjects(200);
    writeObjects(200);
    store.sync();
    long lastTid = store.getLastTid();
    long historyBytes = store.getHistoryBytes();
    CountDownLatch blocked = new CountDownLatch(1);
    CompletableFuture<Void> space = new CompletableFuture<>();
    Thread applier =
        Thread.ofPlatform()
            .start(
                () ->
                    store.applyVersions(
                        lastTid + 1,
                        () -> {
                          blocked.countDown();
                          space.join();
                          return Stream.<WholeVersion>empty().iterator();
                        },
                        List.of()));
    blocked.await();
    Thread checkpointer = Thread.ofPlatform().start(store::sync);
    try {
      CompletableFuture.runAsync(
              () -> {
                while (checkpointer.getState() != Thread.State.WAITING && !space.isDone()) {
                  LockSupport.parkNanos(1_000_000);
                }
                assertThat(store.getHistoryBytes()).isEqualTo(historyBytes);
                store.requestMetadataScrub();
                store.setHorizon(lastTid);
                while (store.measureSpace(0).retainedBytes() > 0 && !space.isDone()) {
                  LockSupport.parkNanos(1_000_000);
                }
              },
              task -> Thread.ofPlatform().start(task))
          .get(30, TimeUnit.SECONDS);
    } finally {
      space.complete(null);
      applier.join();
      checkpointer.join();
    }
  }

  private void openStore() {
    openStore(SETTINGS);
  }

  private void openStore(SegmentSettings settings) {
    store =
        SegmentObjectStore.open(
            StoreEnvironment.createDeterministic(disk, () -> 0), DIRECTORY, settings);
  }

  private void writeObjects(int objectCount) {
    for (long oid = 0; oid < objectCount; oid++) {
      byte[] data = new byte[OBJECT_BYTES];
      random.nextBytes(data);
      applyCommit(List.of(new Put(oid, Envelope.encode(data, new long[0]))), List.of());
    }
  }

  private void setUsableBytes(long usableBytes) {
    long capacityBytes = 1L << 40;
    disk.setCapacityBytes(capacityBytes);
    disk.setCapacityBytes(capacityBytes - disk.getUsableBytes(DIRECTORY) + usableBytes);
  }

  /** Takes a checkpoint whenever the store is idle, as a server does. */
  private void runMaintenance() {
    for (int idleCount = 0; idleCount < 100; ) {
      if (store.runBackgroundStep()) {
        idleCount = 0;
      } else {
        idleCount++;
        store.sync();
      }
    }
  }
}
