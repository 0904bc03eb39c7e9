package dev.tidemark.client.blocking;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object's OID is its index in {@link #envelopes}. */
class PrefixLoaderTest {
  private static final int MAX_BYTES = 256 << 10;
  private static final int MAX_PRELOAD_BYTES = 32 << 10;

  private final Random random = new Random(1);
  private final List<byte[]> envelopes = new ArrayList<>();
  private final Set<Long> localOids = new HashSet<>();
  private int roundTripCount;
  private long transferredBytes;

  private final PrefixLoader.Source source =
      new PrefixLoader.Source() {
        @Override
        public boolean isLocal(long oid) {
          return localOids.contains(oid);
        }

        @Override
        public void preloadObjects(long[] oids) {
          roundTripCount++;
          int replyBytes = 0;
          for (long oid : oids) {
            if (replyBytes + getStoredBytes(oid) <= MAX_PRELOAD_BYTES) {
              replyBytes += getStoredBytes(oid);
              localOids.add(oid);
            }
          }
          transferredBytes += replyBytes;
        }

        @Override
        public List<ObjectDescription> describeObjects(long[] oids) {
          roundTripCount++;
          return Arrays.stream(oids)
              .mapToObj(oid -> new ObjectDescription(oid, 1, ObjectKind.PLAIN, getStoredBytes(oid)))
              .toList();
        }

        @Override
        public Version[] loadStoredVersions(long[] oids) {
          long[] missingOids = Arrays.stream(oids).filter(oid -> !isLocal(oid)).toArray();
          roundTripCount += missingOids.length > 0 ? 1 : 0;
          transferredBytes += Arrays.stream(missingOids).map(oid -> getStoredBytes(oid)).sum();
          return Arrays.stream(oids)
              .mapToObj(oid -> new Version(oid, 1, Version.OPEN, envelopes.get((int) oid)))
              .toArray(Version[]::new);
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 64})
  void fewSmallMissesTakeOneRoundTripAmongAnyHits(int missCount) {
    addObjects(500, 100, 1);
    LongStream.range(0, 500)
        .filter(oid -> oid % 7 != 3 || oid / 7 >= missCount)
        .forEach(localOids::add);

    assertThat(new PrefixLoader(source).loadPrefix(MAX_BYTES, listOids(0))).hasSize(500);
    assertThat(roundTripCount).isOne();
  }

  @Test
  void describedObjectsTakeOneRoundTrip() {
    addObjects(500, 100, 1);
    PrefixLoader loader = new PrefixLoader(source);
    loader.recordSizes(source.describeObjects(listOids(0)));

    assertThat(loader.loadPrefix(MAX_BYTES, listOids(0))).hasSize(500);
    assertThat(roundTripCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void textIsTransferredOnce(boolean sharesTransaction) {
    addObjects(1000, 10_000, 3);

    int callCount = loadAll(sharesTransaction);

    assertThat(transferredBytes).isLessThan(sumStoredBytes() * 11 / 10);
    assertThat(callCount).isLessThanOrEqualTo(2 * 1000 * 10_000 / MAX_BYTES);
    assertThat(roundTripCount)
        .isLessThanOrEqualTo(sharesTransaction ? callCount + 2 : 3 * callCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferIsLinearForRandomRunsOfSizes(boolean sharesTransaction) {
    for (int run = 0; run < 60; run++) {
      int sizeBytes = 1 << random.nextInt(20);
      addObjects(
          1 + random.nextInt(Math.min(600, (1 << 20) / sizeBytes)),
          sizeBytes,
          1 << random.nextInt(11));
    }
    random.longs(200, 0, envelopes.size()).forEach(localOids::add);

    int callCount = loadAll(sharesTransaction);

    long expandedBytes = envelopes.stream().mapToLong(Compression::getExpandedBytes).sum();
    assertThat(transferredBytes).isLessThan(sumStoredBytes() + expandedBytes);
    assertThat((long) callCount).isLessThanOrEqualTo(1 + 2 * expandedBytes / MAX_BYTES);
  }

  @Test
  void limitOfZeroLoadsTheFirstObject() {
    addObjects(100, 100, 1);

    assertThat(new PrefixLoader(source).loadPrefix(0, listOids(0))).hasSize(1);
    assertThat(new PrefixLoader(source).loadPrefix(0, new long[0])).isEmpty();
  }

  /** Returns the number of calls. */
  private int loadAll(boolean sharesTransaction) {
    PrefixLoader sharedLoader = new PrefixLoader(source);
    int callCount = 0;
    for (int nextOid = 0; nextOid < envelopes.size(); callCount++) {
      PrefixLoader loader = sharesTransaction ? sharedLoader : new PrefixLoader(source);
      List<Version> prefix = loader.loadPrefix(MAX_BYTES, listOids(nextOid));
      long keptBytes = 0;
      for (Version version : prefix) {
        assertThat(keptBytes).isLessThan(MAX_BYTES);
        assertThat(version.oid()).isEqualTo(nextOid);
        keptBytes += Compression.getExpandedBytes(envelopes.get(nextOid++));
      }
      assertThat(prefix).isNotEmpty();
    }
    return callCount;
  }

  private void addObjects(int count, int sizeBytes, int compressionFactor) {
    for (int index = 0; index < count; index++) {
      byte[] noise = new byte[sizeBytes / compressionFactor];
      random.nextBytes(noise);
      envelopes.add(
          Compression.compress(Envelope.encode(Arrays.copyOf(noise, sizeBytes), new long[0])));
    }
  }

  private long[] listOids(int firstOid) {
    return LongStream.range(firstOid, envelopes.size()).toArray();
  }

  private int getStoredBytes(long oid) {
    return envelopes.get((int) oid).length;
  }

  private long sumStoredBytes() {
    return envelopes.stream().mapToLong(envelope -> envelope.length).sum();
  }
}
