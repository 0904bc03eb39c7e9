package dev.tidemark.objects;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.Priority;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UndoSummary;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.objects.value.RetainedFields;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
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
  private final InternalTransaction transaction;
  private final ConflictNames conflictNames;

  private final LongOpenHashSet allocatedOids = new LongOpenHashSet(0);
  private boolean allocationCheckScheduled;
  private int writeCount;
  private long objectBytes;

  ObjectTransaction(ObjectDatabase database, Transaction transaction) {
    super(database, transaction);
    this.transaction = InternalTransaction.fromTransaction(transaction);
    conflictNames = new ConflictNames(database);
    this.transaction.setConflictNamer(conflictNames);
    fieldLossCheck =
        this.transaction.getOrCreateAttachment(
            FieldLossCheck.class, () -> new FieldLossCheck(database, transaction));
  }

  @Override
  public Transaction unwrap() {
    return transaction;
  }

  InternalTransaction unwrapInternal() {
    return transaction;
  }

  /** Returns the number of writes of objects and of map entries so far. */
  public int getWriteCount() {
    try (var _ = enterCall()) {
      int count = writeCount;
      for (MapReader map : maps.values()) {
        count += ((MapWriter) map).getWriteCount();
      }
      return count;
    }
  }

  /** Stores a new object. */
  public <T> Ref<T> create(T value) {
    try (var _ = enterCall()) {
      long oid = transaction.allocateOids(1);
      createAt(oid, value, ObjectWriter.PLAIN);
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
   *     the object has a type that shares no sealed interface with {@code value}, or an index
   *     cannot read {@code value}
   */
  public <T> ObjectTransaction set(Ref<T> reference, T value) {
    try (var _ = enterCall()) {
      long oid = reference.oid();
      if (allocatedOids.contains(oid)) {
        createAt(oid, value, ObjectWriter.PLAIN);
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

  /**
   * Like {@link #set}, if the object still has {@code version}; see {@link #checkCurrent(Ref,
   * long)}.
   */
  public <T> ObjectTransaction setIfCurrent(Ref<T> reference, long version, T value) {
    try (var _ = enterCall()) {
      return checkCurrent(reference, version).set(reference, value);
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
   * references to it. It loads the object, to find its indexes. A damaged object can be deleted
   * too. Deleting the root of a collection makes its members ordinary objects, and deletes its
   * jobs.
   */
  public ObjectTransaction delete(Ref<?> reference) {
    try (var _ = enterCall()) {
      if (reference.oid() == ROOTS.oid()) {
        throw new SchemaException(
            "Object 0 holds the named roots and cannot be deleted. Call removeRoot to remove a name");
      }
      long oid = reference.oid();
      Decoded cached = findCached(oid);
      ObjectVersion previous;
      try {
        previous = transaction.loadVersion(oid);
      } catch (RefusedException refusal) {
        deleteAt(
            oid,
            Objects.requireNonNullElse(
                findWriterOfDamaged(oid, refusal), ObjectWriter.UNPROTECTING));
        unregisterCollection(oid);
        return this;
      }
      deleteVersion(previous, cached);
      if (ObjectHeader.isCollection(previous)) {
        unregisterCollection(oid);
      }
      return this;
    }
  }

  /**
   * Like {@link Transaction#undoCommits}, but also for the members of collections, whose indexes it
   * keeps exact. Use it instead of {@link ObjectDatabase#undoCommits} to set a label or metadata.
   */
  public UndoSummary undoCommits(long... tids) {
    return transaction.undoCommits(tids, new MemberRestorer(this));
  }

  /** Makes the commit conflict if the object changed after the snapshot. */
  public ObjectTransaction checkCurrent(Ref<?> reference) {
    transaction.checkCurrent(reference.oid());
    return this;
  }

  /**
   * Checks that the object still has {@code version}, which {@link #getVersion} returned in any
   * process, and makes the commit conflict if it changes after the snapshot, also a commit without
   * writes.
   *
   * @throws StaleVersionException if it has another version or is deleted. {@code run} never
   *     retries that, and the transaction stays usable
   * @throws ConflictException if {@code version} is newer than this snapshot. The next transaction
   *     includes it, so {@code run} retries
   */
  public ObjectTransaction checkCurrent(Ref<?> reference, long version) {
    try (var _ = enterCall()) {
      long oid = reference.oid();
      if (version > getSnapshotTid() && catchUpTo(version)) {
        throw new ConflictException(getSnapshotTid(), new long[] {oid}, new long[] {version});
      }
      ObjectVersion current = transaction.loadVersion(oid);
      if (current.startTid() == ObjectVersion.UNCOMMITTED) {
        try (ReadTransaction committed = beginSeparateRead(database.getClient(), transaction)) {
          current = committed.loadVersion(oid);
        }
      }
      if (!current.exists() || current.startTid() != version) {
        throw new StaleVersionException(
            new ConflictException(
                getSnapshotTid(), new long[] {oid}, new long[] {current.startTid()}),
            oid,
            version);
      }
      transaction.checkCurrent(oid, version);
      return this;
    }
  }

  /** Sets a short description, which history records with the commit. */
  public ObjectTransaction setLabel(String label) {
    transaction.setLabel(label);
    return this;
  }

  /** Sets up to 256 KiB of the application's own bytes, which history records with the commit. */
  public ObjectTransaction setMetadata(byte[] metadata) {
    transaction.setMetadata(metadata);
    return this;
  }

  /** Sets the isolation; it also covers the reads already made. */
  public ObjectTransaction setIsolation(Isolation isolation) {
    transaction.setIsolation(isolation);
    return this;
  }

  /** Sets how the commit competes with others. The default is the client's. */
  public ObjectTransaction setPriority(Priority priority) {
    transaction.setPriority(priority);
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
      storeRoots(new Roots(roots, getCollections()));
      return this;
    }
  }

  /** Removes a name without deleting its object. */
  public ObjectTransaction removeRoot(String name) {
    try (var _ = enterCall()) {
      Map<String, Ref<?>> roots = new TreeMap<>(getRoots());
      Set<Ref<?>> collections = getCollections();
      // Release 0.4 left deleted collections in the list.
      List<Long> deletedOids =
          transaction.describeObjects(collections.stream().mapToLong(Ref::oid).toArray()).stream()
              .filter(object -> !object.exists() && !transaction.exists(object.oid()))
              .map(ObjectDescription::oid)
              .toList();
      if (roots.remove(name) != null) {
        storeRoots(new Roots(roots, collections));
      }
      deletedOids.forEach(this::unregisterCollection);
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

  void replaceObject(long oid, Decoded previous, Object value) {
    ObjectWriter writer =
        previous.membership() == null
            ? ObjectWriter.PLAIN
            : MemberWriter.createForObject(this, transaction.loadVersion(oid));
    storeAt(oid, Objects.requireNonNull(value, "value"), previous, writer);
  }

  void createAt(long oid, Object value, ObjectWriter writer) {
    Encoded encoded =
        database.codec.encodeObject(value, null, writer.getMembership(), fieldLossCheck);
    References references = References.of(encoded.referencedOids());
    writer.runWrite(
        this, value, encoded.data(), () -> transaction.create(oid, encoded.data(), references));
    writeCount++;
    objectBytes += encoded.data().length;
  }

  void storeAt(long oid, Object value, @Nullable Decoded previous, ObjectWriter writer) {
    storeEncoded(oid, value, encodeValue(value, previous, writer), writer);
  }

  Encoded encodeValue(Object value, @Nullable Decoded previous, ObjectWriter writer) {
    return database.codec.encodeObject(value, previous, writer.getMembership(), fieldLossCheck);
  }

  /** {@code encoded} is the result of {@link #encodeValue} for {@code value}. */
  void storeEncoded(long oid, Object value, Encoded encoded, ObjectWriter writer) {
    References references = References.of(encoded.referencedOids());
    writer.runWrite(
        this, value, encoded.data(), () -> transaction.store(oid, encoded.data(), references));
    conflictNames.recordWrite(oid, writer.getMembership());
    writeCount++;
    objectBytes += encoded.data().length;
  }

  /** Deletes {@code previous}, whose decoded form is {@code cached} unless that is null. */
  void deleteVersion(ObjectVersion previous, @Nullable Decoded cached) {
    long oid = previous.oid();
    deleteAt(
        oid,
        ObjectHeader.isCollection(previous)
            ? ObjectWriter.UNPROTECTING
            : MemberWriter.createForObject(this, previous));
    byte[] data = previous.data();
    if (cached != null) {
      fieldLossCheck.recordRemoval(cached);
    } else if (data != null) {
      fieldLossCheck.recordUnreadRemoval(() -> database.codec.decodeObject(oid, data));
    }
  }

  /** Returns the size of the written map entries. */
  long getEntryBytes() {
    long sizeBytes = 0;
    for (MapReader map : maps.values()) {
      sizeBytes += ((MapWriter) map).getWriteBytes();
    }
    return sizeBytes;
  }

  /** Returns the size of the written objects and map entries. */
  long getWriteBytes() {
    return objectBytes + getEntryBytes();
  }

  void deleteAt(long oid, ObjectWriter writer) {
    writer.runWrite(this, null, null, () -> transaction.delete(oid));
    conflictNames.recordWrite(oid, writer.getMembership());
    writeCount++;
  }

  /** Lets {@code write} change an index or a map of members. */
  void writeProtectedMap(MapHandle handle, Consumer<MapWriter> write) {
    transaction.runProtectedWrites(ObjectKind.PROTECTED, () -> write.accept(openMap(handle)));
  }

  /** Lists {@code definitions} in object 0, where the write of a damaged member finds it. */
  void registerCollection(Ref<?> definitions) {
    Set<Ref<?>> collections = new LinkedHashSet<>(getCollections());
    collections.add(definitions);
    storeRoots(new Roots(getRoots(), collections));
  }

  /** Removes the deleted {@code oid} from the collections of object 0, with its jobs. */
  private void unregisterCollection(long oid) {
    Set<Ref<?>> collections = new LinkedHashSet<>(getCollections());
    if (collections.remove(new Ref<>(oid))) {
      storeRoots(new Roots(getRoots(), collections));
      BulkUpdate.deleteJobs(this, oid);
    }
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

  /** Makes later snapshots include {@code tid}, or returns false if this history lacks it. */
  private boolean catchUpTo(long tid) {
    try {
      database.getClient().beginAtLeast(tid).close();
      return true;
    } catch (IllegalArgumentException | HistoryDivergedException _) {
      return false;
    }
  }

  private void replaceDamagedMember(long oid, Object value, RefusedException loadRefusal) {
    ObjectWriter writer = findWriterOfDamaged(oid, loadRefusal);
    if (writer == null) {
      throw loadRefusal;
    }
    RetainedFields fields = RetainedFields.find(value);
    if (fields == null || !fields.isCleared()) {
      throw new RefusedException(
          loadRefusal.getCode(),
          "%s. If no server has object %s intact, replace it with UnknownFields.clearFields(value)"
              .formatted(loadRefusal.getMessage(), oid));
    }
    storeAt(oid, value, null, writer);
  }

  /**
   * Returns null unless {@code oid} is a member. Throws {@code loadRefusal} unless it is damaged.
   */
  private @Nullable ObjectWriter findWriterOfDamaged(long oid, RefusedException loadRefusal) {
    if (loadRefusal.getCode() != ErrorCode.DAMAGED_RECORD || oid == ROOTS.oid()) {
      throw loadRefusal;
    }
    return MemberWriter.findForDamagedObject(this, oid);
  }

  private void storeRoots(Roots roots) {
    storeAt(ROOTS.oid(), roots, findDecoded(ROOTS.oid()), ObjectWriter.PLAIN);
  }

  private void checkAllocations() {
    allocationCheckScheduled = false;
    if (!allocatedOids.isEmpty()) {
      throw new IllegalStateException(
          "Allocated references " + allocatedOids + " have no value; call set before the commit");
    }
  }
}
