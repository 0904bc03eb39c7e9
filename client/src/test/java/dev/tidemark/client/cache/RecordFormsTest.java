package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Version;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with a fully buffered cache and with one that is mostly on disk. */
class RecordFormsTest {
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final int SMALL_MEMORY_BYTES = 512 << 10;
  private static final int DATA_BYTES = 2000;
  private static final int PLAIN_CAPACITY_COUNT = CAPACITY_BYTES / DATA_BYTES;

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void cacheWithSpareSpaceKeepsPlainRecords(int memoryBytes) {
    try (ObjectCache cache = openCache(memoryBytes)) {
      readThrough(cache, 7);

      assertThat(cache.get(7, 1).envelope()).isEqualTo(createPlainEnvelope(7));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY_BYTES, SMALL_MEMORY_BYTES})
  void scarceCacheHoldsMoreThanFitsPlainAndAuditsThePlainChecksums(int memoryBytes) {
    SplittableRandom random = new SplittableRandom(1);
    try (ObjectCache cache = openCache(memoryBytes)) {
      for (int count = 0; count < 100_000; count++) {
        readThrough(cache, count % 10 == 0 ? 0 : random.nextInt(4 * PLAIN_CAPACITY_COUNT));
      }

      assertThat(cache.getUsage().entryCount()).isGreaterThan(PLAIN_CAPACITY_COUNT * 3L / 2);
      assertThat(cache.get(0, 1).envelope()).isEqualTo(createPlainEnvelope(0));
      ObjectCache.Sample sample = cache.takeSample(1, 50).join();
      assertThat(sample.oids()).hasSize(50);
      for (int index = 0; index < sample.oids().length; index++) {
        assertThat(sample.checksums()[index])
            .isEqualTo(Envelope.getChecksum(createPlainEnvelope(sample.oids()[index])));
      }
    }
  }

  private static ObjectCache openCache(int memoryBytes) {
    return TestVersions.openSynchronousCache(
        new MemoryCacheFiles(), new CacheLimits(CAPACITY_BYTES, 8192, memoryBytes));
  }

  private static void readThrough(ObjectCache cache, long oid) {
    byte[] plain = createPlainEnvelope(oid);
    Version cached = cache.get(oid, 1);
    if (cached == null) {
      byte[] envelope = cache.convertEnvelope(oid, Compression.compress(plain));
      cache.install(new Version(oid, 1, Version.OPEN, envelope));
    } else if (!Arrays.equals(Compression.expand(cached.envelope()), plain)) {
      throw new AssertionError("The cache returned wrong bytes for OID " + oid);
    }
  }

  /** Half of its bytes are compressible. */
  private static byte[] createPlainEnvelope(long oid) {
    byte[] data = new byte[DATA_BYTES / 2];
    new SplittableRandom(oid).nextBytes(data);
    return Envelope.encode(Arrays.copyOf(data, DATA_BYTES), new long[0]);
  }
}
