package dev.tidemark.objects.query;

import dev.tidemark.client.MapHandle;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.PrefixSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The encoded keys that a query selects in one index. An entry's key is such a key and a suffix.
 *
 * @param keyTypes the elements of a key, as {@link dev.tidemark.tree.EntryField} defines them
 * @param prefix what all keys of {@code interval} start with, if the query has said so
 * @param keys the only keys that may match, in ascending order; or null for any in {@code interval}
 */
public record KeyCondition(
    String indexName,
    MapHandle map,
    String keyTypes,
    KeyInterval interval,
    byte[] prefix,
    @Nullable List<byte[]> keys) {
  /** Selects every key. */
  public KeyCondition(String indexName, MapHandle map, String keyTypes) {
    this(indexName, map, keyTypes, KeyInterval.ALL, KeyInterval.ALL.lowKey(), null);
  }

  /** Returns a bound above all that starts with {@code prefix}. No element starts with 0xff. */
  public static byte[] createPrefixEnd(byte[] prefix) {
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    end[prefix.length] = (byte) 0xff;
    return end;
  }

  public KeyCondition narrowToInterval(KeyInterval bounds) {
    return new KeyCondition(indexName, map, keyTypes, interval.intersect(bounds), prefix, keys);
  }

  public KeyCondition narrowToPrefix(byte[] added) {
    KeyInterval narrowed = interval.intersect(new KeyInterval(added, createPrefixEnd(added)));
    byte[] longer = added.length > prefix.length ? added : prefix;
    return new KeyCondition(indexName, map, keyTypes, narrowed, longer, keys);
  }

  public KeyCondition narrowToKey(byte[] key) {
    return withKeys(listsKey(key) ? List.of(key) : List.of());
  }

  public KeyCondition narrowToKeys(Collection<byte[]> added) {
    TreeSet<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
    added.stream().filter(this::listsKey).forEach(sorted::add);
    return withKeys(List.copyOf(sorted));
  }

  /** Returns the key if it lists exactly one, and otherwise null. That may be out of bounds. */
  byte @Nullable [] findOnlyKey() {
    return keys != null && keys.size() == 1 ? keys.getFirst() : null;
  }

  boolean selectsEveryKey() {
    return keys == null && interval.lowKey().length == 0 && interval.highKey() == null;
  }

  boolean isEmpty() {
    return keys != null ? keys.isEmpty() : interval.isEmpty();
  }

  PrefixSet toPrefixSet() {
    return keys == null
        ? new PrefixSet.Bounded(interval, keyTypes)
        : new PrefixSet.Listed(keys).restrictTo(interval);
  }

  /** Returns the key that {@code entryKey} starts with. */
  public byte[] readKey(byte[] entryKey) {
    return new PrefixSet.Bounded(KeyInterval.ALL, keyTypes).getPrefix(entryKey);
  }

  /**
   * Returns whether it selects the key of an entry, and {@code suffixes} has the entry's suffix.
   */
  boolean selectsEntry(byte[] entryKey, KeyInterval suffixes) {
    byte[] key = readKey(entryKey);
    return listsKey(key)
        && interval.contains(entryKey)
        && suffixes.contains(Arrays.copyOfRange(entryKey, key.length, entryKey.length));
  }

  private boolean listsKey(byte[] key) {
    return keys == null || Collections.binarySearch(keys, key, Arrays::compareUnsigned) >= 0;
  }

  private KeyCondition withKeys(List<byte[]> newKeys) {
    return new KeyCondition(indexName, map, keyTypes, interval, prefix, newKeys);
  }
}
