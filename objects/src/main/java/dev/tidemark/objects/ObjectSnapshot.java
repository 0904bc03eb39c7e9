package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TransactionStatistics;
import dev.tidemark.client.internal.CallScope;
import dev.tidemark.client.internal.InternalReadTransaction;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.DecodedCache;
import dev.tidemark.objects.value.TypeFilter;
import dev.tidemark.protocol.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of the objects at one TID. The objects that it returns are immutable and stay
 * usable after it closes. Calls of two threads that overlap, also through a collection or a stream,
 * throw {@link IllegalStateException} and make it unusable.
 */
public sealed class ObjectSnapshot implements AutoCloseable permits ObjectTransaction {
  /**
   * The object at OID 0.
   *
   * @param collections the definitions of every protected collection, also after its name is gone
   */
  @StoredType(name = "tidemark.Roots")
  record Roots(
      Map<String, Ref<?>> entries, @StoredField(defaultToEmpty = true) Set<Ref<?>> collections) {}

  static final Ref<Roots> ROOTS = new Ref<>(TidemarkClient.ROOT_OID);

  private static final int RECENT_ENTRY_COUNT = 16;

  final ObjectDatabase database;
  private final InternalReadTransaction transaction;
  final long generation;

  /** What this transaction decoded last, which the shared cache may not have admitted. */
  private final DecodedCache.@Nullable Entry[] recentEntries =
      new DecodedCache.Entry[RECENT_ENTRY_COUNT];

  private int readCount;

  /** The maps in use, by their root's OID. */
  final Long2ObjectOpenHashMap<MapReader> maps = new Long2ObjectOpenHashMap<>(0);

  ObjectSnapshot(ObjectDatabase database, ReadTransaction transaction) {
    this.database = database;
    this.transaction = (InternalReadTransaction) transaction;
    generation = transaction.getCacheGeneration();
  }

  /** See {@link ReadTransaction#getStatistics}. */
  public TransactionStatistics getStatistics() {
    return transaction.getStatistics();
  }

  public long getSnapshotTid() {
    return transaction.getSnapshotTid();
  }

  /** Returns the number of object reads so far, tree nodes and repetitions included. */
  public int getReadCount() {
    try (var _ = enterCall()) {
      int count = readCount;
      for (MapReader map : maps.values()) {
        count += map.getReadCount();
      }
      return count;
    }
  }

  /** Returns the byte-level transaction. */
  public ReadTransaction unwrap() {
    return transaction;
  }

  /**
   * Returns the object that {@code reference} points to.
   *
   * @throws ObjectNotFoundException if it does not exist
   * @throws SchemaException if it does not fit the registered types
   */
  @SuppressWarnings("unchecked")
  public <T> T get(Ref<T> reference) {
    return (T) getDecoded(reference.oid()).value();
  }

  /**
   * Like {@link #get}, but a miss also fetches the objects that up to {@code referenceDepth}
   * references in a row lead to, in the same round trip.
   */
  public <T> T get(Ref<T> reference, int referenceDepth) {
    transaction.preload(referenceDepth, reference.oid());
    return get(reference);
  }

  /** Like {@link #get}, but returns empty if the object does not exist. */
  @SuppressWarnings("unchecked")
  public <T> Optional<T> find(Ref<T> reference) {
    Decoded decoded = findDecoded(reference.oid());
    return decoded == null ? Optional.empty() : Optional.of((T) decoded.value());
  }

  /**
   * Returns a reference to the object {@code oid}, or empty if that is absent or is no {@code
   * type}. Use it for an OID from outside the database: nothing checks the type argument of a
   * {@code new Ref}.
   *
   * @throws SchemaException if {@code type} is not registered
   */
  public <T> Optional<Ref<T>> findReference(long oid, Class<T> type) {
    TypeFilter filter = database.codec.createFilter(type);
    ObjectVersion version = findVersion(oid);
    byte[] data = version == null ? null : version.data();
    return data != null && ObjectCodec.testHeader(oid, data, filter::isSelected)
        ? Optional.of(new Ref<>(oid))
        : Optional.empty();
  }

