package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.DecodedCache;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The heap of a decoded cache follows its working set, also far below its capacity. */
class DecodedCacheExpiryTest {
  private static final long GENERATION = 1;
  private static final long START_TID = 100;
  private static final long HOT_OID = 1;

  private final AtomicLong nowNanos = new AtomicLong();
  private final DecodedCache cache = new DecodedCache(64 << 20, nowNanos::get);

  @Test
  void entryCountLevelsOffWhileTheWorkingSetMoves() {
    addEntry(HOT_OID);
    for (int second = 1; second <= 3600; second++) {
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      addEntry(HOT_OID + second);
      if (second % 540 == 0) {
        assertThat(cache.find(GENERATION, HOT_OID, START_TID)).isNotNull();
      }
    }

    // The entries of the last 10 minutes, up to one tick.
    assertThat(cache.getEntryCount()).isBetween(590L, 610L);
  }

  @Test
  void rareInsertionsRemoveNoEntryThatIsRead() {
    addEntry(HOT_OID);
    for (int hour = 1; hour <= 100; hour++) {
      nowNanos.addAndGet(Duration.ofHours(1).toNanos());
      addEntry(HOT_OID + hour);

      assertThat(cache.find(GENERATION, HOT_OID, START_TID)).isNotNull();
    }
  }

  @Test
  void expiredVersionEntersAgain() {
    addEntry(HOT_OID);
    for (int minute = 1; minute <= 60; minute++) {
      nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
      addEntry(HOT_OID + minute);
    }
    assertThat(cache.find(GENERATION, HOT_OID, START_TID)).isNull();

    addEntry(HOT_OID);

    assertThat(cache.find(GENERATION, HOT_OID, START_TID)).isNotNull();
  }

  /** The repeat filter admits a small version at its third offer at the latest. */
  private void addEntry(long oid) {
    Decoded decoded = new Decoded("value", List.of(), true, 0);
    DecodedCache.Entry entry =
        DecodedCache.Entry.create(GENERATION, oid, START_TID, decoded, new long[0], 100);
    for (int offerCount = 0; offerCount < 3; offerCount++) {
      cache.offerEntry(entry);
    }
  }
}
