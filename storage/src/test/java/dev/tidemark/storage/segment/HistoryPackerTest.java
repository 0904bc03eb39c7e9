package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryPackerTest extends RandomCommitsFixture {
  private static final Path DIRECTORY = Path.of("/store");

  private MemoryDisk disk = new MemoryDisk(1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyRetainedVersionSurvivesPackingAndPowerLosses(long seed) throws IOException {
    random.setSeed(seed);
    openStore(20_000);
    long horizonTid = 0;
    int maxPackedCount = 0;
    for (int round = 0; round < 40; round++) {
      disk.setCapacityBytes(Long.MAX_VALUE);
      for (int count = 0; count < 10; count++) {
        applyRandomCommits(6);
        applyCommit(List.of(createPlainWrite(LEAF_COUNT + random.nextInt(100), true)), List.of());
      }
      store.sync();
      horizonTid = Math.max(horizonTid, store.getLastTid() - 600);
      store.setHorizon(horizonTid);
      disk.setCapacityBytes(store.getSizeBytes() * 3 / 2 + 100_000);
      if (random.nextBoolean()) {
        disk.haltAfter(random.nextInt(150));
        var _ = catchThrowable(this::runMaintenance);
        disk = disk.forkDisk();
        disk.losePower();
        store.close();
        openStore(20_000);
        store.setHorizon(horizonTid);
      } else {
        runMaintenance();
      }
      maxPackedCount =
          Math.max(maxPackedCount, Manifest.readFrom(disk, DIRECTORY).packedIds().size());
      for (int count = 0; count < 5; count++) {
        assertVersionsMatch(horizonTid);
      }
    }
    assertThat(maxPackedCount).isPositive();

    store.setHorizon(store.getLastTid());
    runMaintenance();
    applyRandomCommits(1);
    store.sync();
    assertThat(Manifest.readFrom(disk, DIRECTORY).packedIds()).isEmpty();
  }

  /** As in a database of 1.5 TB with 1.1 TB of history on a disk of 3 TB, at uniform writes. */
  @Test
  void historyOfThreeQuartersOfTheDataFitsTwiceTheData() {
    int objectCount = 4000;
    int retainedCount = objectCount * 3 / 4;
    byte[] envelope = Envelope.encode(new byte[1000], new long[0]);
    long liveBytes = (long) objectCount * (envelope.length + RecordHeader.MIN_BYTES);
    // The index of such small objects takes 4% of the data, against 1% in that database.
    disk.setCapacityBytes(2 * liveBytes + liveBytes / 25);
    openStore(24_000);
    for (long tid = 1; tid <= 3L * objectCount; tid++) {
      long oid = tid <= objectCount ? tid - 1 : random.nextInt(objectCount);
      applyCommit(List.of(new Put(oid, envelope)), List.of());
      if (tid % 25 == 0) {
        store.setHorizon(tid - retainedCount);
        runMaintenance();
        assertThat(disk.getUsableBytes(DIRECTORY)).as("TID %s", tid).isGreaterThan(liveBytes / 50);
      }
    }
    for (long oid = 0; oid < objectCount; oid++) {
      assertVersionMatches(store, oid, store.getLastTid() - retainedCount);
    }
  }

  private void openStore(long segmentBytes) {
    store =
        SegmentObjectStore.open(
            StoreEnvironment.createDeterministic(disk, System::nanoTime),
            DIRECTORY,
            new SegmentSettings(
                0.4, segmentBytes, 64 << 10, 16 << 10, Duration.ZERO, Duration.ZERO));
  }

  private void runMaintenance() {
    for (boolean hasWorked = true; hasWorked; ) {
      store.sync();
      hasWorked = false;
      for (int count = 0; count < 2 && store.runBackgroundStep(); count++) {
        hasWorked = true;
      }
    }
  }
}
