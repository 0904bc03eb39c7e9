package dev.tidemark.objects;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.State;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds, checks and drops the indexes of one collection from their stored definitions, without the
 * application's classes. {@code tidemark index} uses it. Every change runs in short transactions
 * beside other writers, and any process can resume it. Thread-safe.
 */
public final class CollectionAdmin {
  private static final Logger LOG = LoggerFactory.getLogger(CollectionAdmin.class);

  /**
   * One index.
   *
   * @param state {@code COMPLETE}, {@code BUILDING}, {@code REBUILDING}, {@code COUNTING} if only
   *     its counts are being built, or {@code OUTDATED} if it needs {@link
   *     IndexedCollection#rebuildIndexes}
   * @param definition empty if release 0.2 or 0.3 stored the index
   */
  public record IndexStatus(String name, String state, boolean cached, String definition) {}

  private final ObjectDatabase database;
  private final long collectionOid;

  CollectionAdmin(ObjectDatabase database, long collectionOid) {
    this.database = database;
    this.collectionOid = collectionOid;
  }

  /** Returns the sorted names of the roots that are collections. */
  public static List<String> listCollections(TidemarkClient client) {
    try (ObjectSnapshot snapshot = ObjectDatabase.open(client).beginLatest()) {
      return snapshot.getRoots().entrySet().stream()
          .filter(root -> isCollection(snapshot, root.getValue()))
          .map(Map.Entry::getKey)
          .sorted()
          .toList();
    }
  }

