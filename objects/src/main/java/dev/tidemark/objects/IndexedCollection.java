package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.Membership;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.objects.value.TypeFilter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A named set of objects whose indexes every write maintains in its own commit. Get it from {@link
 * ObjectDatabase#openCollection}. It is thread-safe, and serves that database's transactions.
 *
 * <p>A member is an ordinary object. {@link ObjectTransaction#set}, {@link
 * ObjectTransaction#update} and {@link ObjectTransaction#delete} on its {@link Ref} write the
 * entries that change, in every stored index. Only a query needs an index's declaration.
 */
public final class IndexedCollection<T> {
  final Ref<StoredCollection> definitions;
  final CollectionAdmin admin;
  private final ObjectDatabase database;
  private final String name;
  private final Class<T> memberType;
  private final List<Index<T, ?, ?>> declarations;

  /** Opens the root {@code name}, after creating it with {@code declarations} if it is absent. */
  IndexedCollection(
      ObjectDatabase database,
      String name,
      Class<T> memberType,
      List<Index<T, ?, ?>> declarations) {
    this.database = database;
    this.name = name;
    this.memberType = memberType;
    this.declarations = declarations;
    checkDistinctNames();
    definitions = database.run(this::openDefinitions);
    admin = new CollectionAdmin(database, definitions.oid());
  }

  /**
   * Stores a new member. It loads only the paths to its keys in the unique indexes.
   *
   * @throws UniqueViolationException if another member has one of those keys
   * @throws IllegalArgumentException if a key exceeds {@link Index#MAX_KEY_BYTES}
   */
  public Ref<T> insert(ObjectTransaction transaction, T value) {
    try (var _ = transaction.enterCall()) {
      CollectionVersion collection = readCollection(transaction);
      Objects.requireNonNull(value, "value");
      long oid = transaction.unwrap().allocateOids(1);
      transaction.createAt(oid, value, MemberWriter.createForNewMember(collection, oid));
      return new Ref<>(oid);
    }
  }

  /**
   * Stores {@code values} as new members, in parallel transactions of a few megabytes, and returns
   * their number. Each transaction has all index entries of its members, and yields to the commits
   * of {@link dev.tidemark.client.Priority#NORMAL} priority. Call it outside any transaction.
   *
   * <p>It reads {@code values} as it goes, on the calling thread. After an exception, any of the
   * values that it has read may be members; {@link #insertAbsent} can resume such a load.
   *
   * @throws UniqueViolationException if a member or another value has the unique key of a value
   * @throws IncompleteJobException if an outage, interrupt or refusal follows saved values
   */
  public long insertAll(Stream<? extends T> values) {
    return new BulkLoad<>(database, this, null)
        .insertValues(values, BatchWorkers.createForThisProcess());
  }

  /**
   * Like {@link #insertAll}, but skips each value whose key in {@code uniqueIndex} a member has. So
   * after any failure, any process can call it again with the same values. Of several values with
   * one key, any one is inserted.
   *
   * @throws IllegalArgumentException if the index is not unique, or a value's key is null
   */
  public long insertAbsent(Index<T, ?, ?> uniqueIndex, Stream<? extends T> values) {
    if (uniqueIndex.definition.kind() != IndexDefinition.Kind.UNIQUE) {
      throw new IllegalArgumentException(
          "uniqueIndex must be unique, but %s is not".formatted(uniqueIndex.name));
    }
    return new BulkLoad<>(database, this, uniqueIndex)
        .insertValues(values, BatchWorkers.createForThisProcess());
  }

  /**
   * Replaces every member with the result of {@code function}, in short parallel transactions of
   * batch priority, and returns the number that the job has changed. A result that equals the
   * member is not written. Call it outside any transaction.
   *
   * <p>The database stores the progress under {@code jobName}. After any failure, a call from any
   * process resumes the job, and a call of a finished one returns 0. One result is saved for each
   * member that existed when the job began, and at most one for a later member. <b>{@code function}
   * runs on several threads, and again for a member whose transaction is repeated.</b>
   *
   * @throws MemberUpdateException if {@code function} throws, or its result cannot be stored
   * @throws IncompleteJobException if an outage, interrupt or refusal follows saved results
   */
  public long updateAll(String jobName, UnaryOperator<T> function) {
    return new BulkUpdate<T>(database, this, jobName, function)
        .updateMembers(BatchWorkers.createForThisProcess(), null);
  }

  /**
   * Also calls {@code listener}, at most once a second and at the end. If that throws, it stops.
   */
  public long updateAll(String jobName, UnaryOperator<T> function, Consumer<JobProgress> listener) {
    return new BulkUpdate<T>(database, this, jobName, function)
        .updateMembers(BatchWorkers.createForThisProcess(), Objects.requireNonNull(listener));
  }

  /** Also passes {@code function} the member's snapshot, to follow references. */
  public long updateAll(
      String jobName, BiFunction<ObjectSnapshot, T, T> function, Consumer<JobProgress> listener) {
    return new BulkUpdate<>(database, this, jobName, function)
        .updateMembers(BatchWorkers.createForThisProcess(), Objects.requireNonNull(listener));
  }

  /**
   * Deletes the stored progress of a job, so that its name starts a new one, and returns false if
   * there is none. A running call of it throws a {@link
   * java.util.concurrent.CancellationException}. The members keep their values.
   */
  public boolean deleteJob(String jobName) {
    database.getClient().beginLatest().close();
    return database.run(
        transaction -> BulkUpdate.deleteJob(transaction, definitions.oid(), jobName));
  }

  /**
   * Makes an existing object a member, and returns false if it already is one. An object belongs to
   * at most one collection, until it or that collection is deleted.
   */
  public boolean add(ObjectTransaction transaction, Ref<T> reference) {
    try (var _ = transaction.enterCall()) {
      CollectionVersion collection = readCollection(transaction);
      long oid = reference.oid();
      Decoded stored = transaction.getDecoded(oid);
      CollectionVersion existing =
          MemberWriter.findCollection(transaction, transaction.unwrap().loadVersion(oid));
      if (existing == null) {
        transaction.storeAt(
            oid, stored.value(), stored, MemberWriter.createForNewMember(collection, oid));
      } else if (existing.oid != collection.oid) {
        throw new IllegalArgumentException(
            "Object %s is already a member of the collection %s"
                .formatted(oid, existing.stored.name()));
      }
      return existing == null;
    }
  }

  /** Returns the member that has {@code key} in a unique index. */
  public <K> Optional<Member<T>> find(ObjectSnapshot snapshot, Index<T, K, ?> index, K key) {
    return select(snapshot, index).findMember(key);
  }

  /**
   * Returns the member {@code oid}, or empty if that is absent or any other object. Use it for an
   * OID from outside the database, such as a URL's.
   */
  public Optional<Member<T>> findMember(ObjectSnapshot snapshot, long oid) {
    try (var _ = snapshot.enterCall()) {
      CollectionVersion collection = readCollection(snapshot);
      ObjectVersion object = snapshot.findVersion(oid);
      if (object == null
          || !new Membership(collection.oid).equals(ObjectHeader.findMembership(object))
          || !collection.hasMember(object)
          || !isListedMember(snapshot, collection, object)) {
        return Optional.empty();
      }
      Ref<T> reference = new Ref<>(oid);
      return Optional.of(new Member<>(reference, castMember(snapshot.get(reference))));
    }
  }

  /**
   * The primary takes an object's first reference for its collection. A writer that is limited to
   * another collection could name this one in the header only.
   */
  private static boolean isListedMember(
      ObjectSnapshot snapshot, CollectionVersion collection, ObjectVersion object) {
    long[] references = object.referencedOids();
    return references.length == 0
        || references[0] == collection.oid
        || new MemberMap(collection.stored).containsMember(snapshot, object.oid());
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
   * @throws SchemaException if the collection has another definition under its name
   */
  public <K, V> IndexQuery<T, K, V> select(ObjectSnapshot snapshot, Index<T, K, V> index) {
    CollectionVersion collection = readCollection(snapshot);
    return new IndexQuery<>(
        snapshot, this, collection, index, collection.getCompleteIndex(snapshot, index));
  }

  /**
   * Returns the number of members. It reads one counter after {@link #buildMemberCount}, and
   * otherwise an entry for each member.
   */
  public long countMembers(ObjectSnapshot snapshot) {
    try (var _ = snapshot.enterCall()) {
      return readCollection(snapshot).countMembers(snapshot);
    }
  }

  /**
   * Has every writer maintain the number of members, and counts the existing ones beside them. It
   * writes nothing if that count is complete, so an application can call it at each start.
   *
   * @throws IncompleteIndexException if it must write, but an index has another {@link
   *     Words#VERSION}
   */
  public void buildMemberCount() {
    if (database.<Boolean>read(
        snapshot ->
            readCollection(snapshot).findCompleteCounts(StoredCollection.MEMBER_COUNT_NAME)
                != null)) {
      return;
    }
    startBuild("buildMemberCount", IndexLifecycle::startMemberCount);
    JobOutcome.runRemainingSteps(
        "buildMemberCount", () -> admin.finishBuilds(StoredCollection.MEMBER_COUNT_NAME::equals));
  }

  /** Reverses {@link #buildMemberCount}, and returns false if there is no such count. */
  public boolean dropMemberCount() {
    return admin.dropCounts(StoredCollection.MEMBER_COUNT_NAME);
  }

  /** Drops the {@linkplain Index#counted counts} of an index, and returns false if it has none. */
  public boolean dropCounts(String indexName) {
    return !indexName.isBlank() && admin.dropCounts(indexName);
  }

  /** Returns whether queries can use {@code index}, with its counts, in {@code snapshot}. */
  public boolean isComplete(ObjectSnapshot snapshot, Index<T, ?, ?> index) {
    CollectionVersion collection = readCollection(snapshot);
    return collection.isComplete(collection.findDeclaredIndex(snapshot, index))
        && (!index.isCounted || collection.findCompleteCounts(index.name) != null);
  }

  /**
   * Stores the definition of {@code index}, unless the collection has it. From then on every writer
   * maintains it. {@link #buildIndex} or {@code tidemark index build} adds the existing members.
   */
  public void defineIndex(Index<T, ?, ?> index) {
    database.execute(transaction -> admin.openLifecycle(transaction).startBuild(index));
  }

  /**
   * Defines {@code index} and adds the existing members, in short transactions beside other
   * writers, and returns once it is complete. After any failure, a call from any process resumes
   * the build. It first starts the {@linkplain #rebuildIndexes rebuild} of a collection of release
   * 0.2 or 0.3.
   *
   * @throws IncompleteIndexException if it must write, but an index has another {@link
   *     Words#VERSION}
   * @throws UniqueViolationException if two members have one key; change one and call it again
   */
  public void buildIndex(Index<T, ?, ?> index) {
    if (database.<Boolean>read(snapshot -> isComplete(snapshot, index))) {
      return;
    }
    startBuild("buildIndex", lifecycle -> lifecycle.startBuild(index));
    JobOutcome.runRemainingSteps(
        "buildIndex",
        () -> {
          admin.finishBuilds(index.name::equals);
          // Throws if a concurrent call has dropped it.
          var _ = database.read(snapshot -> select(snapshot, index));
        });
  }

  /**
   * Rebuilds the indexes that release 0.2 or 0.3 stored, or that split words with another {@link
   * Words#VERSION}, and finishes every other build. It writes nothing if there is none, and resumes
   * like {@link #buildIndex}. For such a release it writes each member once, with the same bytes.
   *
   * <p>Until it starts, writes of members are refused. Until it ends, so are queries of those
   * indexes, and writes that take a new key in a unique one.
   *
   * @throws SchemaException if an index of such a release was not passed to {@code openCollection}
   * @throws UniqueViolationException if two members have one key; change the second one that it
   *     names, and call it again
   */
  public void rebuildIndexes() {
    database.execute(this::startRebuild);
    JobOutcome.runRemainingSteps("rebuildIndexes", admin::finishAllBuilds);
  }

  /**
   * Drops an index, complete or not, and returns false if there is none. This code version need not
   * declare it. Its entries are removed in short transactions; after a failure, call it again.
   */
  public boolean dropIndex(String indexName) {
    return admin.dropIndex(indexName);
  }

  /**
   * Reads all members and all complete indexes past the disk cache, and reports the first 100
   * absent, wrong or surplus entries.
   */
  public IndexReport checkIndexes(ObjectSnapshot snapshot) {
    return new IndexChecker(snapshot, readCollection(snapshot).oid).checkAll();
  }

  /** Reports the absent or wrong entries of {@code members}. It finds no surplus entry. */
  public IndexReport checkMembers(ObjectSnapshot snapshot, Collection<Ref<T>> members) {
    return new IndexChecker(snapshot, readCollection(snapshot).oid)
        .checkMembers(members.stream().mapToLong(Ref::oid).toArray());
  }

  T castMember(Object value) {
    if (!memberType.isInstance(value)) {
      throw new SchemaException(
          "The collection %s is declared with members of type %s, not %s"
              .formatted(name, memberType.getName(), value.getClass().getName()));
    }
    return memberType.cast(value);
  }

  private void startRebuild(ObjectTransaction transaction) {
    admin.openLifecycle(transaction).startRebuild(Set.of(), declarations, getTypeNames());
  }

  /**
   * Commits {@code change}, after the start of the rebuild of an unprotected collection, whose
   * indexes no process can use. Those of another tokenizer serve other processes, so only {@link
   * #rebuildIndexes} replaces them.
   */
  private void startBuild(String methodName, Consumer<IndexLifecycle> change) {
    boolean hasStartedRebuild =
        database.run(
            transaction -> {
              boolean isUnprotected = !readCollection(transaction).isProtected;
              if (isUnprotected) {
                startRebuild(transaction);
              }
              return isUnprotected;
            });
    Runnable step = () -> database.execute(tx -> change.accept(admin.openLifecycle(tx)));
    if (hasStartedRebuild) {
      JobOutcome.runRemainingSteps(methodName, step);
    } else {
      step.run();
    }
  }

  CollectionVersion readCollection(ObjectSnapshot snapshot) {
    if (snapshot.database != database) {
      throw new IllegalArgumentException(
          "The collection %s was opened on another ObjectDatabase than this transaction's"
              .formatted(name));
    }
    return CollectionVersion.getVersion(snapshot, definitions.oid());
  }

  private Ref<StoredCollection> openDefinitions(ObjectTransaction transaction) {
    Optional<Ref<StoredCollection>> existing = transaction.findRoot(name, StoredCollection.class);
    if (existing.isEmpty()) {
      return IndexLifecycle.createCollection(transaction, name, getTypeNames(), declarations);
    }
    CollectionVersion collection = CollectionVersion.getVersion(transaction, existing.get().oid());
    Set<String> storedTypes = collection.stored.memberTypes();
    if (!storedTypes.isEmpty() && Collections.disjoint(storedTypes, getTypeNames())) {
      throw new SchemaException(
          "The collection %s has members of the types %s, not %s. If that type was renamed, keep its former name in @StoredType(aliases)"
              .formatted(name, storedTypes, memberType.getName()));
    }
    declarations.forEach(declared -> collection.findDeclaredIndex(transaction, declared));
    return existing.get();
  }

  private void checkDistinctNames() {
    Set<String> names = new HashSet<>();
    for (Index<T, ?, ?> index : declarations) {
      if (!names.add(index.name)) {
        throw new IllegalArgumentException(
            "The collection %s declares the index %s twice".formatted(name, index.name));
      }
    }
  }

  /** Returns the stored names of the member type, its subtypes and its sealed interfaces. */
  private Set<String> getTypeNames() {
    return Stream.concat(streamSubtypes(memberType), TypeFilter.streamSealedInterfaces(memberType))
        .flatMap(type -> TypeIdentity.getInstance(type).streamNames())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Stream<Class<?>> streamSubtypes(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        type.isSealed()
            ? Arrays.stream(type.getPermittedSubclasses())
                .flatMap(IndexedCollection::streamSubtypes)
            : Stream.empty());
  }
}
