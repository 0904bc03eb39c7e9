package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot plus buffered writes, which its own reads see.
 *
 * <p>A write encodes its value at once, so a later change to a collection in that value has no
 * effect.
 */
public final class ObjectTransaction extends ObjectSnapshot {
  final FieldLossCheck fieldLossCheck;
  private final Transaction transaction;
  private final TypedWriteGuard guard;
  private final LongOpenHashSet allocatedOids = new LongOpenHashSet(0);
  private boolean allocationCheckScheduled;
  private int writeCount;
  private long writtenObjectBytes;

  ObjectTransaction(ObjectDatabase database, Transaction transaction) {
    super(database, transaction);
    this.transaction = transaction;
    guard = TypedWriteGuard.getOrCreateGuard(database, transaction);
    fieldLossCheck = guard.fieldLossCheck;
  }

  @Override
  public Transaction unwrap() {
    return transaction;
  }

  /** Returns the number of writes of objects and of map entries so far. */
  public int getWriteCount() {
    try (var _ = enterCall()) {
      return writeCount
          + maps.values().stream().mapToInt(map -> ((MapWriter) map).getWriteCount()).sum();
    }
  }

  /** Stores a new object. */
  public <T> Ref<T> create(T value) {
    try (var _ = enterCall()) {
      long oid = transaction.allocateOids(1);
      createAt(oid, value, null);
      return new Ref<>(oid);
    }
  }

  /**
   * Returns a reference to an object that does not exist yet, to build a cycle. The commit fails
   * unless {@link #set} has given it a value.
   */
  public <T> Ref<T> allocate() {
    try (var _ = enterCall()) {
      long oid = transaction.allocateOids(1);
      allocatedOids.add(oid);
      if (!allocationCheckScheduled) {
        allocationCheckScheduled = true;
        transaction.beforeCommit(this::checkAllocations);
      }
      return new Ref<>(oid);
    }
  }

  /**
   * Replaces an object, and its index entries if it is a member of a collection. Stored fields that
   * this code version lacks survive. A member whose record is damaged accepts only a result of
   * {@link UnknownFields#clearFields}.
   *
   * @throws ObjectNotFoundException if the object neither exists nor was allocated here
   * @throws SchemaException if {@code value} would not read back equal, such a field could be lost,
   *     the object has a type that shares no sealed interface with {@code value}, or it is a member
   *     of an index that this code version cannot maintain
   */
  public <T> ObjectTransaction set(Ref<T> reference, T value) {
    try (var _ = enterCall()) {
      long oid = reference.oid();
      if (allocatedOids.contains(oid)) {
        createAt(oid, value, null);
        allocatedOids.remove(oid);
        return this;
      }
      Decoded previous;
      try {
        previous = getDecoded(oid);
      } catch (RefusedException refusal) {
        replaceDamagedMember(oid, value, refusal);
        return this;
      }
      replaceObject(oid, previous, value);
      return this;
    }
  }

  /** Replaces an object with the result of {@code change}, and returns that result. */
  public <T> T update(Ref<T> reference, UnaryOperator<T> change) {
    try (var _ = enterCall()) {
      T value = change.apply(get(reference));
      set(reference, value);
      return value;
    }
  }

  /**
   * Deletes an object and its index entries, but neither the objects that it refers to nor other
   * references to it. It loads the object, to find its indexes.
   */
  public ObjectTransaction delete(Ref<?> reference) {
    try (var _ = enterCall()) {
      if (reference.oid() == ROOTS.oid()) {
        throw new SchemaException(
            "Object 0 holds the named roots and cannot be deleted. Call removeRoot to remove a name");
      }
      long oid = reference.oid();
      Decoded cached = findCached(oid);
      byte[] data;
      try {
        data = cached == null ? transaction.loadVersion(oid).data() : null;
      } catch (RefusedException refusal) {
        getWriterOfDamagedMember(oid, refusal)
            .writeDamagedMember(
                this, oid, null, _ -> guard.runTypedWrite(() -> transaction.delete(oid)));
        writeCount++;
        return this;
      }
      // Only a member must be decodable. The type of any other object may be unknown.
      Decoded stored =
          data != null && ObjectHeader.isMember(data)
              ? database.codec.decodeObject(oid, data)
              : cached;
      if (stored == null || stored.membership() == null) {
        guard.runTypedWrite(() -> transaction.delete(oid));
      } else {
        getWriter(stored)
            .writeMember(
                this, oid, stored, null, _ -> guard.runTypedWrite(() -> transaction.delete(oid)));
      }
      if (stored != null) {
        fieldLossCheck.recordRemoval(stored);
      } else if (data != null) {
        fieldLossCheck.recordUnreadRemoval(() -> database.codec.decodeObject(oid, data));
      }
      writeCount++;
      return this;
    }
  }

  /** Makes the commit conflict if the object changed after the snapshot. */
  public ObjectTransaction checkCurrent(Ref<?> reference) {
    transaction.checkCurrent(reference.oid());
    return this;
  }

  /**
   * Returns the root called {@code name}, after creating it from {@code initialValue} if absent.
   */
  public <T> Ref<T> getOrCreateRoot(String name, Class<T> type, Supplier<T> initialValue) {
    try (var _ = enterCall()) {
      Optional<Ref<T>> existing = findRoot(name, type);
      if (existing.isPresent()) {
        return existing.get();
      }
      Ref<T> reference = create(initialValue.get());
      setRoot(name, reference);
      return reference;
    }
  }

