package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.MapWriter;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.EntryValueCodec;
import dev.tidemark.objects.value.HandleCodec;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.objects.value.ValueKinds;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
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
 * <p>A transaction sends its writes as operations on keys, which the servers apply. Transactions
 * conflict if they write the same key; after a failover or with a very old snapshot, also if they
 * write the same leaf. A change that throws makes its transaction's commit fail, so a part of it is
 * never saved.
 */
@HandleCodec(TreeHandleCodec.class)
public final class PersistentSortedMap<K, V> {
  final MapHandle handle;
  final KeyCodec keyCodec;

  /** Null unless this handle was read from a record. */
  final @Nullable ValueKinds valueKinds;

  /** False for a handle of version 0.2, which does not tell strings and enums from each other. */
  final boolean hasKeyTypeNames;

  private final EntryValueCodec valueCodec;

  PersistentSortedMap(MapHandle handle, KeyCodec keyCodec, EntryValueCodec valueCodec) {
    this(handle, keyCodec, valueCodec, null, true);
  }

  PersistentSortedMap(
      MapHandle handle,
      KeyCodec keyCodec,
      EntryValueCodec valueCodec,
      @Nullable ValueKinds valueKinds,
      boolean hasKeyTypeNames) {
    this.hasKeyTypeNames = hasKeyTypeNames;
    this.valueKinds = valueKinds;
    this.handle = handle;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec.withKeyCodec(keyCodec);
  }

  /** Creates an empty map whose values are stored inside its leaves. */
  public static <K, V> PersistentSortedMap<K, V> create(
      ObjectTransaction transaction, Class<K> keyType, Class<V> valueType) {
    return create(transaction, keyType, valueType, NodeLimits.DEFAULT_NODE_BYTES);
  }

  /** Also limits the entries of a node to {@code maxNodeBytes}, from 256 to 65,536. */
  public static <K, V> PersistentSortedMap<K, V> create(
      ObjectTransaction transaction, Class<K> keyType, Class<V> valueType, int maxNodeBytes) {
    return create(transaction, keyType, EntryValueCodec.create(valueType), maxNodeBytes);
  }

  /** Creates an empty map whose values are references. */
  public static <K, T> PersistentSortedMap<K, Ref<T>> createIndex(
      ObjectTransaction transaction, Class<K> keyType) {
    return createIndex(transaction, keyType, NodeLimits.DEFAULT_NODE_BYTES);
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
    return new PersistentSortedMap<>(
        transaction.unwrap().createMap(maxNodeBytes), keyCodec, valueCodec);
  }

  /** Returns the value of {@code key}. If that is a reference, a miss also fetches its object. */
  public Optional<V> get(ObjectSnapshot snapshot, K key) {
    Encoded encodedKey = keyCodec.encode(key);
    boolean hasOneReference =
        valueCodec instanceof EntryValueCodec.WithoutBytes codec
            && codec.isReference()
            && encodedKey.referencedOids().length == 0;
    return decodeOptionalValue(
        snapshot, snapshot.openMap(handle).findEntry(encodedKey.data(), hasOneReference ? 1 : 0));
  }

  /**
   * Also fetches, in the same round trip, the objects that up to {@code referenceDepth} references
   * in a row lead to: 1 for those that the entry refers to, and at most 4.
   */
  public Optional<V> get(ObjectSnapshot snapshot, K key, int referenceDepth) {
    return decodeOptionalValue(
        snapshot, snapshot.openMap(handle).findEntry(encodeKey(key), referenceDepth));
  }

  public boolean containsKey(ObjectSnapshot snapshot, K key) {
    return snapshot.openMap(handle).findEntry(encodeKey(key)) != null;
  }

  /** Selects all entries in ascending order, to narrow and then stream. */
  public KeyRange<K, Map.Entry<K, V>> select(ObjectSnapshot snapshot) {
    return new KeyRange<>(
        snapshot, this, entry -> Map.entry(decodeKey(entry), decodeValue(snapshot, entry)));
  }

  /** Loads the nodes of all {@code keys} with one round trip per tree level. */
  public PersistentSortedMap<K, V> preload(ObjectSnapshot snapshot, Collection<? extends K> keys) {
    snapshot.openMap(handle).loadPaths(keys.stream().map(this::encodeKey).toList());
    return this;
  }

