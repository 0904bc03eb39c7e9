package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.ObjectCache.MISS;
import static dev.tidemark.client.cache.TestVersions.countHits;
import static dev.tidemark.client.cache.TestVersions.createEnvelope;
import static dev.tidemark.client.cache.TestVersions.createOpenVersion;
import static dev.tidemark.client.cache.TestVersions.createPosition;
import static dev.tidemark.client.cache.TestVersions.createVersion;
import static dev.tidemark.client.cache.TestVersions.installRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CacheRangeTest {
  private static final CacheLimits LIMITS = CacheLimits.ofCapacity(1 << 20);

  private final MemoryCacheFiles files = new MemoryCacheFiles();
  private final Queue<Runnable> diskTasks = new ArrayDeque<>();
  private final ObjectCache cache =
      ObjectCaches.open(files, LIMITS, diskTasks::add, new SplittableRandom(1));

  @AfterEach
  void closeCache() {
    cache.close();
  }

  @Test
  void invalidationClosesTheRangeAtItsTid() {
    cache.install(createOpenVersion(7, 10, 100));
    cache.invalidate(7, 20);
    cache.invalidate(7, 30);

    assertThat(cache.get(7, 9)).isNull();
    assertThat(cache.get(7, 19).envelope()).isEqualTo(createEnvelope(7, 10, 100));
    assertThat(cache.get(7, 20)).isNull();
  }

  @Test
  void invalidationAtOrBelowTheStartLeavesTheRangeOpen() {
    cache.install(createOpenVersion(7, 10, 100));
    cache.invalidate(7, 9);
    cache.invalidate(7, 10);

    assertThat(cache.get(7, 50).endTid()).isEqualTo(Version.OPEN);
    cache.invalidate(7, 11);
    assertThat(cache.get(7, 11)).isNull();
  }

  @Test
  void closedReplyMergesWithAnOpenEntryBeforeItsInvalidation() {
    cache.install(createOpenVersion(7, 1, 100));
    cache.install(createVersion(7, 1, 2, 100));
    cache.invalidate(7, 2);

    assertThat(cache.get(7, 1).endTid()).isEqualTo(2);
    assertThat(cache.getUsage().entryCount()).isEqualTo(1);
  }

  @Test
  void creationEndsACachedAbsence() {
    cache.install(new Version(7, 0, Version.OPEN, null));
    cache.invalidate(7, 5);

    assertThat(cache.get(7, 4)).isEqualTo(new Version(7, 0, 5, null));
    assertThat(cache.get(7, 5)).isNull();
  }

  @Test
  void objectThatChangesOftenKeepsOnlyItsNewestVersions() {
    for (long tid = 1; tid <= 100; tid++) {
      cache.invalidate(7, tid);
      cache.install(createOpenVersion(7, tid, 10));
    }

    assertThat(cache.getUsage().entryCount()).isEqualTo(4);
    assertThat(LongStream.rangeClosed(96, 100).map(tid -> cache.getStartTid(7, tid)))
        .containsExactly(MISS, 97L, 98L, 99L, 100L);
  }

  @Test
  void listedOidsAreThoseOfOpenEntries() {
    installRange(cache, 0, 3, 10);
    cache.invalidate(1, 6);

    LongStream.Builder openOids = LongStream.builder();
    cache.forEachOpenOid(openOids);
    assertThat(openOids.build().toArray()).containsExactlyInAnyOrder(0, 2);
  }

  @Test
  void clampRemovesKnowledgeOfCommitsAboveTheWatermark() {
    installEntriesAroundTid5();
    cache.clampTo(5);

    assertClampedToTid5(cache);
  }

  @Test
  void clampUndoesWhatAHalfAppliedBatchClaimed() {
    cache.install(createOpenVersion(1, 3, 10));
    cache.invalidate(1, 9);
    cache.clampTo(5);

    assertThat(cache.get(1, 5).endTid()).isEqualTo(6);
  }

  @Test
  void checkpointOmitsChangesThatFollowItsPosition() {
    cache.install(createOpenVersion(1, 3, 10));
    cache.install(createOpenVersion(3, 5, 10));
    CompletableFuture<Boolean> stored = cache.checkpoint(createPosition(5));
    cache.invalidate(1, 9);
    cache.install(new Version(2, 6, Version.OPEN, null));
    diskTasks.remove().run();

    assertThat(stored).isCompletedWithValue(true);
    try (ObjectCache reopened = TestVersions.openSynchronousCache(files.copy(), LIMITS)) {
      assertThat(reopened.getRecoveredPosition()).isEqualTo(createPosition(5));
      assertClampedToTid5(reopened);
    }
  }

  @Test
  void clearDropsEntriesAndTheCheckpoint() {
    installRange(cache, 0, 10, 10);
    CompletableFuture<Boolean> stored = cache.checkpoint(createPosition(1));
    cache.clear();
    diskTasks.remove().run();

    assertThat(stored).isCompletedWithValue(true);
    assertThat(countHits(cache, 0, 10, 10)).isZero();
    assertThat(files.openCheckpoint()).isNull();
  }

  @Test
  void sampleNamesValidVersionsWithTheirChecksums() {
    cache.install(createOpenVersion(1, 3, 10));
    cache.install(createVersion(2, 1, 4, 10));
    CompletableFuture<ObjectCache.Sample> sample = cache.takeSample(5, 100);
    diskTasks.remove().run();

    assertThat(sample.join().oids()).containsExactly(1);
    assertThat(sample.join().startTids()).containsExactly(3);
    assertThat(sample.join().checksums())
        .containsExactly(Envelope.getChecksum(createEnvelope(1, 3, 10)));
  }

  @Test
  void pinnedBytesSurviveInstallsThatWouldOverwriteThem() {
    cache.install(createOpenVersion(0, 1, 1000));
    try (PinnedVersion pinned = cache.pin(0, 1)) {
      for (int pass = 0; pass < 3; pass++) {
        installRange(cache, 1, 2000, 1000);
      }

      assertThat(pinned.getEnvelope().isDirect()).isTrue();
      assertThat(pinned.getEnvelope()).isEqualTo(ByteBuffer.wrap(createEnvelope(0, 1, 1000)));
    }
  }

  @Test
  void lookupsMissAfterClose() {
    installRange(cache, 0, 10, 10);
    cache.close();

    assertThat(countHits(cache, 0, 10, 10)).isZero();
  }

  @Test
  void oidsOutsideTheValidRangeAreNeverCached() {
    for (long oid : new long[] {-1, Long.MIN_VALUE, Limits.MAX_OID + 1, (1L << 41) + 7}) {
      cache.install(new Version(oid, 0, Version.OPEN, null));
      assertThat(cache.get(oid, 1)).isNull();
    }
    assertThat(cache.getUsage().entryCount()).isZero();
  }

  @Test
  void tooSmallCapacityIsRefusedWithTheLimit() {
    assertThatThrownBy(() -> CacheLimits.ofCapacity(100)).hasMessageContaining("4096");
  }

  private void installEntriesAroundTid5() {
    cache.install(createVersion(1, 3, 9, 10));
    cache.install(createOpenVersion(2, 6, 10));
    cache.install(createOpenVersion(3, 5, 10));
  }

  private static void assertClampedToTid5(ObjectCache clamped) {
    assertThat(clamped.get(1, 5).endTid()).isEqualTo(6);
    assertThat(clamped.get(2, 6)).isNull();
    assertThat(clamped.get(3, 5).endTid()).isEqualTo(Version.OPEN);
  }
}
