package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.testing.MemoryDisk;
import dev.tidemark.tree.NodeLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the merges of each second on a fake clock. */
final class MergeSchedulerTest extends RandomCommitsFixture {
  private static final Path DIRECTORY = Path.of("/store");
  private static final int OBJECT_COUNT = 1000;
  private static final int OBJECT_BYTES = 4000;
  private static final int MAX_AGE_SECONDS = 100;
  private static final SegmentSettings SETTINGS =
      new SegmentSettings(
          10, 16 << 10, 64 << 10, 16 << 10, Duration.ZERO, Duration.ofSeconds(MAX_AGE_SECONDS));

  private final MemoryDisk disk = new MemoryDisk(1);
  private final byte[][] contents = new byte[OBJECT_COUNT][OBJECT_BYTES];
  private long nowNanos;

  @BeforeEach
  void createChains() {
    openStore();
    for (int oid = 0; oid < OBJECT_COUNT; oid++) {
      random.nextBytes(contents[oid]);
      updateObject(oid);
    }
    for (int oid = 0; oid < OBJECT_COUNT; oid++) {
      updateObject(oid);
    }
    assertThat(countChains()).isEqualTo(OBJECT_COUNT);
  }

  @Test
  void chainsOfOneInstantAreMergedEvenlyInTheLastQuarterOfTheirAge() {
    assertMergesAreEven();
  }

  @Test
  void soAreTheChainsThatARestartFinds() {
    runSeconds(MAX_AGE_SECONDS / 2);
    store.sync();
    store.close();
    openStore();
    assertMergesAreEven();
  }

  private void assertMergesAreEven() {
    runSeconds(MAX_AGE_SECONDS * 3 / 4);
    assertThat(countChains()).isEqualTo(OBJECT_COUNT);
    int expectedCount = OBJECT_COUNT / (MAX_AGE_SECONDS / 4);
    for (int second = 0; second < MAX_AGE_SECONDS / 4; second++) {
      long previousCount = countChains();
      runSeconds(1);
      assertThat(previousCount - countChains()).isBetween(expectedCount - 2L, expectedCount + 2L);
    }
    assertThat(countChains()).isZero();
    assertAllVersionsMatch(0);
  }

  @Test
  void onlyAVersionThatSnapshotsReadTwiceIsMergedEarly() {
    long lastTid = store.getLastTid();
    for (int count = 0; count < 2; count++) {
      assertThat(store.loadIfResident(1, lastTid)).isNotNull();
      assertThat(store.loadIfResident(2, Version.OPEN - 1)).isNotNull();
      assertThat(store.loadIfResident(3, store.getLastTid())).isNotNull();
      updateObject(3);
    }
    runMaintenance();

    assertThat(store.estimateLoadBytes(1, lastTid)).isLessThan(2L * OBJECT_BYTES);
    assertThat(countChains()).isEqualTo(OBJECT_COUNT - 1);
    assertAllVersionsMatch(lastTid);
  }

  @Test
  void overdueChainsAreMergedWithoutDelay() {
    nowNanos += Duration.ofSeconds(MAX_AGE_SECONDS).toNanos();
    runMaintenance();
    assertThat(countChains()).isZero();
  }

  @Test
  void objectsThatAreStillWrittenKeepTheirChainsAndReleaseTheirOldPatches() throws IOException {
    store.sync();
    List<Path> oldPatchFiles = listPatchFiles();
    runSeconds(MAX_AGE_SECONDS / 2);
    long historyTid = store.getLastTid();
    for (int oid = 0; oid < OBJECT_COUNT; oid++) {
      // The first of these may still join the segment of the old patches.
      updateObject(oid);
      updateObject(oid);
    }
    long movedTid = store.getLastTid();
    store.setHorizon(historyTid);
    runSeconds(MAX_AGE_SECONDS * 6 / 10);
    assertAllVersionsMatch(historyTid);

    store.setHorizon(movedTid);
    runMaintenance();
    runSeconds(5);
    store.close();
    openStore();

    assertThat(countChains()).isGreaterThan(OBJECT_COUNT * 9 / 10);
    for (Path file : oldPatchFiles) {
      assertThat(disk.fileExists(file)).isFalse();
    }
    assertAllVersionsMatch(movedTid);
  }