  /** Sets the value of {@code key}, and returns the previous one. */
  public Optional<V> put(ObjectTransaction transaction, K key, V value) {
    return transaction.runOrDoom(
        () -> {
          MapWriter map = openForWriting(transaction);
          Encoded encodedKey = keyCodec.encode(key);
          TreeEntry previous = map.findEntry(encodedKey.data());
          map.put(createEntry(transaction, encodedKey, value, previous));
          return decodeOptionalValue(transaction, previous);
        });
  }

  /**
   * Puts all {@code entries}. If the values are scalars or references, it loads nothing. Otherwise
   * it loads the replaced entries, whose unknown fields survive, with one round trip per tree
   * level.
   */
  public PersistentSortedMap<K, V> putAll(
      ObjectTransaction transaction, Map<? extends K, ? extends V> entries) {
    putEach(
        transaction, entries.keySet(), key -> Objects.requireNonNull(entries.get(key), "value"));
    return this;
  }

  /** Removes {@code key}, and returns its value. It counts as a write even if the key is absent. */
  public Optional<V> remove(ObjectTransaction transaction, K key) {
    return transaction.runOrDoom(
        () -> {
          MapWriter map = transaction.openMap(handle);
          byte[] encodedKey = encodeKey(key);
          TreeEntry previous = map.findEntry(encodedKey);
          map.remove(encodedKey);
          return recordRemoval(transaction, previous);
        });
  }

  /** Removes all {@code keys}. It loads nothing if the values are scalars or references. */
  public PersistentSortedMap<K, V> removeAll(
      ObjectTransaction transaction, Collection<? extends K> keys) {
    runOrDoom(
        transaction,
        () -> {
          MapWriter map = openForWriting(transaction);
          List<byte[]> encodedKeys = keys.stream().map(this::encodeKey).toList();
          boolean needsPrevious = hasCompositeValues();
          if (needsPrevious) {
            map.loadPaths(encodedKeys);
          }
          for (byte[] key : encodedKeys) {
            TreeEntry previous = needsPrevious ? map.findEntry(key) : null;
            if (previous != null) {
              recordUnreadRemoval(transaction, previous);
            }
            map.remove(key);
          }
        });
    return this;
  }

  /** Makes the commit conflict if {@code key}, present or absent, is written after the snapshot. */
  public PersistentSortedMap<K, V> checkCurrent(ObjectTransaction transaction, K key) {
    transaction.openMap(handle).checkCurrent(KeyInterval.ofKey(encodeKey(key)));
    return this;
  }

  /**
   * Fills an empty map from entries with strictly ascending keys. It conflicts with every
   * concurrent write of the map.
   */
  public PersistentSortedMap<K, V> buildFromSorted(
      ObjectTransaction transaction, Stream<? extends Map.Entry<K, V>> entries) {
    runOrDoom(transaction, () -> fillMap(transaction, entries));
    return this;
  }

  /** Removes all entries, without deleting the objects that they refer to. */
  public PersistentSortedMap<K, V> clear(ObjectTransaction transaction) {
    runOrDoom(
        transaction,
        () -> {
          var _ = openForWriting(transaction);
          openForClearing(transaction).clear();
        });
    return this;
  }

  /** Deletes all nodes. The map is unusable afterwards. */
  public PersistentSortedMap<K, V> delete(ObjectTransaction transaction) {
    runOrDoom(transaction, () -> openForClearing(transaction).delete());
    return this;
  }

