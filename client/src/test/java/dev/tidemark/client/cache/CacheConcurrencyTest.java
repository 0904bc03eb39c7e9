package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Version;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers race with a writer that invalidates, installs, evicts, grows the index and clears it. */
class CacheConcurrencyTest {
  private static final int READER_COUNT = 3;
  private static final long MIN_HIT_COUNT = 200_000;
  private static final long MIN_COMMIT_COUNT = 200_000;

  @TempDir Path directory;

  private final LongAdder hitCount = new LongAdder();
  private volatile long watermark;
  private volatile boolean stopped;

  /** Commit {@code tid} writes object {@code tid % objectCount}. */
  @ParameterizedTest
  @CsvSource({
    "5, 4096, 8, 4096",
    "200, 65536, 300, 8192",
    "9000, 2000000, 30000, 600000",
  })
  void noReaderSeesAStaleOrTornVersion(
      int objectCount, long capacityBytes, int maxEntryCount, long memoryBytes) throws Exception {
    CacheLimits limits = new CacheLimits(capacityBytes, maxEntryCount, memoryBytes);
    watermark = objectCount;
    try (ObjectCache cache = ObjectCaches.openInDirectory(directory, limits);
        ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
      List<Future<?>> readers = new ArrayList<>();
      while (readers.size() < READER_COUNT) {
        readers.add(executor.submit(() -> readUntilStopped(cache, objectCount)));
      }
      try {
        while (watermark < MIN_COMMIT_COUNT || hitCount.sum() < MIN_HIT_COUNT) {
          long tid = watermark + 1;
          cache.invalidate(tid % objectCount, tid);
          watermark = tid;
          cache.install(TestVersions.createOpenVersion(tid % objectCount, tid, getDataBytes(tid)));
          if (tid % 40_000 == 0) {
            cache.clear();
            if (readers.stream().anyMatch(Future::isDone)) {
              break;
            }
          }
        }
      } finally {
        stopped = true;
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private void readUntilStopped(ObjectCache cache, int objectCount) {
    while (!stopped) {
      long snapshotTid = watermark;
      long startTid = snapshotTid - ThreadLocalRandom.current().nextInt(objectCount);
      long oid = startTid % objectCount;
      Version version = cache.get(oid, snapshotTid);
      try (PinnedVersion pinned = startTid % 8 == 0 ? cache.pin(oid, snapshotTid) : null) {
        byte[] expected = TestVersions.createEnvelope(oid, startTid, getDataBytes(startTid));
        if (version != null) {
          assertThat(version.startTid()).isEqualTo(startTid);
          assertThat(Arrays.mismatch(version.envelope(), expected)).isEqualTo(-1);
          hitCount.increment();
        }
        if (pinned != null) {
          assertThat(pinned.getEnvelope()).isEqualTo(ByteBuffer.wrap(expected));
        }
      }
    }
  }

  private static int getDataBytes(long tid) {
    return (int) (tid % 89);
  }

  @Test
  void closeFreesTheMemoryOnlyAfterTheLastPin() {
    ObjectCache cache = ObjectCaches.openInMemory(CacheLimits.ofCapacity(8 << 20));
    TestVersions.installRange(cache, 1, 2, 1000);
    PinnedVersion first = cache.pin(1, 1);
    PinnedVersion second = cache.pin(1, 1);
    ByteBuffer envelope = second.getEnvelope();

    cache.close();
    first.close();
    assertThat(cache.pin(1, 1)).isNull();
    assertThat(envelope).isEqualTo(ByteBuffer.wrap(TestVersions.createEnvelope(1, 1, 1000)));

    second.close();
    assertThatThrownBy(envelope::get).isInstanceOf(IllegalStateException.class);
  }
}
