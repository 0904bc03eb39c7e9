package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.MapDescriptor;
import dev.tidemark.objects.index.StoredCollection.State;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The changes of a collection's definitions, in one transaction. Each starts or ends work that
 * {@link IndexBatches} does, so any process can continue after any of them.
 */
final class IndexLifecycle {
  private final ObjectTransaction transaction;
  private final CollectionVersion collection;

  IndexLifecycle(ObjectTransaction transaction, long collectionOid) {
    this.transaction = transaction;
    collection = CollectionVersion.getVersion(transaction, collectionOid);
  }

  /** Creates the root {@code name} with empty and complete {@code indexes}. */
  static Ref<StoredCollection> createCollection(
      ObjectTransaction transaction,
      String name,
      Set<String> memberTypes,
      List<? extends Index<?, ?, ?>> indexes) {
    Ref<StoredCollection> definitions = new Ref<>(transaction.unwrap().allocateOids(1));
    StoredCollection stored = createEmpty(transaction, name, memberTypes);
    for (Index<?, ?, ?> index : indexes) {
      stored =
          stored.addIndex(
              createIndex(
                  transaction, index.name, index.definition, index.isCached, State.COMPLETE));
      if (index.isCounted) {
        stored =
            stored.putCounts(createCounts(transaction, index.name, index.isCached, State.COMPLETE));
      }
    }
    transaction.createAt(
        definitions.oid(), stored, ObjectWriter.createProtected(ObjectKind.PROTECTED));
    transaction.setRoot(name, definitions).registerCollection(definitions);
    return definitions;
  }

  /** Stores {@code declared} unless the collection has it. From then on, writers maintain it. */
  void startBuild(Index<?, ?, ?> declared) {
    collection.checkWritable();
    StoredCollection stored = collection.stored;
    if (collection.findDeclaredIndex(transaction, declared) == null) {
      stored =
          stored.addIndex(
              createIndex(
                  transaction,
                  declared.name,
                  declared.definition,
                  declared.isCached,
                  State.BUILDING));
    }
    storeIfChanged(
        declared.isCounted ? addCounts(stored, declared.name, declared.isCached) : stored);
  }

  /** From then on, writers maintain a count of the members. */
  void startMemberCount() {
    collection.checkWritable();
    storeIfChanged(addCounts(collection.stored, StoredCollection.MEMBER_COUNT_NAME, true));
  }

  /** Ends all use of the counts {@code name}. Returns false if there are none. */
  boolean startCountsDrop(String name) {
    storeIfChanged(collection.stored.dropCounts(name));
    return collection.stored.findCounts(name) != null;
  }

  void finishCounts(StoredIndex counts) {
    storeDefinitions(collection.stored.putCounts(counts.withState(State.COMPLETE)));
  }

  /**
   * Replaces each outdated index with an empty one, and also those called {@code names}. A
   * collection that is not protected also gets a new map of members.
   *
   * @param declarations supply the definitions that releases 0.2 and 0.3 did not store
   */
  void startRebuild(
      Set<String> names, List<? extends Index<?, ?, ?>> declarations, Set<String> memberTypes) {
    StoredCollection stored =
        collection.isProtected ? collection.stored : replaceMemberMap(memberTypes);
    for (StoredIndex index : collection.indexes) {
      if (collection.isOutdated(index) || names.contains(index.name())) {
        IndexDefinition definition =
            index.definition().orElseGet(() -> getDeclaredDefinition(index, declarations));
        State state = index.state() == State.BUILDING ? State.BUILDING : State.REBUILDING;
        boolean keepsKeysUnique =
            definition.kind() == IndexDefinition.Kind.UNIQUE
                && !collection.isOutdated(index)
                && (index.state() == State.COMPLETE
                    || !stored.listReplacedIndexes(index.name()).isEmpty());
        stored =
            (keepsKeysUnique ? stored : stored.dropReplacedIndexes(index.name()))
                .changeState(index, keepsKeysUnique ? State.REPLACED : State.DROPPING)
                .addIndex(
                    createIndex(
                        transaction,
                        index.name(),
                        definition.withCurrentTokenizer(),
                        index.cached(),
                        state));
        stored = replaceCounts(stored, index.name());
      }
    }
    if (!stored.equals(collection.stored)) {
      storeDefinitions(stored, ObjectKind.PROTECTED);
    }
  }

  /** Ends all use of the index {@code name}. Returns false if nothing of it remains. */
  boolean startDrop(String name) {
    StoredIndex index = collection.stored.findIndex(name);
    if (index != null) {
      storeDefinitions(
          collection
              .stored
              .changeState(index, State.DROPPING)
              .dropReplacedIndexes(name)
              .dropCounts(name));
    }
    return collection.stored.indexes().stream().anyMatch(each -> each.name().equals(name));
  }

  /** Drops the first of the previous maps of members, whose members are all protected. */
  void finishProtection() {
    List<Ref<?>> roots = collection.stored.previousMembers();
    storeDefinitions(
        collection
            .stored
            .withPreviousMembers(roots.subList(1, roots.size()))
            .addIndex(
                new StoredIndex(
                    "",
                    roots.getFirst(),
                    true,
                    State.DROPPING,
                    Optional.empty(),
                    Optional.empty())));
  }

