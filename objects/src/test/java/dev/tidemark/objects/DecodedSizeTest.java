package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.value.DecodedCache;
import dev.tidemark.testing.FullHeap;
import dev.tidemark.testing.StartsProcesses;
import java.lang.ref.Reference;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The weight of a decoded object in the cache covers its heap, for each type of component. */
@StartsProcesses
class DecodedSizeTest {
  record Samples(
      List<String> shortTexts,
      List<String> wideTexts,
      List<URI> shortUris,
      List<URI> longUris,
      List<BigDecimal> decimals,
      List<BigInteger> integers,
      List<Instant> instants,
      List<LocalDateTime> localTimes,
      List<OffsetDateTime> offsetTimes,
      List<ZonedDateTime> zonedTimes,
      List<ZonedTimestamp> timestamps,
      List<Duration> durations,
      List<UUID> uuids,
      List<Locale> locales,
      List<Optional<String>> optionals,
      List<List<String>> lists,
      List<Set<String>> sets,
      List<Map<String, String>> maps) {}

  @Test
  void heapOfEachTypeIsWithinItsWeight() throws Exception {
    List<String> lines =
        FullHeap.runApplication(Measurement.class)
            .lines()
            .filter(line -> line.contains(" bytes "))
            .toList();

    assertThat(lines).hasSize(Samples.class.getRecordComponents().length);
    assertThat(lines).filteredOn(line -> line.contains("exceed")).isEmpty();
  }

  static final class Measurement {
    private static final int VALUE_COUNT = 50;
    private static final int OBJECT_COUNT = 40;
    private static final ZonedDateTime TIME =
        ZonedDateTime.parse("2026-03-04T05:06:07+01:00[Europe/Berlin]");

    /** In the order of the components of {@link Samples}. */
    private static final List<Object> VALUES =
        List.of(
            "a",
            "It\u2019s " + "a".repeat(500),
            URI.create("https://user@example.org/a/1?p=2#top"),
            URI.create("https://example.org/" + "a".repeat(300)),
            new BigDecimal("12345678901234567890.5"),
            new BigInteger("12345678901234567890"),
            TIME.toInstant(),
            TIME.toLocalDateTime(),
            TIME.toOffsetDateTime(),
            TIME,
            ZonedTimestamp.from(TIME),
            Duration.ofMillis(1500),
            new UUID(1, 2),
            Locale.forLanguageTag("de-CH-u-co-phonebk"),
            Optional.of("a"),
            List.of("a"),
            Set.of("a"),
            Map.of("a", "b"));

    private Measurement() {}

    static void main() throws ReflectiveOperationException {
      ObjectCodec codec = new ObjectCodec(List.of(Samples.class));
      RecordComponent[] components = Samples.class.getRecordComponents();
      for (int index = 0; index < components.length; index++) {
        Object[] lists = new Object[components.length];
        Arrays.fill(lists, List.of());
        lists[index] = Collections.nCopies(VALUE_COUNT, VALUES.get(index));
        Object sample = Samples.class.getDeclaredConstructors()[0].newInstance(lists);
        printSizes(components[index].getName(), codec, codec.encodeObject(sample, null).data());
      }
    }

    private static void printSizes(String name, ObjectCodec codec, byte[] data) {
      long weightBytes = decodeEntry(codec, data).weightBytes();
      long initialBytes = measureHeapBytes();
      List<DecodedCache.Entry> entries =
          Stream.generate(() -> decodeEntry(codec, data)).limit(OBJECT_COUNT).toList();
      long heapBytes;
      try {
        heapBytes = (measureHeapBytes() - initialBytes) / OBJECT_COUNT;
      } finally {
        Reference.reachabilityFence(entries);
      }
      String relation = heapBytes > 1.1 * weightBytes ? "exceed" : "fit";
      System.out.printf("%s: %s bytes %s %s%n", name, heapBytes, relation, weightBytes);
    }

    private static DecodedCache.Entry decodeEntry(ObjectCodec codec, byte[] data) {
      return DecodedCache.Entry.create(
          1, 1, 1, codec.decodeObject(1, data), new long[0], data.length);
    }

    /** Only every fourth collection compacts the heap completely. */
    private static long measureHeapBytes() {
      long minBytes = Long.MAX_VALUE;
      for (int count = 0; count < 4; count++) {
        System.gc();
        minBytes =
            Math.min(
                minBytes, Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
      }
      return minBytes;
    }
  }
}
