package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.TestVersions.countHits;
import static dev.tidemark.client.cache.TestVersions.createOpenVersion;
import static dev.tidemark.client.cache.TestVersions.installRange;
import static dev.tidemark.client.cache.TestVersions.openSynchronousCache;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Version;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with a fully buffered cache and with one that is mostly on disk. */
class CacheEvictionTest {
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final int SMALL_MEMORY_BYTES = 512 << 10;
  private static final int DATA_BYTES = 1000;

  private static ObjectCache openCache(int memoryBytes) {
    return openSynchronousCache(
        new MemoryCacheFiles(), new CacheLimits(CAPACITY_BYTES, 8192, memoryBytes));
  }

  private static void readThrough(ObjectCache cache, long firstOid, long endOid) {
    for (long oid = firstOid; oid < endOid; oid++) {
      if (cache.get(oid, 1) == null) {
        cache.install(createOpenVersion(oid, 1, DATA_BYTES));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void everythingIsKeptUntilTheCacheIsFull(int memoryBytes) {
    try (ObjectCache cache = openCache(memoryBytes)) {
      installRange(cache, 0, 3800, DATA_BYTES);

      assertThat(countHits(cache, 0, 3800, DATA_BYTES)).isEqualTo(3800);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void scanOfTenTimesTheCapacityLeavesTheWorkingSet(int memoryBytes) {
    try (ObjectCache cache = openCache(memoryBytes)) {
      for (int pass = 0; pass < 5; pass++) {
        readThrough(cache, 0, 1500);
      }
      readThrough(cache, 100_000, 140_000);

      assertThat(countHits(cache, 0, 1500, DATA_BYTES)).isGreaterThan(1425);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void retainedObjectsStayUnreadUntilTheirRetentionEnds(int memoryBytes) {
    try (ObjectCache cache = openCache(memoryBytes)) {
      int retainedCount = (int) (cache.getRetentionBytes() / (DATA_BYTES + 40));
      LongStream.range(0, retainedCount).forEach(cache::retainObject);
      installRange(cache, 0, retainedCount, DATA_BYTES);

      readEachTwice(cache, 100_000, 120_000);
      assertThat(countCached(cache, retainedCount)).isGreaterThan(retainedCount * 99L / 100);

      IntStream.range(0, 7).forEach(_ -> cache.ageRetention());
      readEachTwice(cache, 200_000, 220_000);
      assertThat(countCached(cache, retainedCount)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void moreRetainedObjectsThanFitDoNotKeepOutAWorkingSet(int memoryBytes) {
    try (ObjectCache cache = openCache(memoryBytes)) {
      LongStream.range(0, 6000).forEach(cache::retainObject);
      installRange(cache, 0, 6000, DATA_BYTES);
      for (int pass = 0; pass < 40; pass++) {
        readThrough(cache, 100_000, 101_000);
      }

      assertThat(countHits(cache, 100_000, 101_000, DATA_BYTES)).isGreaterThan(950);
    }
  }

  private static void readEachTwice(ObjectCache cache, long firstOid, long endOid) {
    for (long oid = firstOid; oid < endOid; oid++) {
      readThrough(cache, oid, oid + 1);
      readThrough(cache, oid, oid + 1);
    }
  }

  private static long countCached(ObjectCache cache, long endOid) {
    return LongStream.range(0, endOid).filter(oid -> cache.contains(oid, 1)).count();
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void newWorkingSetReplacesAnOldOne(int memoryBytes) {
    try (ObjectCache cache = openCache(memoryBytes)) {
      for (int pass = 0; pass < 50; pass++) {
        readThrough(cache, 0, 3500);
      }
      for (int pass = 0; pass < 40; pass++) {
        readThrough(cache, 100_000, 103_000);
      }

      assertThat(countHits(cache, 100_000, 103_000, DATA_BYTES)).isGreaterThan(2700);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void fullCacheServesWhatWasJustInstalled(int memoryBytes) {
    try (ObjectCache cache = openCache(memoryBytes)) {
      installRange(cache, 0, 10_000, DATA_BYTES);

      assertThat(countHits(cache, 9900, 10_000, DATA_BYTES)).isEqualTo(100);
    }
  }

  @Test
  void stalledDiskBlocksNoInstallAndRecoversAfterwards() {
    Queue<Runnable> diskTasks = new ArrayDeque<>();
    CacheLimits limits = new CacheLimits(CAPACITY_BYTES, 8192, SMALL_MEMORY_BYTES);
    try (ObjectCache cache =
        ObjectCaches.open(
            new MemoryCacheFiles(), limits, diskTasks::add, new SplittableRandom(1))) {
      installRange(cache, 0, 3000, DATA_BYTES);
      assertThat(countHits(cache, 0, 3000, DATA_BYTES)).isBetween(400, 520);

      diskTasks.remove().run();
      installRange(cache, 3000, 3300, DATA_BYTES);
      assertThat(countHits(cache, 0, 3300, DATA_BYTES)).isGreaterThan(700);
    }
  }

  @Test
  void churningCacheDefersMostCheckpointsButStoresTheLastAtClose() {
    MemoryCacheFiles files = new MemoryCacheFiles();
    CacheLimits limits = CacheLimits.ofCapacity(64 << 10);
    int storedCount = 0;
    try (ObjectCache cache = openSynchronousCache(files, limits)) {
      for (long tid = 1; tid <= 80; tid++) {
        for (int pass = 0; pass < 3; pass++) {
          readThrough(cache, 200 * tid, 200 * tid + 200);
        }
        for (long oid = 200 * tid; oid < 200 * tid + 200; oid++) {
          cache.invalidate(oid, tid + 1);
        }
        storedCount += cache.checkpoint(TestVersions.createPosition(tid + 1)).join() ? 1 : 0;
      }
    }

    assertThat(storedCount).isBetween(10, 20);
    try (ObjectCache cache = openSynchronousCache(files, limits)) {
      assertThat(cache.getRecoveredPosition().tid()).isEqualTo(81);
    }
  }

  @Test
  void nearlyFullCacheDefersCheckpointsBeforeItsFirstEviction() {
    int storedCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      try (ObjectCache cache =
          ObjectCaches.open(
              new MemoryCacheFiles(),
              CacheLimits.ofCapacity(64 << 10),
              Runnable::run,
              new SplittableRandom(seed))) {
        installRange(cache, 0, 56, DATA_BYTES);
        storedCount += cache.checkpoint(TestVersions.createPosition(2)).join() ? 1 : 0;
        assertThat(cache.getUsage().evictionCount()).isZero();
      }
    }

    assertThat(storedCount).isLessThan(20);
  }

  @Test
  void fullIndexKeepsTheMostUsedAbsences() {
    CacheLimits limits = CacheLimits.ofCapacity(CAPACITY_BYTES).withMaxEntryCount(1000);
    for (int seed = 0; seed < 200; seed++) {
      try (ObjectCache cache =
          ObjectCaches.open(null, limits, Runnable::run, new SplittableRandom(seed))) {
        for (long oid = 0; oid < 5000; oid++) {
          cache.install(new Version(oid, 0, Version.OPEN, null));
          cache.getStartTid(oid % 100, 0);
        }

        assertThat(cache.getUsage().entryCount()).isEqualTo(1000);
        assertThat(LongStream.range(0, 100).filter(oid -> cache.contains(oid, 0)))
            .as("seed %d", seed)
            .hasSize(100);
      }
    }
  }
}
