package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.TestVersions.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random operations, crashes and disk faults with a complete history of the database. */
class CacheModelTest {
  private static final int STEP_COUNT = 6000;

  private final Queue<Runnable> diskTasks = new ArrayDeque<>();

  /** For each OID, the envelope or null from each start TID. */
  private final List<TreeMap<Long, byte[]>> history = new ArrayList<>();

  /** The OID that each TID changed. TID 0 changed none. */
  private final List<Integer> changedOids = new ArrayList<>(List.of(-1));

  private SplittableRandom random;
  private CacheLimits limits;
  private MemoryCacheFiles files = new MemoryCacheFiles();
  private ObjectCache cache;
  private long watermark;

  /** No checkpoint has a higher position, so later commits may be rolled back. */
  private long highestWatermark;

  private int hitCount;
  private boolean faultsEnabled;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 120));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void everyHitMatchesTheHistory(long seed) {
    random = new SplittableRandom(seed);
    faultsEnabled = seed % 2 == 0;
    limits =
        new CacheLimits(
            random.nextInt(4096, 40_000), random.nextInt(5, 300), random.nextInt(2048, 40_000));
    for (int oid = random.nextInt(5, 400); oid > 0; oid--) {
      history.add(new TreeMap<>());
      history.getLast().put(0L, random.nextInt(8) == 0 ? null : createEnvelope());
    }
    cache = ObjectCaches.open(files, limits, diskTasks::add, random);

    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      if (!faultsEnabled) {
        assertThat(cache.getUsage().damagedRecordCount()).isZero();
      }
    }

    assertThat(hitCount).isPositive();
    assertThat(cache.getUsage().entryCount()).isLessThanOrEqualTo(limits.maxEntryCount());
    assertThat(cache.getUsage().usedBytes()).isBetween(0L, limits.capacityBytes());
  }

  private void runStep() {
    int choice = random.nextInt(1000);
    if (choice < 600) {
      readObject();
    } else if (choice < 720) {
      int oid = chooseOid();
      history
          .get(oid)
          .put((long) changedOids.size(), random.nextInt(8) == 0 ? null : createEnvelope());
      changedOids.add(oid);
    } else if (choice < 850 && watermark < changedOids.size() - 1) {
      watermark++;
      long oid = changedOids.get((int) watermark);
      if (cache.findPossiblyOpen(new long[] {chooseOid(), oid}, 2) >>> 1 == 1) {
        cache.invalidate(oid, watermark);
      }
    } else if (choice < 855) {
      List<Integer> missedOids = changedOids.subList((int) watermark + 1, changedOids.size());
      cache.clampTo(watermark);
      LongStream.Builder openOids = LongStream.builder();
      cache.forEachOpenOid(openOids);
      for (long oid : openOids.build().toArray()) {
        if (missedOids.contains((int) oid) || oid % 7 == 0) {
          cache.invalidate(oid, watermark + 1);
        }
      }
      watermark = changedOids.size() - 1L;
    } else if (choice < 970) {
      Optional.ofNullable(diskTasks.poll()).ifPresent(Runnable::run);
    } else if (choice < 990) {
      var _ = cache.checkpoint(createPosition(watermark));
      highestWatermark = Math.max(highestWatermark, watermark);
    } else if (choice < 994) {
      cache.clampTo(watermark);
      rollBackUnseenCommits();
    } else if (choice < 995) {
      cache.clear();
    } else if (faultsEnabled) {
      injectFault();
    }
  }

  private void injectFault() {
    switch (random.nextInt(4)) {
      case 0 -> files.damageRecords(random);
      case 1 -> files.setFull(random.nextBoolean());
      default -> {
        files = random.nextBoolean() ? files.copy() : files.copyAfterPowerLoss(random);
        diskTasks.clear();
        cache = ObjectCaches.open(files, limits, diskTasks::add, random);
        HistoryPosition position = cache.getRecoveredPosition();
        watermark = position == null ? 0 : position.tid();
        rollBackUnseenCommits();
      }
    }
  }

  /** Later commits reuse the rolled-back TIDs with other objects and bytes. */
  private void rollBackUnseenCommits() {
    while (changedOids.size() - 1 > Math.max(watermark, highestWatermark)) {
      history.get(changedOids.removeLast()).remove((long) changedOids.size());
    }
  }

  private void readObject() {
    int oid = chooseOid();
    long snapshotTid = Math.max(0, watermark - (random.nextBoolean() ? 0 : random.nextInt(20)));
    Map.Entry<Long, byte[]> expected = history.get(oid).floorEntry(snapshotTid);
    assertThat(cache.getStartTid(oid, snapshotTid)).isIn(ObjectCache.MISS, expected.getKey());
    Version version = cache.get(oid, snapshotTid);
    try (PinnedVersion pinned = cache.pin(oid, snapshotTid)) {
      if (version != null) {
        hitCount++;
        assertThat(version.startTid()).isEqualTo(expected.getKey());
        assertThat(version.envelope()).isEqualTo(expected.getValue());
        assertThat(pinned.getEnvelope())
            .isEqualTo(expected.getValue() == null ? null : ByteBuffer.wrap(expected.getValue()));
        return;
      }
    }
    Long nextTid = history.get(oid).higherKey(snapshotTid);
    boolean open = nextTid == null || (nextTid > watermark && random.nextBoolean());
    cache.install(
        new Version(oid, expected.getKey(), open ? Version.OPEN : nextTid, expected.getValue()));
  }

  private int chooseOid() {
    return random.nextInt(random.nextInt(history.size()) + 1);
  }

  private byte[] createEnvelope() {
    int dataBytes = random.nextInt(random.nextInt(20) == 0 ? 3000 : 120);
    return TestVersions.createEnvelope(random.nextLong(), 0, dataBytes);
  }
}
