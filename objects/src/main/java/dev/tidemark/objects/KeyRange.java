package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable selection of a sorted collection's entries in one snapshot. Each bound narrows it.
 * Its streams are lazy and valid while the snapshot is open. The transaction may change the
 * collection meanwhile; a stream sees the changes to keys that it has not reached.
 *
 * @param <K> the key type
 * @param <E> the element type: a map's entry or a set's key
 */
public final class KeyRange<K, E> {
  private final Function<TreeEntry, E> elementDecoder;
  private final ObjectSnapshot snapshot;
  private final PersistentSortedMap<K, ?> map;
  private final KeyInterval interval;
  private final boolean descending;
  private final FetchHint hint;

  KeyRange(
      ObjectSnapshot snapshot,
      PersistentSortedMap<K, ?> map,
      Function<TreeEntry, E> elementDecoder) {
    this.snapshot = snapshot;
    this.map = map;
    this.elementDecoder = elementDecoder;
    interval = KeyInterval.ALL;
    descending = false;
    hint = FetchHint.NONE;
  }

  private KeyRange(
      KeyRange<K, E> base, byte[] lowKey, byte @Nullable [] highKey, boolean descending) {
    this(base, base.interval.intersect(new KeyInterval(lowKey, highKey)), descending, base.hint);
  }

  private KeyRange(KeyRange<K, E> base, KeyInterval interval, boolean descending, FetchHint hint) {
    snapshot = base.snapshot;
    map = base.map;
    elementDecoder = base.elementDecoder;
    this.interval = interval;
    this.hint = hint;
    this.descending = descending;
  }

  /** Keeps the keys at or above {@code key}. */
  public KeyRange<K, E> atLeast(K key) {
    return new KeyRange<>(this, map.encodeKey(key), null, descending);
  }

  /** Keeps the keys above {@code key}. */
  public KeyRange<K, E> greaterThan(K key) {
    return new KeyRange<>(this, createSuccessor(key), null, descending);
  }

  /** Keeps the keys at or below {@code key}. */
  public KeyRange<K, E> atMost(K key) {
    return new KeyRange<>(this, interval.lowKey(), createSuccessor(key), descending);
  }

  /** Keeps the keys below {@code key}. */
  public KeyRange<K, E> lessThan(K key) {
    return new KeyRange<>(this, interval.lowKey(), map.encodeKey(key), descending);
  }

  /** Keeps the record keys whose first components equal {@code components}. */
  public KeyRange<K, E> withPrefix(Object... components) {
    byte[] prefix = map.keyCodec.encodePrefix(components);
    // No component's encoding starts with 0xff.
    return new KeyRange<>(this, prefix, appendByte(prefix, 0xff), descending);
  }

  /** Selects the order from the highest key to the lowest. */
  public KeyRange<K, E> descending() {
    return new KeyRange<>(this, interval.lowKey(), null, true);
  }

  /**
   * Keeps the first {@code maxCount} entries, in the selected order and after every bound. Unlike
   * the limit of a stream, it lets a miss fetch all of them with one round trip.
   */
  public KeyRange<K, E> limit(int maxCount) {
    if (maxCount < 1) {
      throw new IllegalArgumentException("maxCount is " + maxCount + "; it must be at least 1");
    }
    int count = hint.entryCount() == 0 ? maxCount : Math.min(maxCount, hint.entryCount());
    return new KeyRange<>(this, interval, descending, new FetchHint(count, hint.referenceDepth()));
  }

  /** Fetches referenced objects with the entries; see {@link PersistentSortedMap#get}. */
  public KeyRange<K, E> withReferences(int referenceDepth) {
    return new KeyRange<>(
        this, interval, descending, new FetchHint(hint.entryCount(), referenceDepth));
  }

  public Stream<E> stream() {
    return streamElements(elementDecoder);
  }

  public Optional<E> findFirst() {
    return limit(1).stream().findFirst();
  }

  /** Counts the entries, which loads every leaf in the range. */
  public long countEntries() {
    return streamElements(entry -> entry).count();
  }

  /** Makes the commit conflict if any key in this range is written after the snapshot. */
  public KeyRange<K, E> checkCurrent(ObjectTransaction transaction) {
    transaction.openMap(map.handle).checkCurrent(interval);
    return this;
  }

  private <R> Stream<R> streamElements(Function<TreeEntry, R> decoder) {
    EntryCursor cursor = snapshot.openMap(map.handle).openCursor(interval, descending, hint);
    return EntryStreams.streamCursor(
        cursor, hint.entryCount() == 0 ? Long.MAX_VALUE : hint.entryCount(), decoder);
  }

  private byte[] createSuccessor(K key) {
    return KeyInterval.createSuccessor(map.encodeKey(key));
  }

  private static byte[] appendByte(byte[] key, int value) {
    byte[] result = Arrays.copyOf(key, key.length + 1);
    result[key.length] = (byte) value;
    return result;
  }
}