  /**
   * Returns the TID of the commit that last wrote the object. Put it into a form or an {@code
   * ETag}, and pass it to {@link ObjectTransaction#setIfCurrent} in a later request.
   *
   * @throws ObjectNotFoundException if it does not exist
   * @throws IllegalStateException if this transaction has written it
   */
  public long getVersion(Ref<?> reference) {
    long oid = reference.oid();
    long startTid = transaction.getStartTid(oid);
    if (startTid == ObjectVersion.UNCOMMITTED) {
      throw new IllegalStateException(
          "This transaction has written object %s, so its version will be the TID that commit returns and afterCommit receives"
              .formatted(oid));
    }
    if (!transaction.exists(oid)) {
      throw new ObjectNotFoundException(oid, getSnapshotTid());
    }
    return startTid;
  }

  /** Returns the objects in the order of {@code references}. All misses share one round trip. */
  @SuppressWarnings("unchecked")
  public <T> List<T> getAll(Collection<Ref<T>> references) {
    long[] oids = listOids(references);
    @Nullable Decoded[] decodedObjects = findAllDecoded(oids);
    List<T> values = new ArrayList<>(oids.length);
    for (int index = 0; index < oids.length; index++) {
      values.add((T) requireFound(oids[index], decodedObjects[index]).value());
    }
    return values;
  }

  /** Starts to load the uncached objects, and returns without waiting. */
  public ObjectSnapshot prefetch(Collection<? extends Ref<?>> references) {
    transaction.prefetch(listOids(references));
    return this;
  }

  /** Returns the names of all roots. */
  public Set<String> getRootNames() {
    return getRoots().keySet();
  }

  /**
   * Returns the root called {@code name}, or empty if there is none.
   *
   * @throws SchemaException if it is not a {@code type}
   */
  public <T> Optional<Ref<T>> findRoot(String name, Class<T> type) {
    Ref<?> reference = getRoots().get(name);
    if (reference == null) {
      return Optional.empty();
    }
    Object value = get(reference);
    if (!type.isInstance(value)) {
      throw new SchemaException(
          "The root %s is a %s, not a %s"
              .formatted(name, value.getClass().getName(), type.getName()));
    }
    return Optional.of(new Ref<>(reference.oid()));
  }

  /** Like {@link #findRoot}, but throws a {@link NoSuchElementException} if there is none. */
  public <T> Ref<T> getRoot(String name, Class<T> type) {
    return findRoot(name, type)
        .orElseThrow(
            () ->
                new NoSuchElementException(
                    "No root is named " + name + "; the roots are " + getRootNames()));
  }

  @Override
  public void close() {
    transaction.close();
  }

  /**
   * See {@link InternalReadTransaction#enterCall}. It encloses every use of this layer's mutable
   * state, and the whole of every write, so that no other thread runs between its check and its
   * change.
   */
  final CallScope enterCall() {
    return transaction.enterCall();
  }

  /** Disables cache admission during {@code read}, and then restores the application's setting. */
  <R> R readWithoutCacheAdmission(Supplier<R> read) {
    try (var _ = enterCall()) {
      boolean wasEnabled = transaction.isCacheAdmissionEnabled();
      transaction.setCacheAdmission(false);
      try {
        return read.get();
      } finally {
        transaction.setCacheAdmission(wasEnabled);
      }
    }
  }

  /** Returns a typed view of {@link #beginSeparateRead}. */
  ObjectSnapshot beginSeparateSnapshot() {
    return new ObjectSnapshot(database, beginSeparateRead(database.getClient(), transaction));
  }

  /**
   * Begins a read with the snapshot and the cache admission of {@code transaction}, but without its
   * writes and read checks.
   */
  static ReadTransaction beginSeparateRead(TidemarkClient client, ReadTransaction transaction) {
    ReadTransaction separate = client.beginAt(transaction.getSnapshotTid());
    separate.setCacheAdmission(transaction.isCacheAdmissionEnabled());
    return separate;
  }

  Map<String, Ref<?>> getRoots() {
    return find(ROOTS).map(Roots::entries).orElse(Map.of());
  }

  Set<Ref<?>> getCollections() {
    return find(ROOTS).map(Roots::collections).orElse(Set.of());
  }

  /** Returns null for a number that cannot be the OID of an application's object. */
  @Nullable ObjectVersion findVersion(long oid) {
    return oid < 0 || oid >= Limits.END_CLIENT_OID ? null : transaction.loadVersion(oid);
  }

