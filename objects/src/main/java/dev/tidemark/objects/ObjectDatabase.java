package dev.tidemark.objects;

import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.client.internal.LaggingSnapshotException;
import dev.tidemark.objects.schema.ObjectInitializers;
import dev.tidemark.objects.value.DecodedCache;
import dev.tidemark.objects.value.TypeFilter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores Java records through a {@link TidemarkClient}. It is thread-safe; an application needs one
 * per client, and closes only the client.
 *
 * {@snippet :
 * ObjectDatabase database = ObjectDatabase.open(client, Note.class);
 * Ref<Note> note = database.run(tx -> tx.create(new Note("Hello")));
 * String text = database.read(tx -> tx.get(note).text());
 * }
 */
public final class ObjectDatabase {
  public static final long DEFAULT_DECODED_CACHE_BYTES = 64L << 20;

  /**
   * A decoded object is used only while the client's cache has its version, so a small cache needs
   * few of them.
   */
  private static final int DECODED_CACHE_DIVISOR = 4;

  private static final long ASSUMED_TYPES_CACHE_BYTES = 4 << 20;

  /** A transaction body without a result. */
  @FunctionalInterface
  public interface Action<T extends ObjectSnapshot> {
    void accept(T transaction);
  }

  /** A transaction body with a result. As a subtype, it is preferred for an expression lambda. */
  @FunctionalInterface
  public interface Body<T extends ObjectSnapshot, R extends @Nullable Object> extends Action<T> {
    R apply(T transaction);

    @Override
    default void accept(T transaction) {
      apply(transaction);
    }
  }

  final ObjectCodec codec;
  final DecodedCache decodedCache;

  /** The open collections, which know the type of their members. */
  final Map<Long, IndexedCollection<?>> collectionByOid = new ConcurrentHashMap<>();

  final Map<Long, CollectionVersion> collectionVersions = new ConcurrentHashMap<>();

  final DeclarationChecker declarationChecker = new DeclarationChecker();

  private final TidemarkClient client;

  private ObjectDatabase(TidemarkClient client, ObjectCodec codec, DecodedCache decodedCache) {
    this.client = client;
    this.codec = codec;
    this.decodedCache = decodedCache;
  }

  /**
   * Registers {@code types} and every type that they reach through a {@link Ref}. No other class is
   * ever instantiated from stored data.
   *
   * @throws SchemaException if a type cannot be stored, or two have the same stored name
   */
  public static ObjectDatabase open(TidemarkClient client, Class<?>... types) {
    long shareBytes = client.getCacheSizeBytes() / DECODED_CACHE_DIVISOR;
    return open(client, Math.min(DEFAULT_DECODED_CACHE_BYTES, shareBytes), types);
  }

  /** Also sets the estimated heap size of the cache of decoded objects. */
  public static ObjectDatabase open(
      TidemarkClient client, long decodedCacheBytes, Class<?>... types) {
    if (decodedCacheBytes < 0) {
      throw new IllegalArgumentException(
          "decodedCacheBytes must not be negative, but is " + decodedCacheBytes);
    }
    ObjectInitializers.initializeClasses();
    return new ObjectDatabase(
        client, new ObjectCodec(List.of(types)), new DecodedCache(decodedCacheBytes));
  }

  public TidemarkClient getClient() {
    return client;
  }

  /**
   * Opens the collection that is the root {@code name}, after creating it with {@code indexes} if
   * it is absent. An index that an existing collection lacks is unused until {@link
   * IndexedCollection#buildIndex}. Call it outside any transaction.
   *
   * @throws SchemaException if {@code memberType} is not registered, or the collection has one of
   *     {@code indexes} with another definition
   */
  @SafeVarargs
  @SuppressWarnings("varargs") // List.of only copies the array.
  public final <T> IndexedCollection<T> openCollection(
      String name, Class<T> memberType, Index<T, ?, ?>... indexes) {
    var _ = codec.createFilter(memberType); // Throws unless it is registered.
    IndexedCollection<T> collection =
        new IndexedCollection<>(this, name, memberType, List.of(indexes));
    collectionByOid.put(collection.definitions.oid(), collection);

    return collection;
  }

  /**
   * Runs {@code body} in a transaction, commits it and returns the body's result. It retries like
   * {@link TidemarkClient#run}, so <b>the body may run more than once</b>; put side effects in
   * {@link ObjectTransaction#afterCommit}.
   */
  public <R extends @Nullable Object> R run(Body<ObjectTransaction, R> body) {
    return client.run(transaction -> body.apply(wrap(transaction)));
  }

