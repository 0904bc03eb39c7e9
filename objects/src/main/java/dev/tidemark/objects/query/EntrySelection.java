package dev.tidemark.objects.query;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a query selects. An entry's key consists of an index key and a <i>suffix</i>,
 * which has the sort value and the member's OID. Entries are in the order of their keys, or in
 * <i>sort order</i>: that of their suffixes, each of which then occurs once.
 *
 * @param filters conditions under which a member must have entries too, with the same suffix
 */
public record EntrySelection(
    KeyCondition condition, List<KeyCondition> filters, KeyInterval suffixes, Order order) {
  public enum Order {
    BY_KEY,
    BY_SORT_VALUE,
    /** Like {@link #BY_SORT_VALUE}, for two keys of one map. Cached nodes can answer that. */
    BY_SORT_VALUE_OF_PAIR
  }

  /** What may follow a key. A join fetches these. */
  public static final KeyInterval ALL_SUFFIXES =
      new KeyInterval(new byte[0], KeyCondition.createPrefixEnd(new byte[0]));

  /** What a server is asked for without a limit. Each request opens all keys again. */
  private static final int UNLIMITED_ENTRY_COUNT = 256;

  private static final EntryCursor NO_ENTRIES = () -> null;

  public EntrySelection {
    if (filters.size() >= MapQuery.MAX_TERM_COUNT) {
      throw new IllegalArgumentException(
          "The query intersects %s keys and queries; the limit is %s"
              .formatted(1 + filters.size(), MapQuery.MAX_TERM_COUNT));
    }
  }

  public EntrySelection(KeyCondition condition) {
    this(condition, List.of(), KeyInterval.ALL, Order.BY_KEY);
  }

  public EntrySelection withCondition(KeyCondition newCondition) {
    return new EntrySelection(newCondition, filters, suffixes, order);
  }

  /** Keeps the entries with {@code bounds} as suffixes, in sort order. */
  public EntrySelection narrowSuffixes(KeyInterval bounds) {
    return new EntrySelection(
        condition,
        filters,
        suffixes.intersect(bounds),
        order == Order.BY_KEY ? Order.BY_SORT_VALUE : order);
  }

  /** Keeps the members that satisfy {@code added} too, in sort order. */
  public EntrySelection addFilters(List<KeyCondition> added) {
    List<KeyCondition> all = new ArrayList<>(filters);
    all.addAll(added);
    return new EntrySelection(condition, all, suffixes, Order.BY_SORT_VALUE);
  }

  /** Keeps the members that have all {@code keys}, as entries of the first. */
  EntrySelection narrowToAllKeys(List<byte[]> keys) {
    List<KeyCondition> conditions = keys.stream().map(condition::narrowToKey).toList();
    return withCondition(conditions.getFirst())
        .addFilters(conditions.subList(1, conditions.size()));
  }

  int countTerms() {
    return 1 + filters.size();
  }

  /** Keeps the members that have both keys. The condition must select every key. */
  public EntrySelection narrowToPair(byte[] firstKey, byte[] secondKey) {
    KeyCondition first = condition.narrowToKey(firstKey);
    List<KeyCondition> second = List.of(condition.narrowToKey(secondKey));
    return filters.isEmpty()
        ? new EntrySelection(first, second, suffixes, Order.BY_SORT_VALUE_OF_PAIR)
        : withCondition(first).addFilters(second);
  }

  public EntrySelection intersect(EntrySelection other) {
    return addFilters(other.streamConditions().toList()).narrowSuffixes(other.suffixes);
  }

  /** Returns whether it selects all entries of its keys, rather than some members. */
  public boolean hasOnlyKeyConditions() {
    return filters.isEmpty() && suffixes.lowKey().length == 0 && suffixes.highKey() == null;
  }

  /** Returns the selection of the filters alone, or null if the condition narrows it further. */
  public @Nullable EntrySelection findEquivalentFilters() {
    return filters.isEmpty() || !condition.selectsEveryKey()
        ? null
        : new EntrySelection(
            filters.getFirst(), filters.subList(1, filters.size()), suffixes, Order.BY_SORT_VALUE);
  }

  /** Passes the intervals in which a write can change the result to {@code visitor}. */
  public void visitIntervals(BiConsumer<MapHandle, KeyInterval> visitor) {
    streamConditions()
        .forEach(
            each ->
                each.toPrefixSet()
                    .listIntervals(suffixes)
                    .forEach(interval -> visitor.accept(each.map(), interval)));
  }

  /** Returns whether it selects the member whose entries have the given keys in each map. */
  public boolean selectsMember(Function<MapHandle, List<byte[]>> entryKeysByMap) {
    Map<MapHandle, List<byte[]>> computedKeys = new HashMap<>();
    return streamConditions()
        .allMatch(
            each ->
                computedKeys.computeIfAbsent(each.map(), entryKeysByMap).stream()
                    .anyMatch(entryKey -> each.selectsEntry(entryKey, suffixes)));
  }

  /** Returns the token of a page whose last entry has {@code entryKey}. */
  public PageToken createToken(long collectionOid, boolean descending, byte[] entryKey) {
    return new PageToken(
        computeHash(collectionOid, descending),
        hasSuffixPositions() ? readSuffix(entryKey) : entryKey);
  }

  /**
   * Identifies the query for its tokens, in every process. It omits the bounds, since a position
   * keeps its meaning under any, and a bound such as the current time differs for each page.
   */
  public int computeHash(long collectionOid, boolean descending) {
    long hash = 4 * collectionOid + (descending ? 2 : 0) + (hasSuffixPositions() ? 1 : 0);
    long conditionSum = streamConditions().mapToLong(EntrySelection::hashCondition).sum();
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(hash) + conditionSum);
  }

  /** Opens a cursor after the entries {@code lastKeys}, and after {@code tokens} of this query. */
  public EntryCursor openCursor(
      Function<MapHandle, MapReader> maps,
      List<byte[]> lastKeys,
      List<PageToken> tokens,
      boolean descending,
      FetchHint hint) {
    KeyInterval unreadKeys = condition.interval();
    KeyInterval unreadSuffixes = suffixes;
    for (byte[] key : lastKeys) {
      if (order == Order.BY_KEY) {
        unreadKeys = skipThrough(unreadKeys, key, descending);
      } else {
        unreadSuffixes = skipThrough(unreadSuffixes, readSuffix(key), descending);
      }
    }
    for (PageToken token : tokens) {
      if (hasSuffixPositions()) {
        unreadSuffixes = skipThrough(unreadSuffixes, token.position(), descending);
      } else {
        unreadKeys = skipThrough(unreadKeys, token.position(), descending);
      }
    }
    if (unreadKeys.isEmpty() || unreadSuffixes.isEmpty() || condition.isEmpty()) {
      return NO_ENTRIES;
    }
    MapReader map = maps.apply(condition.map());
    byte[] onlyKey = condition.findOnlyKey();
    if (onlyKey != null && filters.isEmpty()) {
      KeyInterval keys =
          unreadKeys.intersect(unreadSuffixes.intersect(ALL_SUFFIXES).prependPrefix(onlyKey));
      return keys.isEmpty() ? NO_ENTRIES : map.openCursor(keys, descending, hint);
    }
    return switch (order) {
      case BY_KEY ->
          // Only a unique index lists several keys in this order.
          condition.keys() == null
              ? map.openCursor(unreadKeys, descending, hint)
              : map.openFirstEntries(
                  condition.toPrefixSet(), unreadKeys, descending, expectEntries(hint));
      case BY_SORT_VALUE_OF_PAIR ->
          map.openIntersection(
              Objects.requireNonNull(onlyKey),
              Objects.requireNonNull(filters.getFirst().findOnlyKey()),
              unreadSuffixes,
              descending,
              hint);
      case BY_SORT_VALUE ->
          map.openSelection(
              condition.toPrefixSet(),
              filters.stream()
                  .map(filter -> new MapReader.Term(maps.apply(filter.map()), filter.toPrefixSet()))
                  .toList(),
              unreadSuffixes,
              descending,
              expectEntries(hint));
    };
  }

  private boolean hasSuffixPositions() {
    return order != Order.BY_KEY || condition.findOnlyKey() != null;
  }

  private byte[] readSuffix(byte[] entryKey) {
    return Arrays.copyOfRange(entryKey, condition.readKey(entryKey).length, entryKey.length);
  }

  private Stream<KeyCondition> streamConditions() {
    return Stream.concat(Stream.of(condition), filters.stream());
  }

  private static KeyInterval skipThrough(KeyInterval interval, byte[] key, boolean descending) {
    return interval.intersect(KeyInterval.ALL.getRemainder(key, descending));
  }

  private static FetchHint expectEntries(FetchHint hint) {
    return hint.entryCount() > 0
        ? hint
        : new FetchHint(
            UNLIMITED_ENTRY_COUNT, hint.referenceDepth(), hint.oidField(), hint.joins());
  }

  private static long hashCondition(KeyCondition condition) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(condition.indexName().getBytes(StandardCharsets.UTF_8));
    parts.add(condition.keyTypes().getBytes(StandardCharsets.UTF_8));
    parts.add(condition.prefix());
    parts.addAll(Objects.requireNonNullElse(condition.keys(), List.of()));
    CRC32C checksum = new CRC32C();
    for (byte[] part : parts) {
      checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, part.length));
      checksum.update(part);
    }
    return HashCommon.murmurHash3(checksum.getValue());
  }
}
