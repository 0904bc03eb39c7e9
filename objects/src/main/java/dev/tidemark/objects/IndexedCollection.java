package dev.tidemark.objects;

import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A named set of objects whose indexes every write maintains in its own commit. Get it from {@link
 * ObjectDatabase#openCollection}. It is thread-safe, and serves that database's transactions.
 *
 * <p>A member is an ordinary object. {@link ObjectTransaction#set}, {@link
 * ObjectTransaction#update} and {@link ObjectTransaction#delete} on its {@link Ref} write the
 * entries that change. Code that does not declare every stored index gets a {@link SchemaException}
 * from each of those writes.
 */
public final class IndexedCollection<T> {
  private static final Logger LOG = LoggerFactory.getLogger(IndexedCollection.class);

  final Ref<StoredCollection> definitions;
  final MemberWriter<T> writer;
  final IndexLifecycle lifecycle;
  private final ObjectDatabase database;
  private final Declarations<T> declarations;
  private final IndexVerifier verifier;

  private IndexedCollection(
      ObjectDatabase database,
      Ref<StoredCollection> definitions,
      Declarations<T> declarations,
      long openingTid) {
    this.database = database;
    this.definitions = definitions;
    this.declarations = declarations;
    verifier = new IndexVerifier(database, definitions.oid(), declarations, openingTid);
    writer = new MemberWriter<>(definitions, declarations, verifier);
    lifecycle = new IndexLifecycle(definitions);
  }

  static <T> IndexedCollection<T> openOrCreate(
      ObjectDatabase database, String name, Class<T> memberType, List<Index<T, ?, ?>> indexes) {
    Declarations<T> declarations = new Declarations<>(name, memberType, indexes);
    Ref<StoredCollection> definitions =
        database.run(
            transaction ->
                transaction.getOrCreateRoot(
                    name, StoredCollection.class, () -> createStored(transaction, name, indexes)));
    long openingTid =
        database.read(
            snapshot -> {
              StoredCollection collection = snapshot.get(definitions);
              for (StoredIndex stored : collection.indexes()) {
                if (stored.state() != State.DROPPING && declarations.declaresName(stored.name())) {
                  var _ = declarations.getSampledDeclaration(snapshot, collection, stored, false);
                }
              }
              return snapshot.getSnapshotTid();
            });
    return new IndexedCollection<>(database, definitions, declarations, openingTid);
  }

  /**
   * Stores a new member. It loads only the paths to its keys in the unique indexes.
   *
   * @throws UniqueViolationException if another member has one of those keys
   * @throws IllegalArgumentException if a key exceeds {@link Index#MAX_KEY_BYTES}
   */
  public Ref<T> insert(ObjectTransaction transaction, T value) {
    try (var _ = transaction.enterCall()) {
      checkDatabase(transaction);
      Objects.requireNonNull(value, "value");
      long oid = transaction.unwrap().allocateOids(1);
      writer.writeMember(
          transaction,
          oid,
          null,
          value,
          membership -> transaction.createAt(oid, value, membership));
      return new Ref<>(oid);
    }
  }

  /**
   * Makes an existing object a member, and returns false if it already is one. An object belongs to
   * at most one collection, until it is deleted.
   */
  public boolean add(ObjectTransaction transaction, Ref<T> reference) {
    try (var _ = transaction.enterCall()) {
      checkDatabase(transaction);
      long oid = reference.oid();
      Decoded stored = transaction.getDecoded(oid);
      Membership existing = stored.membership();
      if (existing == null) {
        writer.writeMember(
            transaction,
            oid,
            stored,
            stored.value(),
            membership -> transaction.storeAt(oid, stored.value(), stored, membership));
      } else if (existing.collectionOid() != definitions.oid()) {
        StoredCollection other =
            transaction.get(new Ref<StoredCollection>(existing.collectionOid()));
        throw new IllegalArgumentException(
            "Object %s is already a member of the collection %s".formatted(oid, other.name()));
      }
      return existing == null;
    }
  }

  /** Returns the member that has {@code key} in a unique index. */
  public <K> Optional<Member<T>> find(ObjectSnapshot snapshot, Index<T, K, ?> index, K key) {
    return select(snapshot, index).findMember(key);
  }

  /** Loads what lookups or inserts of {@code keys} in a unique index need, in one batch. */
  public <K> IndexedCollection<T> preload(
      ObjectSnapshot snapshot, Index<T, K, ?> index, Collection<? extends K> keys) {
    select(snapshot, index).loadPaths(keys);
    return this;
  }

  /**
   * Selects all entries of {@code index} in ascending order, to narrow and then list.
   *
   * @throws IncompleteIndexException unless the index is complete in {@code snapshot}
   */
  public <K, V> IndexQuery<T, K, V> select(ObjectSnapshot snapshot, Index<T, K, V> index) {
    checkDatabase(snapshot);
    declarations.checkDeclared(index);
    StoredCollection collection = snapshot.get(definitions);
    StoredIndex stored = collection.findIndex(index.name);
    if (stored == null || !verifier.isComplete(snapshot, collection, stored)) {
      throw new IncompleteIndexException(collection.name(), index.name, snapshot.getSnapshotTid());
    }
    var _ = declarations.getSampledDeclaration(snapshot, collection, stored, false);
    return new IndexQuery<>(
        snapshot,
        index,
        stored.getHandle(),
        definitions,
        verifier.findFormerMembers(snapshot, collection, stored));
  }

  /** Returns whether queries can use {@code index} in {@code snapshot}. */
  public boolean isComplete(ObjectSnapshot snapshot, Index<T, ?, ?> index) {
    StoredCollection collection = snapshot.get(definitions);
    StoredIndex stored = collection.findIndex(index.name);
    return stored != null && verifier.isComplete(snapshot, collection, stored);
  }

  /**
   * Adds a declared index to the existing members, in short transactions beside other writers, and
   * returns once it is complete. After any failure, a call from any process resumes the build.
   *
   * <p>From its start, code that does not declare {@code index} can no longer write members.
   *
   * @throws UniqueViolationException if two members have one key; change one and call it again
   */
  public void buildIndex(Index<T, ?, ?> index) {
    declarations.checkDeclared(index);
    StoredIndex started = database.run(transaction -> lifecycle.startBuild(transaction, index));
    var _ = declarations.getDeclaration(started);
    StoredCollection initial = database.read(snapshot -> snapshot.get(definitions));
    if (started.state() == State.BUILDING && !initial.isVerified(started)) {
      removeEntries(verifier.scanMembers(initial).formerMembers());
    }
    finishBuild(started);
    StoredCollection collection = database.read(snapshot -> snapshot.get(definitions));
    if (!collection.isVerified(started)) {
      IndexVerifier.ScanResult result = verifier.scanMembers(collection);
      // A complete index needs no write of a member, and so no other declaration.
      boolean needsBuild = !result.isCompleteById().getOrDefault(started.id(), true);
      var _ = verifyIndexes(collection, result, needsBuild || declaresAllIndexes(collection));
      finishBuild(started);
      // Throws if a damaged member has left the index unverified.
      boolean _ = database.read(snapshot -> isComplete(snapshot, index));
    }
  }

  /**
   * Drops an index, complete or not, and returns false if there is none. This code version need not
   * declare it. Its entries are removed in short transactions; after a failure, call it again.
   */
  public boolean dropIndex(String name) {
    StoredIndex started = database.run(transaction -> lifecycle.startDrop(transaction, name));
    if (started != null) {
      repeatUntilDone(() -> database.run(transaction -> lifecycle.dropBatch(transaction, started)));
    }
    return started != null;
  }

  /**
   * Reads all members and all indexes past the disk cache, and reports each absent, wrong or
   * surplus entry.
   */
  public IndexReport checkIndexes(ObjectSnapshot snapshot) {
    return snapshot.readWithoutCacheAdmission(() -> createChecker(snapshot).checkAll());
  }

  /** Reports the absent or wrong entries of {@code members}. It finds no surplus entry. */
  public IndexReport checkMembers(ObjectSnapshot snapshot, Collection<Ref<T>> members) {
    return createChecker(snapshot).checkMembers(members.stream().mapToLong(Ref::oid).toArray());
  }

  /**
   * Verifies the indexes that version 0.2 built, and adds the members that they lack. A failure
   * does not fail the opening: a reader cannot commit, and the removal of a duplicate key needs the
   * open collection. Queries refuse an incomplete index in any case.
   */
  void repairIndexes() {
    StoredCollection collection = database.read(snapshot -> snapshot.get(definitions));
    if (collection.indexes().stream()
        .noneMatch(
            index ->
                collection.needsVerification(index) && declarations.declaresName(index.name()))) {
      return;
    }
    runOrLogFailure(
        () -> {
          IndexVerifier.ScanResult result = verifier.scanMembers(collection);
          boolean hasUncreatedMembers = result.formerMembers().hasUncreatedMembers();
          if (hasUncreatedMembers) {
            LOG.warn(
                "The collection {} lists members that never existed, and queries skip them. Unless a copy is still creating them, call buildIndex to remove their entries",
                declarations.collectionName);
          }
          verifyIndexes(collection, result, declaresAllIndexes(collection) && !hasUncreatedMembers)
              .forEach(index -> runOrLogFailure(() -> finishBuild(index)));
        });
  }

  private boolean declaresAllIndexes(StoredCollection collection) {
    return collection.indexes().stream()
        .allMatch(
            index -> index.state() == State.DROPPING || declarations.declaresName(index.name()));
  }

  private void runOrLogFailure(Runnable repairStep) {
    try {
      repairStep.run();
    } catch (RuntimeException e) {
      LOG.warn(
          "The verification or repair of an index of the collection {} did not finish; buildIndex resumes it: {}",
          declarations.collectionName,
          e.toString());
    }
  }

  /** Returns the indexes that lack members, and whose builds it has therefore started again. */
  private List<StoredIndex> verifyIndexes(
      StoredCollection collection, IndexVerifier.ScanResult result, boolean canBuild) {
    if (canBuild) {
      removeEntries(result.formerMembers());
    } else if (!result.formerMembers().isEmpty()) {
      return List.of(); // Queries skip their entries only in an unverified index.
    }
    // An undeclared index stays unverified for a process that can search it for former members.
    Map<Integer, Boolean> isCompleteById = new HashMap<>(result.isCompleteById());
    collection.indexes().stream()
        .filter(index -> !declarations.declaresName(index.name()))
        .forEach(index -> isCompleteById.remove(index.id()));
    return database.run(
        transaction -> lifecycle.recordVerification(transaction, isCompleteById, canBuild));
  }

  private void removeEntries(FormerMembers formerMembers) {
    if (!formerMembers.isEmpty()) {
      LOG.warn(
          "Removing the index entries that byte-level writes left in the collection {}, for {}. checkIndexes names each replaced object; add makes it a member again",
          declarations.collectionName,
          formerMembers);
      formerMembers.removeEntries(database, definitions, declarations);
    }
  }

  private void finishBuild(StoredIndex started) {
    repeatUntilDone(() -> database.run(transaction -> lifecycle.buildBatch(transaction, started)));
  }

  private IndexChecker<T> createChecker(ObjectSnapshot snapshot) {
    checkDatabase(snapshot);
    return new IndexChecker<>(snapshot, definitions, declarations);
  }

  private void checkDatabase(ObjectSnapshot snapshot) {
    if (snapshot.database != database) {
      throw new IllegalArgumentException(
          "The collection %s was opened on another ObjectDatabase than this transaction's"
              .formatted(declarations.collectionName));
    }
  }

  private static <T> StoredCollection createStored(
      ObjectTransaction transaction, String name, List<Index<T, ?, ?>> indexes) {
    StoredCollection collection = StoredCollection.createEmpty(transaction, name);
    for (Index<T, ?, ?> index : indexes) {
      collection = collection.addIndex(transaction, index, State.COMPLETE);
    }
    return collection;
  }

  private static void repeatUntilDone(Supplier<Boolean> step) {
    boolean isDone = false;
    while (!isDone) {
      isDone = step.get();
    }
  }
}