  /** Like {@link #run(Body)}, for a block lambda without a result. */
  public void run(Action<ObjectTransaction> body) {
    run(
        transaction -> {
          body.accept(transaction);
          return true;
        });
  }

  /**
   * Like {@link #run(Action)}, for an expression lambda that calls a {@code void} method of the
   * application. Java chooses between overloads before it knows the type of that expression.
   */
  public void execute(Action<ObjectTransaction> body) {
    run(body);
  }

  /** Like {@link #run(Body)}, with the commit {@code tid}, which another process may have made. */
  public <R extends @Nullable Object> R runAtLeast(long tid, Body<ObjectTransaction, R> body) {
    client.beginAtLeast(tid).close();
    return run(body);
  }

  /** Like {@link #runAtLeast(long, Body)}, for a block lambda without a result. */
  public void runAtLeast(long tid, Action<ObjectTransaction> body) {
    client.beginAtLeast(tid).close();
    run(body);
  }

  /**
   * Runs {@code body} on a read-only snapshot, with the retries of {@code run}. Inside a {@code
   * run} of this client and thread, it reads that transaction, with its writes.
   */
  public <R extends @Nullable Object> R read(Body<ObjectSnapshot, R> body) {
    return client.read(
        transaction ->
            body.apply(
                transaction instanceof Transaction outer
                    ? wrap(outer)
                    : new ObjectSnapshot(this, transaction)));
  }

  /** Like {@link #read(Body)}, for a block lambda without a result. */
  public void read(Action<ObjectSnapshot> body) {
    read(
        snapshot -> {
          body.accept(snapshot);
          return true;
        });
  }

  /**
   * Like {@link #read(Body)}, with the commit {@code tid}, which another process may have made.
   * Inside a {@code run} whose snapshot is older, that run starts again with the latest snapshot.
   *
   * @throws IllegalStateException if that snapshot is older too, since {@code tid} was saved during
   *     the {@code run}
   */
  public <R extends @Nullable Object> R readAtLeast(long tid, Body<ObjectSnapshot, R> body) {
    client.beginAtLeast(tid).close();
    return read(
        snapshot -> {
          if (snapshot instanceof ObjectTransaction outer && snapshot.getSnapshotTid() < tid) {
            client.beginLatest().close();
            LaggingSnapshotException lag =
                new LaggingSnapshotException(
                    "readAtLeast was called with the TID %s inside a transaction whose snapshot is %s. Save that commit before the transaction starts, or call readAtLeast or runAtLeast after it"
                        .formatted(tid, snapshot.getSnapshotTid()));
            // A catch block or a rollback rule must not save the part of the body that has run.
            InternalTransaction.fromTransaction(outer.unwrap()).doom(lag);
            throw lag;
          }
          return body.apply(snapshot);
        });
  }

  /** Like {@link #readAtLeast(long, Body)}, for a block lambda without a result. */
  public void readAtLeast(long tid, Action<ObjectSnapshot> body) {
    readAtLeast(
        tid,
        snapshot -> {
          body.accept(snapshot);
          return true;
        });
  }

  /** Begins a transaction without retries. Closing it aborts it unless it has committed. */
  public ObjectTransaction begin() {
    return wrap(client.begin());
  }

  /** Like {@link #begin}, with every commit that any client saved before this call. */
  public ObjectTransaction beginLatest() {
    return wrap(client.beginLatest());
  }

  /**
   * Like {@link #begin}, with the commit {@code tid}, which another process may have made. Every
   * later {@code run} and {@code read} of this client includes that commit too.
   */
  public ObjectTransaction beginAtLeast(long tid) {
    return wrap(client.beginAtLeast(tid));
  }

  /** Begins a read-only snapshot at exactly {@code tid}. */
  public ObjectSnapshot beginAt(long tid) {
    return new ObjectSnapshot(this, client.beginAt(tid));
  }

  /**
   * Begins a read-only snapshot with the commits that are dated up to {@code time}.
   *
   * @throws SnapshotTooOldException here or from a read, if history does not reach back that far
   */
  public ObjectSnapshot beginAt(Instant time) {
    return new ObjectSnapshot(this, client.beginAt(time));
  }

  /**
   * Returns the last {@code limit} versions and deletions of an object, newest first, as far as
   * history has them.
   */
  public <T> List<Revision<T>> listRevisions(Ref<T> reference, int limit) {
    return Revisions.listObjectRevisions(this, reference, limit);
  }

  /**
   * Returns the last {@code limit} writes of {@code key}, newest first, as far as history has them.
   * A server searches its change log until it has found them.
   */
  public <K, V> List<Revision<V>> listRevisions(PersistentSortedMap<K, V> map, K key, int limit) {
    return Revisions.listEntryRevisions(this, map, key, limit);
  }