  /**
   * Reads every stored node and checks the tree's invariants. The entries that it counts include
   * the transaction's own writes, which have no nodes yet.
   *
   * @throws TidemarkException naming the first invalid node
   */
  public TreeStatistics checkStructure(ObjectSnapshot snapshot) {
    MapReader map = snapshot.openMap(handle);
    IntSummaryStatistics levels = new IntSummaryStatistics();
    map.checkStructure((_, node) -> levels.accept(node.level()));
    IntSummaryStatistics entrySizes = new IntSummaryStatistics();
    EntryCursor cursor = map.openCursor(KeyInterval.ALL, false);
    for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
      entrySizes.accept(entry.getSizeBytes());
    }
    return new TreeStatistics(
        entrySizes.getCount(), levels.getCount(), levels.getMax() + 1, entrySizes.getSum());
  }

  /**
   * States that the declared key type wrote the keys of a map of version 0.2. Returns a handle that
   * accepts writes; once that is stored, any other key type is refused. {@link
   * ObjectDatabase#migrateTypes} does this for every stored handle.
   *
   * @throws SchemaException if the declared types can read neither the lowest nor the highest entry
   */
  public PersistentSortedMap<K, V> adoptKeyType(ObjectSnapshot snapshot) {
    if (!hasKeyTypeNames) {
      checkDeclaredTypes(snapshot);
    }
    return new PersistentSortedMap<>(handle, keyCodec, valueCodec, valueKinds, true);
  }

  /** Returns whether {@code other} is a handle of the same stored map. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PersistentSortedMap<?, ?> map && handle.equals(map.handle);
  }

  @Override
  public int hashCode() {
    return handle.hashCode();
  }

  @Override
  public String toString() {
    return "PersistentSortedMap(" + handle.rootOid() + ")";
  }

  byte[] encodeKey(K key) {
    return keyCodec.encode(key).data();
  }

  @SuppressWarnings("unchecked")
  K decodeKey(TreeEntry entry) {
    return (K) keyCodec.decode(entry.key());
  }

  @SuppressWarnings("unchecked")
  private V decodeValue(ObjectSnapshot snapshot, TreeEntry entry) {
    return (V) readValue(snapshot, entry).value();
  }

  /** Decodes an entry that no open snapshot has read. */
  @SuppressWarnings("unchecked")
  V decodePastValue(ObjectDatabase database, TreeEntry entry) {
    return (V) valueCodec.decode(handle, entry, database.codec.assumesDeclaredTypes).value();
  }

  Decoded readValue(ObjectSnapshot snapshot, TreeEntry entry) {
    Decoded decoded = decodeEntry(snapshot, entry);
    return hasCompositeValues() ? snapshot.recordRead(decoded) : decoded;
  }

  private Decoded decodeEntry(ObjectSnapshot snapshot, TreeEntry entry) {
    return valueCodec.decode(handle, entry, snapshot.database.codec.assumesDeclaredTypes);
  }

  private Optional<V> decodeOptionalValue(ObjectSnapshot snapshot, @Nullable TreeEntry entry) {
    return entry == null ? Optional.empty() : Optional.of(decodeValue(snapshot, entry));
  }

  /** Returns the value of a removed {@code entry}, or throws if it has another type. */
  @SuppressWarnings("unchecked")
  private Optional<V> recordRemoval(ObjectTransaction transaction, @Nullable TreeEntry entry) {
    if (entry == null) {
      return Optional.empty();
    }
    Decoded decoded = readValue(transaction, entry);
    transaction.fieldLossCheck.recordRemoval(decoded);
    return Optional.of((V) decoded.value());
  }

  private MapWriter openForClearing(ObjectTransaction transaction) {
    MapWriter map = transaction.openMap(handle);
    if (!hasCompositeValues() || map.openCursor(KeyInterval.ALL, false).readNext() == null) {
      return map;
    }
    // A cursor of the transaction retains a checksum of each entry, so only own writes use one.
    try (ObjectSnapshot separate = transaction.beginSeparateSnapshot()) {
      MapReader entries = map.getWriteCount() > 0 ? map : separate.openMap(handle);
      EntryStreams.streamCursor(entries.openCursor(KeyInterval.ALL, false))
          .forEach(entry -> recordUnreadRemoval(transaction, entry));
    }
    return map;
  }

  private void recordUnreadRemoval(ObjectTransaction transaction, TreeEntry entry) {
    transaction.fieldLossCheck.recordUnreadRemoval(() -> decodeEntry(transaction, entry));
  }

  void putEach(ObjectTransaction transaction, Collection<? extends K> keys, Function<K, V> values) {
    runOrDoom(
        transaction,
        () -> {
          MapWriter map = openForWriting(transaction);
          boolean needsPrevious = hasCompositeValues();
          if (needsPrevious) {
            preload(transaction, keys);
          }
          for (K key : keys) {
            Encoded encodedKey = keyCodec.encode(key);
            TreeEntry previous = needsPrevious ? map.findEntry(encodedKey.data()) : null;
            map.put(createEntry(transaction, encodedKey, values.apply(key), previous));
          }
        });
  }

  private MapWriter openForWriting(ObjectTransaction transaction) {
    if (valueKinds != null) {
      valueKinds.checkWritable();
    }
    if (!hasKeyTypeNames) {
      throw new SchemaException(
          "Version 0.2 did not store whether the keys of collection %s hold strings or which enums. Call ObjectDatabase.migrateTypes once, with the types that wrote it, or store the result of adoptKeyType"
              .formatted(handle.rootOid()));
    }
    return transaction.openMap(handle);
  }

  /** Returns whether a value can have records or nulls inside. */
  boolean hasCompositeValues() {
    return valueCodec.needsPreviousEntry();
  }

  /** Throws if the map has entries, and neither the lowest nor the highest one decodes. */
  void checkDeclaredTypes(ObjectSnapshot snapshot) {
    // A snapshot of its own keeps these reads out of a serializable transaction's checks.
    try (ObjectSnapshot separate = snapshot.beginSeparateSnapshot()) {
      try {
        var _ = select(separate).findFirst();
      } catch (SchemaException _) {
        var _ = select(separate).descending().findFirst();
      }
    }
  }

  /**
   * Writes the {@code stored} value of {@code entry} again. A failure leaves the transaction
   * usable.
   */
  void rewriteEntry(ObjectTransaction transaction, TreeEntry entry, Decoded stored) {
    long[] oids = entry.referencedOids();
    long[] keyOids = Arrays.copyOfRange(oids, oids.length - keyCodec.referenceCount(), oids.length);
    openForWriting(transaction)
        .put(encodeEntry(transaction, new Encoded(entry.key(), keyOids), stored.value(), stored));
  }

  private void fillMap(ObjectTransaction transaction, Stream<? extends Map.Entry<K, V>> entries) {
    MapWriter map = openForWriting(transaction);
    if (map.openCursor(KeyInterval.ALL, false).readNext() != null) {
      throw new IllegalStateException("A bulk build requires an empty collection");
    }
    map.clear();
    StreamReader.<Map.Entry<K, V>>readElements(
        entries,
        new Consumer<Map.Entry<K, V>>() {
          private byte @Nullable [] previousKey;
          private long index;

          @Override
          public void accept(Map.Entry<K, V> next) {
            TreeEntry entry =
                createEntry(transaction, keyCodec.encode(next.getKey()), next.getValue(), null);
            if (previousKey != null && Arrays.compareUnsigned(previousKey, entry.key()) >= 0) {
              throw new IllegalArgumentException(
                  "Keys must be strictly ascending, but the key at index "
                      + index
                      + " is not above its predecessor");
            }
            previousKey = entry.key();
            index++;
            map.put(entry);
          }
        });
  }

  private TreeEntry createEntry(
      ObjectTransaction transaction, Encoded key, V value, @Nullable TreeEntry previous) {
    Decoded replaced =
        previous == null || !hasCompositeValues() ? null : decodeEntry(transaction, previous);
    return encodeEntry(transaction, key, Objects.requireNonNull(value, "value"), replaced);
  }

  /** The entry lists the references in the value, and then those in the key. */
  private TreeEntry encodeEntry(
      ObjectTransaction transaction, Encoded key, Object value, @Nullable Decoded replaced) {
    Encoded encoded =
        transaction.fieldLossCheck.encodeWrite(
            replaced, changes -> valueCodec.encode(value, changes));
    long[] valueOids = encoded.referencedOids();
    long[] keyOids = key.referencedOids();
    long[] oids = Arrays.copyOf(valueOids, valueOids.length + keyOids.length);
    System.arraycopy(keyOids, 0, oids, valueOids.length, keyOids.length);
    return new TreeEntry(key.data(), encoded.data(), oids);
  }

  private static void runOrDoom(ObjectTransaction transaction, Runnable change) {
    transaction.runOrDoom(
        () -> {
          change.run();
          return true;
        });
  }
}