  Decoded getDecoded(long oid) {
    return requireFound(oid, findDecoded(oid));
  }

  /** Returns the decoded objects, with null for each absent one. */
  @Nullable Decoded[] findAllDecoded(long[] oids) {
    try (var _ = enterCall()) {
      @Nullable Decoded[] decodedObjects = new Decoded[oids.length];
      LongArrayList missedOids = new LongArrayList();
      for (int index = 0; index < oids.length; index++) {
        decodedObjects[index] = findCached(oids[index]);
        if (decodedObjects[index] == null) {
          missedOids.add(oids[index]);
        }
      }
      if (!missedOids.isEmpty()) {
        Iterator<ObjectVersion> versions =
            transaction.loadVersions(missedOids.toLongArray()).iterator();
        for (int index = 0; index < oids.length; index++) {
          if (decodedObjects[index] == null) {
            decodedObjects[index] = decodeVersion(versions.next());
          }
        }
      }
      return decodedObjects;
    }
  }

  /** Like {@link ReadTransaction#findCachedStartTid}, and counts as a read. */
  long findCachedStartTid(long oid) {
    try (var _ = enterCall()) {
      readCount++;
      return transaction.findCachedStartTid(oid);
    }
  }

  /** Returns the object if that needs neither a load nor decoding. */
  @Nullable Decoded findCached(long oid) {
    try (var _ = enterCall()) {
      long startTid = findCachedStartTid(oid);
      DecodedCache.Entry entry = startTid > 0 ? findEntry(oid, startTid) : null;
      if (entry == null) {
        return null;
      }
      transaction.noteReferences(oid, entry.referencedOids());
      return recordRead(entry.decoded());
    }
  }

  /** Notes that the application may get {@code decoded} from this snapshot, and returns it. */
  Decoded recordRead(Decoded decoded) {
    return decoded.recordRead(getSnapshotTid());
  }

  MapReader openMap(MapHandle handle) {
    try (var _ = enterCall()) {
      MapReader map = maps.get(handle.rootOid());
      if (map == null) {
        map = transaction.openMap(handle, database.decodedCache);
        maps.put(handle.rootOid(), map);
      }
      return map;
    }
  }

  @Nullable Decoded findDecoded(long oid) {
    try (var _ = enterCall()) {
      Decoded decoded = findCached(oid);
      return decoded != null ? decoded : decodeVersion(transaction.loadVersion(oid));
    }
  }

  private DecodedCache.@Nullable Entry findEntry(long oid, long startTid) {
    DecodedCache.Entry recent = recentEntries[getRecentIndex(oid)];
    return recent != null && recent.oid() == oid && recent.startTid() == startTid
        ? recent
        : database.decodedCache.find(generation, oid, startTid);
  }

  private static long[] listOids(Collection<? extends Ref<?>> references) {
    LongArrayList oids = new LongArrayList(references.size());
    for (Ref<?> reference : references) {
      oids.add(reference.oid());
    }
    return oids.toLongArray();
  }

  private static int getRecentIndex(long oid) {
    return (int) HashCommon.mix(oid) & (RECENT_ENTRY_COUNT - 1);
  }

  private @Nullable Decoded decodeVersion(ObjectVersion version) {
    byte[] data = version.data();
    if (data == null) {
      return null;
    }
    Decoded decoded = recordRead(database.codec.decodeObject(version.oid(), data));
    if (decoded.immutable() && version.startTid() != ObjectVersion.UNCOMMITTED) {
      DecodedCache.Entry entry =
          DecodedCache.Entry.create(
              generation,
              version.oid(),
              version.startTid(),
              decoded,
              version.referencedOids(),
              data.length);
      database.decodedCache.offerEntry(entry);
      if (entry.weightBytes() <= DecodedCache.MAX_FILTERED_BYTES) {
        recentEntries[getRecentIndex(version.oid())] = entry;
      }
    }
    return decoded;
  }

  private Decoded requireFound(long oid, @Nullable Decoded decoded) {
    if (decoded == null) {
      throw new ObjectNotFoundException(oid, getSnapshotTid());
    }
    return decoded;
  }
}