  /**
   * Undoes the commits {@code tids} with one new commit, and returns its TID. Objects and entries
   * get their previous state, deleted ones return under their old references, counter additions are
   * negated, and indexes stay exact. The new commit can be undone too.
   *
   * @throws UndoRefusedException naming the objects, if other commits have changed them since, or
   *     if history no longer has them. Nothing is saved
   */
  public long undoCommits(long... tids) {
    client.beginLatest().close(); // Other processes may have made the commits.
    return run(
        transaction -> {
          transaction.setLabel("undo").undoCommits(tids);
          return transaction.commit();
        });
  }

  /** Gives typed access to a byte-level transaction. */
  public ObjectTransaction wrap(Transaction transaction) {
    return new ObjectTransaction(this, transaction);
  }

  /**
   * Stores the registered types in the objects and sorted collections that version 0.1 or 0.2 wrote
   * without them. Those types must be the ones that wrote the data, or compatible changes of them.
   * Call {@link IndexedCollection#rebuildIndexes} on every collection first.
   *
   * <p>It reads every object, past the caches, and writes in short transactions beside other
   * writers. After an interruption, call it again: it rewrites only what remains.
   */
  public MigrationReport migrateTypes() {
    return migrateTypes(planScan());
  }

  /** Migrates the OIDs of one {@linkplain ScanPosition#split part} of a scan, as they are now. */
  public MigrationReport migrateTypes(ScanPosition part) {
    return new TypeMigration(this).migrateRange(part.nextOid(), part.endOidExclusive());
  }

  /**
   * Returns a view that reads the data that needs {@link #migrateTypes} as the declared types,
   * which it cannot check. It serves earlier snapshots, and values that the migration reported.
   */
  public ObjectDatabase assumeDeclaredTypes() {
    ObjectDatabase view =
        new ObjectDatabase(
            client, codec.assumeDeclaredTypes(), new DecodedCache(ASSUMED_TYPES_CACHE_BYTES));
    view.collectionByOid.putAll(collectionByOid);
    return view;
  }

  /** Returns the position at which a scan of all objects starts, at the current snapshot. */
  public ScanPosition planScan() {
    return ObjectScan.planScan(client);
  }

  /** Opens a scan of the objects of {@code type} from {@code position}. Close it when done. */
  public <T> ObjectScan<T> openScan(ScanPosition position, Class<T> type) {
    TypeFilter filter = codec.createFilter(type);
    ObjectSnapshot snapshot = new ObjectSnapshot(this, ObjectScan.beginSnapshot(client, position));
    return new ObjectScan<>(snapshot, position, type, filter);
  }

  /** Opens a feed of the objects of {@code type} that changed after {@code tid}, until now. */
  public <T> ChangeFeed<T> changesSince(long tid, Class<T> type) {
    return changesSince(new FeedPosition(tid, null), type);
  }

  /** Like {@link #changesSince(long, Class)}, but also refuses a position of any other history. */
  public <T> ChangeFeed<T> changesSince(FeedPosition position, Class<T> type) {
    TypeFilter filter = codec.createFilter(type);
    ObjectSnapshot snapshot = new ObjectSnapshot(this, position.beginCheckedRead(client));
    return new ChangeFeed<>(snapshot, position.tid(), type, filter);
  }

  /**
   * Passes the changes of objects of {@code type} to {@code handler}, at least once, until the
   * result is closed. The database stores the position under {@code name}; a new name starts at the
   * latest commit. Any number of processes may use one name, and one of them delivers at a time.
   * Call it outside any transaction.
   *
   * @throws SchemaException if {@code name} was subscribed with another type
   */
  public <T> Subscription subscribe(String name, Class<T> type, Subscription.Handler<T> handler) {
    return new Subscription(
        this, name, type, Objects.requireNonNull(handler, "handler"), Subscription.TICK_INTERVAL);
  }

  /**
   * Makes the subscription {@code name} continue after {@code position}, also while it runs in any
   * process, or before its first start. Pass the {@link ScanPosition#toFeedPosition} of the scan
   * from which its target was built.
   */
  public void resetSubscription(String name, FeedPosition position) {
    StoredSubscription.resetPosition(this, name, position);
  }

  /** Deletes a stored position and ends its subscribers. Returns false if there is none. */
  public boolean deleteSubscription(String name) {
    client.beginLatest().close();
    return run(transaction -> StoredSubscription.deleteRecord(transaction, name));
  }
}
