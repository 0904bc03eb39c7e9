package dev.tidemark.objects;

import dev.tidemark.objects.value.EntryValueCodec;
import dev.tidemark.objects.value.HandleCodec;
import dev.tidemark.tree.NodeLimits;
import java.util.Collection;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link PersistentSortedMap} without values. Store it in a record's field. */
@HandleCodec(TreeHandleCodec.class)
public final class PersistentSortedSet<K> {
  final PersistentSortedMap<K, Boolean> map;

  PersistentSortedSet(PersistentSortedMap<K, Boolean> map) {
    this.map = map;
  }

  public static <K> PersistentSortedSet<K> create(ObjectTransaction transaction, Class<K> keyType) {
    return create(transaction, keyType, NodeLimits.DEFAULT_NODE_BYTES);
  }

  /** Also limits the entries of a node to {@code maxNodeBytes}, from 256 to 65,536. */
  public static <K> PersistentSortedSet<K> create(
      ObjectTransaction transaction, Class<K> keyType, int maxNodeBytes) {
    return new PersistentSortedSet<>(
        PersistentSortedMap.create(transaction, keyType, EntryValueCodec.NONE, maxNodeBytes));
  }

  /** Creates an empty set of references, in OID order. */
  @SuppressWarnings("unchecked")
  public static <T> PersistentSortedSet<Ref<T>> createOfReferences(ObjectTransaction transaction) {
    return create(transaction, (Class<Ref<T>>) (Class<?>) Ref.class);
  }

  /** See {@link PersistentSortedMap#adoptKeyType}. */
  public PersistentSortedSet<K> adoptKeyType(ObjectSnapshot snapshot) {
    return new PersistentSortedSet<>(map.adoptKeyType(snapshot));
  }

  public boolean contains(ObjectSnapshot snapshot, K key) {
    return map.containsKey(snapshot, key);
  }

  /** Selects all keys in ascending order, to narrow and then stream. */
  public KeyRange<K, K> select(ObjectSnapshot snapshot) {
    return new KeyRange<>(snapshot, map, map::decodeKey);
  }

  /** Loads the nodes of all {@code keys} with one round trip per tree level. */
  public PersistentSortedSet<K> preload(ObjectSnapshot snapshot, Collection<? extends K> keys) {
    map.preload(snapshot, keys);
    return this;
  }

  /** Adds {@code key}, and returns whether it was absent. */
  public boolean add(ObjectTransaction transaction, K key) {
    return map.put(transaction, key, true).isEmpty();
  }

  /** Removes {@code key}, and returns whether it was present. */
  public boolean remove(ObjectTransaction transaction, K key) {
    return map.remove(transaction, key).isPresent();
  }

  /** Adds all {@code keys}, and loads nothing. */
  public PersistentSortedSet<K> addAll(
      ObjectTransaction transaction, Collection<? extends K> keys) {
    map.putEach(transaction, keys, _ -> true);
    return this;
  }

  /** Removes all {@code keys}, and loads nothing. */
  public PersistentSortedSet<K> removeAll(
      ObjectTransaction transaction, Collection<? extends K> keys) {
    map.removeAll(transaction, keys);
    return this;
  }

  /** Makes the commit conflict if {@code key} is added or removed after the snapshot. */
  public PersistentSortedSet<K> checkCurrent(ObjectTransaction transaction, K key) {
    map.checkCurrent(transaction, key);
    return this;
  }

  /** Fills an empty set from strictly ascending keys, and writes each node once. */
  public PersistentSortedSet<K> buildFromSorted(ObjectTransaction transaction, Stream<K> keys) {
    map.buildFromSorted(transaction, keys.map(key -> Map.entry(key, true)));
    return this;
  }

  public PersistentSortedSet<K> clear(ObjectTransaction transaction) {
    map.clear(transaction);
    return this;
  }

  /** Deletes all nodes. The set is unusable afterwards. */
  public PersistentSortedSet<K> delete(ObjectTransaction transaction) {
    map.delete(transaction);
    return this;
  }

  /** See {@link PersistentSortedMap#checkStructure}. */
  public TreeStatistics checkStructure(ObjectSnapshot snapshot) {
    return map.checkStructure(snapshot);
  }

  /** Returns whether {@code other} is a handle of the same stored set. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PersistentSortedSet<?> set && map.equals(set.map);
  }

  @Override
  public int hashCode() {
    return map.hashCode();
  }

  @Override
  public String toString() {
    return "PersistentSortedSet(" + map.handle.rootOid() + ")";
  }
}
