package dev.tidemark.objects.query;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapReader;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.PrefixSet;
import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counters of one index, or of the map of members (M13). They take only additions, so their
 * writers never conflict. A counter stays when it returns to 0.
 *
 * <pre>
 * key          counter
 * empty        all entries
 * 1  indexKey  the entries of that key, unless the index is unique
 * </pre>
 */
public final class CountMap {
  /** An amount under a key of an index, or under one of this map. */
  public record KeyCount(byte[] key, long count) {}

  public static final byte[] TOTAL_KEY = {};

  static final FetchHint SCAN_HINT = new FetchHint(MapQuery.MAX_PAGE_ENTRIES, 0);

  private static final byte[] KEY_MARKER = {1};

  private CountMap() {}

  /** Sums the changes of one member. It belongs to the calling thread. */
  public static final class Changes {
    private final PrefixSet.@Nullable Bounded keys;
    private final NavigableMap<byte[], Long> amounts = new TreeMap<>(Arrays::compareUnsigned);

    /** {@code keyTypes} is null if only the total is counted. */
    public Changes(@Nullable String keyTypes) {
      keys = keyTypes == null ? null : new PrefixSet.Bounded(KeyInterval.ALL, keyTypes);
    }

    public void addEntry(byte[] entryKey, long amount) {
      amounts.merge(TOTAL_KEY, amount, Long::sum);
      if (keys != null) {
        amounts.merge(toCounterKey(keys.getPrefix(entryKey)), amount, Long::sum);
      }
    }

    /** Returns the amounts that are not 0, by the keys of counters. */
    public List<KeyCount> listAmounts() {
      return amounts.entrySet().stream()
          .filter(each -> each.getValue() != 0)
          .map(each -> new KeyCount(each.getKey(), each.getValue()))
          .toList();
    }
  }

  public static long readTotal(MapReader counts) {
    return TreeEntry.getCount(counts.findEntry(TOTAL_KEY));
  }

  /** Counts the entries of a map by reading them all. */
  public static long scanTotal(MapReader map) {
    return streamEntries(map.openCursor(KeyInterval.ALL, false, SCAN_HINT)).count();
  }

  /**
   * Reads {@code entries} and {@code counts}, and returns lazily what each wrong counter lacks.
   *
   * @param keyTypes null if only the total is counted
   */
  public static Iterator<KeyCount> computeCorrections(
      MapReader entries, @Nullable String keyTypes, MapReader counts) {
    long storedTotal = readTotal(counts);
    if (keyTypes == null) {
      long amount = scanTotal(entries) - storedTotal;
      return amount == 0
          ? Collections.emptyIterator()
          : List.of(new KeyCount(TOTAL_KEY, amount)).iterator();
    }
    Corrections corrections =
        new Corrections(
            scanCounts(entries, new PrefixSet.Bounded(KeyInterval.ALL, keyTypes), false).iterator(),
            readInterval(counts, KeyInterval.ALL, false, SCAN_HINT).iterator(),
            storedTotal);
    return Stream.generate(corrections::computeNext).takeWhile(Objects::nonNull).iterator();
  }

  /** Returns the index key of a counter, or null for the total. */
  public static byte @Nullable [] toIndexKey(byte[] counterKey) {
    return counterKey.length == 0
        ? null
        : Arrays.copyOfRange(counterKey, KEY_MARKER.length, counterKey.length);
  }

  /** Returns the counters of {@code keys} that are not 0, by index key. */
  static Stream<KeyCount> readCounts(
      MapReader counts, PrefixSet keys, boolean descending, FetchHint hint) {
    return switch (keys) {
      case PrefixSet.Bounded bounded -> readInterval(counts, bounded.keys(), descending, hint);
      case PrefixSet.Listed(List<byte[]> listed) when listed.size() == 1 ->
          decodeCounters(Stream.ofNullable(counts.findEntry(toCounterKey(listed.getFirst()))));
      case PrefixSet.Listed(List<byte[]> listed) -> {
        PrefixSet counterKeys =
            new PrefixSet.Listed(listed.stream().map(CountMap::toCounterKey).toList());
        yield decodeCounters(
            streamEntries(counts.openFirstEntries(counterKeys, KeyInterval.ALL, descending, hint)));
      }
    };
  }

  /** Counts the entries of each of {@code keys} by reading them all. */
  static Stream<KeyCount> scanCounts(MapReader map, PrefixSet.Bounded keys, boolean descending) {
    class Groups {
      final EntryCursor entries = map.openCursor(keys.keys(), descending, SCAN_HINT);
      @Nullable TreeEntry next = entries.readNext();

      @Nullable KeyCount readGroup() {
        if (next == null) {
          return null;
        }
        byte[] key = keys.getPrefix(next.key());
        KeyInterval group = KeyInterval.ofPrefix(key);
        long count = 0;
        for (; next != null && group.contains(next.key()); next = entries.readNext()) {
          count++;
        }
        return new KeyCount(key, count);
      }
    }
    return Stream.generate(new Groups()::readGroup).takeWhile(Objects::nonNull);
  }

  static Stream<TreeEntry> streamEntries(EntryCursor cursor) {
    return Stream.generate(cursor::readNext).takeWhile(Objects::nonNull);
  }

  private static Stream<KeyCount> readInterval(
      MapReader counts, KeyInterval keys, boolean descending, FetchHint hint) {
    return decodeCounters(
        streamEntries(counts.openCursor(keys.prependPrefix(KEY_MARKER), descending, hint)));
  }

  private static Stream<KeyCount> decodeCounters(Stream<TreeEntry> counters) {
    return counters
        .map(
            entry ->
                new KeyCount(
                    Objects.requireNonNull(toIndexKey(entry.key())), TreeEntry.getCount(entry)))
        .filter(counter -> counter.count() != 0);
  }

  private static byte[] toCounterKey(byte[] key) {
    return KeyInterval.ofKey(key).prependPrefix(KEY_MARKER).lowKey();
  }

  /** Merges the true counts with the stored ones. The total comes last. */
  private static final class Corrections {
    private final Iterator<KeyCount> expectedCounts;
    private final Iterator<KeyCount> storedCounts;
    private @Nullable KeyCount expected;
    private @Nullable KeyCount stored;
    private long totalAmount;

    Corrections(
        Iterator<KeyCount> expectedCounts, Iterator<KeyCount> storedCounts, long storedTotal) {
      this.expectedCounts = expectedCounts;
      this.storedCounts = storedCounts;
      totalAmount = -storedTotal;
      expected = takeNext(expectedCounts);
      stored = takeNext(storedCounts);
    }

    @Nullable KeyCount computeNext() {
      while (expected != null || stored != null) {
        byte[] key =
            stored == null || (expected != null && KeyInterval.isBelow(expected.key, stored.key))
                ? Objects.requireNonNull(expected).key
                : stored.key;
        long amount = 0;
        if (expected != null && Arrays.equals(expected.key, key)) {
          amount += expected.count;
          totalAmount += expected.count;
          expected = takeNext(expectedCounts);
        }
        if (stored != null && Arrays.equals(stored.key, key)) {
          amount -= stored.count;
          stored = takeNext(storedCounts);
        }
        if (amount != 0) {
          return new KeyCount(toCounterKey(key), amount);
        }
      }
      long amount = totalAmount;
      totalAmount = 0;
      return amount == 0 ? null : new KeyCount(TOTAL_KEY, amount);
    }

    private static @Nullable KeyCount takeNext(Iterator<KeyCount> counts) {
      return counts.hasNext() ? counts.next() : null;
    }
  }
}