  /** Opens the root {@code name}, or throws a {@link NoSuchElementException}. */
  public static CollectionAdmin open(TidemarkClient client, String name) {
    ObjectDatabase database = ObjectDatabase.open(client);
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      Ref<?> root = snapshot.getRoots().get(name);
      if (root == null || !isCollection(snapshot, root)) {
        throw new NoSuchElementException(
            "No collection is named %s; the collections are %s"
                .formatted(name, listCollections(client)));
      }
      return new CollectionAdmin(database, root.oid());
    }
  }

  public List<IndexStatus> listIndexes() {
    CollectionVersion collection = readCollection();
    return collection.indexes.stream().map(index -> describeIndex(collection, index)).toList();
  }

  /**
   * Returns the OIDs of the first {@code limit} members with a key, in the order of the index.
   *
   * @param keyTexts the key, or the first components of a record key. A reference is its OID, bytes
   *     are hexadecimal, and times are in ISO 8601
   * @throws NoSuchElementException if the collection has no such index
   * @throws IllegalArgumentException if the texts do not fit the type of its keys
   */
  public List<Long> findMemberOids(String indexName, List<String> keyTexts, int limit) {
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      CollectionVersion collection = CollectionVersion.getVersion(snapshot, collectionOid);
      StoredIndex index = collection.stored.findIndex(indexName);
      if (index == null) {
        throw new NoSuchElementException(
            "The collection %s has no index %s; its indexes are %s"
                .formatted(
                    collection.stored.name(),
                    indexName,
                    collection.indexes.stream().map(StoredIndex::name).toList()));
      }
      if (!collection.isComplete(index)) {
        throw new IncompleteIndexException(
            "The index %s is %s. Run 'tidemark index build' or 'rebuild'"
                .formatted(indexName, describeIndex(collection, index).state()));
      }
      IndexDefinition definition = index.getDefinition();
      byte[] prefix =
          definition
              .key()
              .getKeyLayout()
              .encodeTexts(
                  definition.hasWordKeys() && keyTexts.size() == 1
                      ? List.of(Words.createKey(keyTexts.getFirst()))
                      : keyTexts);
      EntryCursor cursor =
          snapshot.openMap(index.getHandle()).openCursor(KeyInterval.ofPrefix(prefix), false);
      Set<Long> oids = new LinkedHashSet<>();
      for (TreeEntry entry; oids.size() < limit && (entry = cursor.readNext()) != null; ) {
        oids.add(MemberEntries.readMemberOid(definition, entry));
      }
      return List.copyOf(oids);
    }
  }

  /**
   * Finishes every build, rebuild and drop that has started.
   *
   * @throws UniqueViolationException if two members have one key; change one and call it again
   * @throws IncompleteIndexException if an index is outdated
   */
  public void finishBuilds() {
    JobOutcome.runRemainingSteps("finishBuilds", this::finishAllBuilds);
  }

  /**
   * Replaces the outdated indexes and those called {@code names}, which may be damaged, with new
   * ones. Queries refuse them until it returns. After a failure, {@link #finishBuilds} resumes it.
   *
   * @throws NoSuchElementException if the collection lacks one of {@code names}
   * @throws SchemaException if release 0.2 or 0.3 stored an index, which needs its declaration
   */
  public void rebuildIndexes(Set<String> names) {
    StoredCollection stored = readCollection().stored;
    for (String name : names) {
      if (stored.findIndex(name) == null) {
        throw new NoSuchElementException(
            "The collection %s has no index %s".formatted(stored.name(), name));
      }
    }
    database.execute(tx -> openLifecycle(tx).startRebuild(names, List.of(), Set.of()));
    JobOutcome.runRemainingSteps(
        "rebuildIndexes",
        "Resume it with finishBuilds or 'tidemark index build'",
        this::finishAllBuilds);
  }

  /** See {@link IndexedCollection#dropIndex}. */
  public boolean dropIndex(String name) {
    boolean exists = database.run(transaction -> openLifecycle(transaction).startDrop(name));
    JobOutcome.runRemainingSteps("dropIndex", this::removeDroppedMaps);
    return exists;
  }

  /** See {@link IndexedCollection#checkIndexes}. It checks the latest snapshot. */
  public IndexReport checkIndexes() {
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      return new IndexChecker(snapshot, collectionOid).checkAll();
    }
  }

  void finishAllBuilds() {
    finishBuilds(_ -> true);
  }

  void finishBuilds(Predicate<String> isSelected) {
    new IndexBuild(database, collectionOid, BatchWorkers.createForThisProcess())
        .finishBuilds(isSelected);
    for (StoredIndex counts : readCollection().stored.counts()) {
      if (counts.isBeingBuilt() && isSelected.test(counts.name())) {
        new CountBuild(database, collectionOid, counts).finishBuild();
      }
    }
    removeDroppedMaps();
  }

  boolean dropCounts(String name) {
    boolean exists = database.run(transaction -> openLifecycle(transaction).startCountsDrop(name));
    JobOutcome.runRemainingSteps(
        name.equals(StoredCollection.MEMBER_COUNT_NAME) ? "dropMemberCount" : "dropCounts",
        this::removeDroppedMaps);
    return exists;
  }

  IndexLifecycle openLifecycle(ObjectTransaction transaction) {
    return new IndexLifecycle(transaction, collectionOid);
  }

  private void removeDroppedMaps() {
    IndexBatches batches = new IndexBatches(collectionOid);
    for (StoredIndex index : readCollection().stored.indexes()) {
      if (index.state() != State.DROPPING) {
        continue;
      }
      try {
        repeatUntilDone(transaction -> batches.dropBatch(transaction, index));
      } catch (RefusedException refusal) {
        if (refusal.getCode() != ErrorCode.DAMAGED_RECORD) {
          throw refusal;
        }
        LOG.warn(
            "The unused map {} has a damaged node, and keeps its disk space: {}",
            index.root().oid(),
            refusal.getMessage());
        database.execute(transaction -> openLifecycle(transaction).finishDrop(index));
      }
    }
  }

  private CollectionVersion readCollection() {
    return database.read(snapshot -> CollectionVersion.getVersion(snapshot, collectionOid));
  }

  private void repeatUntilDone(Predicate<ObjectTransaction> batch) {
    boolean isDone = false;
    while (!isDone) {
      isDone = database.run(transaction -> batch.test(transaction));
    }
  }

  private static IndexStatus describeIndex(CollectionVersion collection, StoredIndex index) {
    StoredIndex counts = collection.stored.findCounts(index.name());
    boolean isCounting = counts != null && counts.isBeingBuilt() && !index.isBeingBuilt();
    return new IndexStatus(
        index.name(),
        collection.isOutdated(index) ? "OUTDATED" : isCounting ? "COUNTING" : index.state().name(),
        index.cached(),
        index.definition().map(String::valueOf).orElse("") + (counts == null ? "" : " counted()"));
  }

  private static boolean isCollection(ObjectSnapshot snapshot, Ref<?> root) {
    return ObjectHeader.isCollection(snapshot.unwrap().loadVersion(root.oid()));
  }
}
