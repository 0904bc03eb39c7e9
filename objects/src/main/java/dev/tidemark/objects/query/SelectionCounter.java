package dev.tidemark.objects.query;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.objects.query.CountMap.KeyCount;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.PrefixSet;
import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the keys of a selection and counts its entries, from a {@link CountMap} where it can.
 *
 * @param isMultiValued whether a member can have several keys, of which a cursor shows one
 * @param memberCounter counts the keys from the members' values, or returns null
 */
public record SelectionCounter(
    EntrySelection selection,
    Function<MapHandle, MapReader> maps,
    boolean descending,
    boolean isMultiValued,
    Function<EntrySelection, @Nullable NavigableMap<byte[], Long>> memberCounter) {
  /** Returns the keys of {@link #streamCounts}, and reads less if it has no counters. */
  public Stream<byte[]> streamKeys(@Nullable MapHandle keyCounts, int maxCount) {
    if (selection.hasOnlyKeyConditions()) {
      return keyCounts != null
          ? streamCounts(keyCounts, maxCount).map(KeyCount::key)
          : streamAllKeys(maxCount).limit(maxCount);
    }
    NavigableMap<byte[], Long> countsByKey = memberCounter.apply(selection);
    return (countsByKey != null
            ? streamInOrder(countsByKey).map(KeyCount::key)
            : streamAllKeys(Integer.MAX_VALUE)
                .filter(key -> streamEntries(key, new FetchHint(1, 0)).findAny().isPresent()))
        .limit(maxCount);
  }

  /**
   * Returns the first {@code maxCount} keys that have selected entries, with their numbers.
   *
   * @param keyCounts null unless the entries of each key are counted
   */
  public Stream<KeyCount> streamCounts(@Nullable MapHandle keyCounts, int maxCount) {
    PrefixSet keys = selection.condition().toPrefixSet();
    Stream<KeyCount> counts;
    if (selection.hasOnlyKeyConditions() && keyCounts != null) {
      counts = CountMap.readCounts(maps.apply(keyCounts), keys, descending, createHint(maxCount));
    } else if (selection.hasOnlyKeyConditions() && keys instanceof PrefixSet.Bounded bounded) {
      counts = CountMap.scanCounts(maps.apply(selection.condition().map()), bounded, descending);
    } else {
      NavigableMap<byte[], Long> countsByKey = memberCounter.apply(selection);
      counts = countsByKey != null ? streamInOrder(countsByKey) : countEntries();
    }
    return counts.limit(maxCount);
  }

  /**
   * Returns the number of entries if {@code counts} gives it.
   *
   * @param hasKeyCounts whether that has more than the total
   */
  public OptionalLong findEntryCount(MapHandle counts, boolean hasKeyCounts) {
    KeyCondition condition = selection.condition();
    boolean omitsRepetitions =
        isMultiValued
            && selection.order() != EntrySelection.Order.BY_KEY
            && condition.findOnlyKey() == null;
    if (!selection.hasOnlyKeyConditions() || omitsRepetitions) {
      return OptionalLong.empty();
    }
    if (condition.selectsEveryKey()) {
      return OptionalLong.of(CountMap.readTotal(maps.apply(counts)));
    }
    return hasKeyCounts
        ? OptionalLong.of(streamCounts(counts, Integer.MAX_VALUE).mapToLong(KeyCount::count).sum())
        : OptionalLong.empty();
  }

  private Stream<KeyCount> countEntries() {
    if (isMultiValued) {
      return streamAllKeys(Integer.MAX_VALUE)
          .map(key -> new KeyCount(key, streamEntries(key, CountMap.SCAN_HINT).count()))
          .filter(each -> each.count() > 0);
    }
    NavigableMap<byte[], Long> countsByKey = new TreeMap<>(Arrays::compareUnsigned);
    CountMap.streamEntries(
            selection.openCursor(maps, List.of(), List.of(), false, CountMap.SCAN_HINT))
        .forEach(
            entry -> countsByKey.merge(selection.condition().readKey(entry.key()), 1L, Long::sum));
    return streamInOrder(countsByKey);
  }

  private Stream<KeyCount> streamInOrder(NavigableMap<byte[], Long> countsByKey) {
    return (descending ? countsByKey.descendingMap() : countsByKey)
        .entrySet().stream().map(each -> new KeyCount(each.getKey(), each.getValue()));
  }

  /** Ignores the filters and the bounds of the suffixes. */
  private Stream<byte[]> streamAllKeys(int expectedCount) {
    KeyCondition condition = selection.condition();
    return CountMap.streamEntries(
            maps.apply(condition.map())
                .openFirstEntries(
                    condition.toPrefixSet(),
                    KeyInterval.ALL,
                    descending,
                    createHint(expectedCount)))
        .map(entry -> condition.readKey(entry.key()));
  }

  private Stream<TreeEntry> streamEntries(byte[] key, FetchHint hint) {
    return CountMap.streamEntries(
        selection
            .withCondition(selection.condition().narrowToKey(key))
            .openCursor(maps, List.of(), List.of(), descending, hint));
  }

  private static FetchHint createHint(int expectedCount) {
    return new FetchHint(Math.min(expectedCount, MapQuery.MAX_PAGE_ENTRIES), 0);
  }
}