  @Test
  void patchesThatApproachTheCurrentBytesStartMergesAtTheRateOfTheWrites() {
    long maxMergedCount = 0;
    for (int round = 0; countChains() > 10; round++) {
      assertThat(round).isLessThan(1000);
      long previousCount = countChains();
      updateHotObject(100);
      maxMergedCount = Math.max(maxMergedCount, previousCount - countChains());
    }
    assertThat(maxMergedCount).isLessThan(OBJECT_COUNT / 20);
  }

  @Test
  void patchesTakeLessOfANearlyFullDisk() {
    long liveBytes = (long) OBJECT_COUNT * OBJECT_BYTES * 30;
    byte[] envelope = Envelope.encode(new byte[(int) liveBytes / 100], new long[0]);
    for (long oid = OBJECT_COUNT; oid < OBJECT_COUNT + 100; oid++) {
      store.apply(store.getLastTid() + 1, List.of(new Put(oid, envelope)));
    }
    store.sync();
    long capacityBytes = 1L << 40;
    disk.setCapacityBytes(capacityBytes);
    disk.setCapacityBytes(capacityBytes - disk.getUsableBytes(DIRECTORY) + liveBytes / 2);

    byte[] content = contents[0];
    for (int count = 0; count < 100_000; count++) {
      for (int offset = 0; offset < OBJECT_BYTES / 4; offset++) {
        content[offset] = (byte) random.nextInt();
      }
      store.apply(
          store.getLastTid() + 1, List.of(new Put(0, Envelope.encode(content, new long[0]))));
      if (count % 1000 == 0) {
        store.setHorizon(store.getLastTid());
        runMaintenance();
        assertThat(disk.getUsableBytes(DIRECTORY)).isGreaterThan(liveBytes / 5);
      }
    }
  }

  private void updateHotObject(int updateCount) {
    for (int count = 0; count < updateCount; count++) {
      updateObject(0);
    }
    runMaintenance();
  }

  private void updateObject(int oid) {
    contents[oid][0]++;
    applyCommit(List.of(new Put(oid, Envelope.encode(contents[oid], new long[0]))), List.of());
  }

  /** The estimate for a patch is that of the largest node. */
  private long countChains() {
    return LongStream.range(0, OBJECT_COUNT)
        .filter(
            oid -> store.estimateLoadBytes(oid, store.getLastTid()) == NodeLimits.MAX_NODE_BYTES)
        .count();
  }

  private void assertAllVersionsMatch(long firstTid) {
    for (long oid = 0; oid < OBJECT_COUNT; oid++) {
      assertVersionMatches(store, oid, firstTid);
      assertVersionMatches(store, oid, store.getLastTid());
    }
  }

  private List<Path> listPatchFiles() throws IOException {
    return Manifest.readFrom(disk, DIRECTORY).segments().stream()
        .filter(Segment.State::holdsPatches)
        .map(segment -> DIRECTORY.resolve(Segment.formatName(segment.id())))
        .toList();
  }

  private void openStore() {
    store =
        SegmentObjectStore.open(
            StoreEnvironment.createDeterministic(disk, () -> nowNanos), DIRECTORY, SETTINGS);
  }

  private void runSeconds(int secondCount) {
    for (int count = 0; count < 10 * secondCount; count++) {
      nowNanos += 100_000_000;
      while (store.runBackgroundStep()) {}
    }
  }

  /** Takes a checkpoint whenever the store is idle, as a server does. */
  private void runMaintenance() {
    for (int idleCount = 0; idleCount < 20; ) {
      idleCount = store.runBackgroundStep() ? 0 : idleCount + 1;
      if (idleCount == 1) {
        store.sync();
      }
    }
  }
}