  /** Names an object. All roots share one object, so concurrent changes to them conflict. */
  public ObjectTransaction setRoot(String name, Ref<?> reference) {
    try (var _ = enterCall()) {
      Map<String, Ref<?>> roots = new TreeMap<>(getRoots());
      roots.put(name, reference);
      storeRoots(roots);
      return this;
    }
  }

  /** Removes a name without deleting its object. */
  public ObjectTransaction removeRoot(String name) {
    try (var _ = enterCall()) {
      Map<String, Ref<?>> roots = new TreeMap<>(getRoots());
      if (roots.remove(name) != null) {
        storeRoots(roots);
      }
      return this;
    }
  }

  /** Runs {@code hook} with the commit's TID once it is saved, and never for a failed attempt. */
  public ObjectTransaction afterCommit(LongConsumer hook) {
    transaction.afterCommit(hook);
    return this;
  }

  /**
   * Saves the writes and returns the commit's TID, as {@link Transaction#commit} does.
   *
   * @throws SchemaException if the writes together could lose {@link UnknownFields}
   */
  public long commit() {
    return transaction.commit();
  }

  @Override
  MapWriter openMap(MapHandle handle) {
    return (MapWriter) super.openMap(handle);
  }

  @Override
  Decoded recordRead(Decoded decoded) {
    try (var _ = enterCall()) {
      fieldLossCheck.recordRead(decoded);
      return super.recordRead(decoded);
    }
  }

  long getWrittenObjectBytes() {
    return writtenObjectBytes;
  }

  void replaceObject(long oid, Decoded previous, Object value) {
    if (previous.membership() == null) {
      storeAt(oid, value, previous, null);
    } else {
      getWriter(previous)
          .writeMember(
              this,
              oid,
              previous,
              Objects.requireNonNull(value, "value"),
              membership -> storeAt(oid, value, previous, membership));
    }
  }

  void createAt(long oid, Object value, @Nullable Membership membership) {
    Encoded encoded = database.codec.encodeObject(value, null, membership, fieldLossCheck);
    writtenObjectBytes += encoded.data().length;
    guard.runTypedWrite(
        () -> transaction.create(oid, encoded.data(), References.of(encoded.referencedOids())));
    writeCount++;
  }

  void storeAt(
      long oid, Object value, @Nullable Decoded previous, @Nullable Membership membership) {
    Encoded encoded = database.codec.encodeObject(value, previous, membership, fieldLossCheck);
    writtenObjectBytes += encoded.data().length;
    guard.runTypedWrite(
        () -> transaction.store(oid, encoded.data(), References.of(encoded.referencedOids())));
    writeCount++;
  }

  /** Runs a multi-object change, and makes the commit fail if the change throws. */
  <R extends @Nullable Object> R runOrDoom(Supplier<R> change) {
    try (var _ = enterCall()) {
      return change.get();
    } catch (RuntimeException | Error e) {
      transaction.doom(e);
      throw e;
    }
  }

  private MemberWriter<?> getWriter(Decoded member) {
    long collectionOid = Objects.requireNonNull(member.membership()).collectionOid();
    IndexedCollection<?> collection = database.collectionByOid.get(collectionOid);
    if (collection == null) {
      throw new SchemaException(
          "The object is a member of the collection %s, whose indexes this ObjectDatabase cannot maintain. Call openCollection first"
              .formatted(get(new Ref<StoredCollection>(collectionOid)).name()));
    }
    return collection.writer;
  }

  private void replaceDamagedMember(long oid, Object value, RefusedException loadRefusal) {
    MemberWriter<?> writer = getWriterOfDamagedMember(oid, loadRefusal);
    UnknownFields fields = UnknownFields.find(value);
    if (fields == null || !fields.isCleared()) {
      throw new RefusedException(
          loadRefusal.getCode(),
          "%s. If no server has object %s intact, replace it with UnknownFields.clearFields(value)"
              .formatted(loadRefusal.getMessage(), oid));
    }
    writer.writeDamagedMember(
        this, oid, value, membership -> storeAt(oid, value, null, membership));
  }

  /** Throws {@code loadRefusal} unless {@code oid} is a damaged member of an open collection. */
  private MemberWriter<?> getWriterOfDamagedMember(long oid, RefusedException loadRefusal) {
    if (loadRefusal.getCode() == ErrorCode.DAMAGED_RECORD) {
      byte[] key = StoredCollection.createMemberEntry(oid).key();
      for (IndexedCollection<?> collection : database.collectionByOid.values()) {
        Optional<StoredCollection> stored = find(collection.definitions);
        if (stored.isPresent() && openMap(stored.get().getMembersHandle()).findEntry(key) != null) {
          return collection.writer;
        }
      }
    }
    throw loadRefusal;
  }

  private void storeRoots(Map<String, Ref<?>> roots) {
    storeAt(ROOTS.oid(), new Roots(roots), findDecoded(ROOTS.oid()), null);
  }

  private void checkAllocations() {
    allocationCheckScheduled = false;
    if (!allocatedOids.isEmpty()) {
      throw new IllegalStateException(
          "Allocated references " + allocatedOids + " have no value; call set before the commit");
    }
  }
}
