package dev.tidemark.objects;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of any size, stored as a B+tree with one object per node. This handle is immutable
 * and belongs to no transaction; store it in a record's field.
 *
 * <p>Keys are scalars or records of scalars, in their natural order, component by component; enums
 * sort by name. Keys and values are never null. With the default {@code maxNodeBytes} of 4096, a
 * key has at most 512 bytes and an entry 1024.
 *
 * <p>Transactions conflict if they change the same leaf. A change that throws makes its
 * transaction's commit fail, so a half-changed tree is never saved.
 */
public final class PersistentSortedMap<K, V> {
  final Tree tree;
  final KeyCodec keyCodec;
  private final EntryValueCodec valueCodec;

  PersistentSortedMap(Tree tree, KeyCodec keyCodec, EntryValueCodec valueCodec) {
    this.tree = tree;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec.withKeyCodec(keyCodec);
  }

  /** Creates an empty map whose values are stored inside its leaves. */
  public static <K, V> PersistentSortedMap<K, V> create(
      ObjectTransaction transaction, Class<K> keyType, Class<V> valueType) {
    return create(transaction, keyType, valueType, Tree.DEFAULT_NODE_BYTES);
  }

  /** Also limits the entries of a node to {@code maxNodeBytes}, from 256 to 65,536. */
  public static <K, V> PersistentSortedMap<K, V> create(
      ObjectTransaction transaction, Class<K> keyType, Class<V> valueType, int maxNodeBytes) {
    return create(transaction, keyType, EntryValueCodec.create(valueType), maxNodeBytes);
  }

  /** Creates an empty map whose values are references. */
  public static <K, T> PersistentSortedMap<K, Ref<T>> createIndex(
      ObjectTransaction transaction, Class<K> keyType) {
    return createIndex(transaction, keyType, Tree.DEFAULT_NODE_BYTES);
  }

  /** Also limits the entries of a node to {@code maxNodeBytes}, from 256 to 65,536. */
  public static <K, T> PersistentSortedMap<K, Ref<T>> createIndex(
      ObjectTransaction transaction, Class<K> keyType, int maxNodeBytes) {
    return create(transaction, keyType, EntryValueCodec.REFERENCE, maxNodeBytes);
  }

  static <K, V> PersistentSortedMap<K, V> create(
      ObjectTransaction transaction,
      Class<K> keyType,
      EntryValueCodec valueCodec,
      int maxNodeBytes) {
    KeyCodec keyCodec = KeyCodec.create(keyType);
    return new PersistentSortedMap<>(Tree.create(transaction, maxNodeBytes), keyCodec, valueCodec);
  }

  public Optional<V> get(ObjectSnapshot snapshot, K key) {
    return decodeOptionalValue(tree.findEntry(snapshot, encodeKey(key)));
  }

  public boolean containsKey(ObjectSnapshot snapshot, K key) {
    return tree.findEntry(snapshot, encodeKey(key)) != null;
  }

  /** Selects all entries in ascending order, to narrow and then stream. */
  public KeyRange<K, Map.Entry<K, V>> select(ObjectSnapshot snapshot) {
    return new KeyRange<>(snapshot, this, entry -> Map.entry(decodeKey(entry), decodeValue(entry)));
  }

  /** Loads the nodes of all {@code keys} with one round trip per tree level. */
  public void preload(ObjectSnapshot snapshot, Collection<? extends K> keys) {
    tree.loadPaths(snapshot, keys.stream().map(this::encodeKey).toList());
  }

  /** Sets the value of {@code key}, and returns the previous one. */
  public Optional<V> put(ObjectTransaction transaction, K key, V value) {
    return transaction.runOrDoom(
        () -> {
          Encoded encodedKey = keyCodec.encode(key);
          return decodeOptionalValue(
              tree.replaceEntry(
                  transaction,
                  encodedKey.data(),
                  previous -> createEntry(encodedKey, value, previous)));
        });
  }

  /** Puts all {@code entries}, after loading their nodes with one round trip per tree level. */
  public void putAll(ObjectTransaction transaction, Map<? extends K, ? extends V> entries) {
    runOrDoom(
        transaction,
        () -> {
          preload(transaction, entries.keySet());
          entries.forEach((key, value) -> put(transaction, key, value));
        });
  }

  /** Removes {@code key}, and returns its value. */
  public Optional<V> remove(ObjectTransaction transaction, K key) {
    return transaction.runOrDoom(
        () -> decodeOptionalValue(tree.replaceEntry(transaction, encodeKey(key), _ -> null)));
  }

  /** Fills an empty map from entries with strictly ascending keys, and writes each node once. */
  public void buildFromSorted(
      ObjectTransaction transaction, Stream<? extends Map.Entry<K, V>> entries) {
    runOrDoom(
        transaction,
        () ->
            TreeBuilder.build(
                transaction,
                tree,
                entries
                    .map(
                        entry ->
                            createEntry(keyCodec.encode(entry.getKey()), entry.getValue(), null))
                    .iterator()));
  }

  /** Removes all entries, without deleting the objects that they refer to. */
  public void clear(ObjectTransaction transaction) {
    runOrDoom(transaction, () -> tree.clear(transaction));
  }

  /** Deletes all nodes. The map is unusable afterwards. */
  public void delete(ObjectTransaction transaction) {
    runOrDoom(transaction, () -> tree.delete(transaction));
  }

  /**
   * Reads every node and checks the tree's invariants.
   *
   * @throws TidemarkException naming the first invalid node
   */
  public TreeStatistics checkStructure(ObjectSnapshot snapshot) {
    return TreeChecker.checkTree(snapshot, tree);
  }

  /** Returns whether {@code other} is a handle of the same stored map. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PersistentSortedMap<?, ?> map && tree.equals(map.tree);
  }

  @Override
  public int hashCode() {
    return tree.hashCode();
  }

  @Override
  public String toString() {
    return "PersistentSortedMap(" + tree.rootOid() + ")";
  }

  byte[] encodeKey(K key) {
    return keyCodec.encode(key).data();
  }

  @SuppressWarnings("unchecked")
  K decodeKey(TreeEntry entry) {
    return (K) keyCodec.decode(entry.key());
  }

  @SuppressWarnings("unchecked")
  private V decodeValue(TreeEntry entry) {
    return (V) valueCodec.decode(entry);
  }

  private Optional<V> decodeOptionalValue(@Nullable TreeEntry entry) {
    return entry == null ? Optional.empty() : Optional.of(decodeValue(entry));
  }

  private TreeEntry createEntry(Encoded key, V value, @Nullable TreeEntry previous) {
    return TreeEntry.of(key, valueCodec.encode(Objects.requireNonNull(value, "value"), previous));
  }

  private static void runOrDoom(ObjectTransaction transaction, Runnable change) {
    transaction.runOrDoom(
        () -> {
          change.run();
          return true;
        });
  }
}