  void finishBuilds(List<StoredIndex> indexes) {
    StoredCollection stored = collection.stored;
    for (StoredIndex index : indexes) {
      stored = stored.changeState(index, State.COMPLETE).dropReplacedIndexes(index.name());
    }
    storeDefinitions(stored);
  }

  void finishDrop(StoredIndex index) {
    if (collection.stored.indexes().contains(index)) {
      storeDefinitions(collection.stored.removeIndex(index));

      // A damaged descriptor may have been deleted.
      index
          .descriptor()
          .filter(descriptor -> transaction.find(descriptor).isPresent())
          .ifPresent(
              descriptor -> transaction.deleteAt(descriptor.oid(), ObjectWriter.UNPROTECTING));
    }
  }

  private StoredCollection replaceMemberMap(Set<String> declaredTypes) {
    StoredCollection previous = collection.stored;
    StoredCollection stored =
        createEmpty(
            transaction,
            previous.name(),
            previous.memberTypes().isEmpty() ? declaredTypes : previous.memberTypes());
    for (StoredIndex index : previous.indexes()) {
      stored = stored.addIndex(index);
    }
    List<Ref<?>> roots = new ArrayList<>(previous.previousMembers());
    roots.add(previous.members());
    transaction.registerCollection(new Ref<>(collection.oid));
    return replaceCounts(
        stored.withPreviousMembers(roots).withCounts(previous.counts()),
        StoredCollection.MEMBER_COUNT_NAME);
  }

  private StoredCollection addCounts(StoredCollection stored, String name, boolean isCached) {
    return stored.findCounts(name) != null
        ? stored
        : stored.putCounts(createCounts(transaction, name, isCached, State.BUILDING));
  }

  /** Starts the counts {@code name} again, if there are any. */
  private StoredCollection replaceCounts(StoredCollection stored, String name) {
    StoredIndex counts = stored.findCounts(name);
    return counts == null ? stored : addCounts(stored.dropCounts(name), name, counts.cached());
  }

  private void storeIfChanged(StoredCollection stored) {
    if (!stored.equals(collection.stored)) {
      storeDefinitions(stored);
    }
  }

  private IndexDefinition getDeclaredDefinition(
      StoredIndex index, List<? extends Index<?, ?, ?>> declarations) {
    return declarations.stream()
        .filter(declared -> declared.name.equals(index.name()))
        .findFirst()
        .orElseThrow(
            () ->
                new SchemaException(
                    "The collection %s has the index %s of release 0.2 or 0.3, whose definition only the application has. Pass it to openCollection and call rebuildIndexes, or drop it"
                        .formatted(collection.stored.name(), index.name())))
        .definition;
  }

  private void storeDefinitions(StoredCollection stored) {
    storeDefinitions(stored, collection.isProtected ? ObjectKind.PROTECTED : ObjectKind.PLAIN);
  }

  private void storeDefinitions(StoredCollection stored, ObjectKind kind) {
    transaction.storeAt(
        collection.oid,
        stored,
        transaction.getDecoded(collection.oid),
        ObjectWriter.createProtected(kind));
  }

  private static StoredCollection createEmpty(
      ObjectTransaction transaction, String name, Set<String> memberTypes) {
    Ref<MapDescriptor> descriptor = createMap(transaction, true);
    return new StoredCollection(
        name,
        getRoot(descriptor),
        List.of(),
        Optional.of(descriptor),
        memberTypes,
        List.of(),
        List.of());
  }

  private static StoredIndex createCounts(
      ObjectTransaction transaction, String name, boolean isCached, State state) {
    Ref<MapDescriptor> descriptor = createMap(transaction, isCached);
    return new StoredIndex(
        name, getRoot(descriptor), isCached, state, Optional.of(descriptor), Optional.empty());
  }

  private static StoredIndex createIndex(
      ObjectTransaction transaction,
      String name,
      IndexDefinition definition,
      boolean isCached,
      State state) {
    Ref<MapDescriptor> descriptor = createMap(transaction, isCached);
    StoredIndex index =
        new StoredIndex(
            name,
            getRoot(descriptor),
            isCached,
            state,
            Optional.of(descriptor),
            Optional.of(definition));
    if (!isCached && definition.kind() == IndexDefinition.Kind.MULTI_VALUED) {
      transaction.writeProtectedMap(index.getHandle(), MapWriter::storeAsRuns);
    }
    return index;
  }

  /** Creates an empty protected map, and returns its descriptor. */
  private static Ref<MapDescriptor> createMap(ObjectTransaction transaction, boolean isCached) {
    Ref<MapDescriptor> descriptor = new Ref<>(transaction.unwrap().allocateOids(2));
    transaction.createAt(
        descriptor.oid(),
        new MapDescriptor(0),
        ObjectWriter.createProtected(ObjectKind.MAP_DESCRIPTOR));
    MapHandle handle =
        new MapHandle(getRoot(descriptor).oid(), StoredCollection.NODE_BYTES, !isCached);
    transaction
        .unwrapInternal()
        .runProtectedWrites(
            ObjectKind.PROTECTED, () -> transaction.unwrapInternal().replaceWithMap(handle));
    return descriptor;
  }

  private static Ref<?> getRoot(Ref<MapDescriptor> descriptor) {
    return new Ref<>(descriptor.oid() + 1);
  }
}
