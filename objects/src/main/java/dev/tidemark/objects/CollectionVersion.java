package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.KeyEvaluator;
import dev.tidemark.objects.expression.StoredFields;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.State;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.CountMap;
import dev.tidemark.objects.query.CountMap.KeyCount;
import dev.tidemark.objects.schema.FieldNames;
import dev.tidemark.objects.value.Decoded;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of a collection's definitions, with what writes and queries derive from it. The
 * database keeps the last one of each collection. Thread-safe.
 */
final class CollectionVersion {
  final long oid;
  final StoredCollection stored;

  /**
   * False if release 0.2 or 0.3, or a byte-level copy, wrote the definitions. Then nothing has kept
   * the indexes exact, and only a rebuild uses them.
   */
  final boolean isProtected;

  /** The indexes that writers maintain. */
  final List<StoredIndex> indexes;

  private final long generation;
  private final long startTid;
  private final Map<String, Set<String>> fieldNamesByIndex = new HashMap<>();
  private final Map<String, Set<List<String>>> fieldsByIndex = new HashMap<>();
  private final Set<String> fieldNames = new HashSet<>();
  private final Set<String> outdatedNames = new HashSet<>();

  /** For each name, the last declaration that has matched its stored definition. */
  private final Map<String, Index<?, ?, ?>> matchedDeclarations = new ConcurrentHashMap<>();

  private CollectionVersion(long generation, ObjectVersion object, StoredCollection stored) {
    this.oid = object.oid();
    this.generation = generation;
    this.startTid = object.startTid();
    this.stored = stored;
    this.isProtected = object.kind().isProtected();
    indexes = stored.listIndexes();
    for (StoredIndex index : indexes) {
      Set<String> names =
          index.definition().map(IndexDefinition::collectFieldNames).orElse(Set.of());
      fieldNamesByIndex.put(index.name(), names);
      fieldsByIndex.put(
          index.name(), index.definition().map(IndexDefinition::collectFields).orElse(Set.of()));
      fieldNames.addAll(names);
      if (!isProtected || index.getDefinition().hasOtherTokenizer()) {
        outdatedNames.add(index.name());
      }
    }
  }

  /** Returns null if the object {@code oid} is absent, or is no collection. */
  static @Nullable CollectionVersion findVersion(ObjectSnapshot snapshot, long oid) {
    CollectionVersion version = snapshot.database.collectionVersions.get(oid);
    if (version != null
        && version.generation == snapshot.generation
        && version.startTid == snapshot.findCachedStartTid(oid)) {
      return version;
    }
    Decoded decoded = snapshot.findDecoded(oid);
    if (decoded == null || !(decoded.value() instanceof StoredCollection stored)) {
      return null;
    }
    version =
        new CollectionVersion(snapshot.generation, snapshot.unwrap().loadVersion(oid), stored);
    if (version.startTid != ObjectVersion.UNCOMMITTED) {
      snapshot.database.collectionVersions.put(oid, version);
    }
    return version;
  }

  static CollectionVersion getVersion(ObjectSnapshot snapshot, long oid) {
    CollectionVersion version = findVersion(snapshot, oid);
    if (version == null) {
      throw new ObjectNotFoundException(oid, snapshot.getSnapshotTid());
    }
    return version;
  }

  /** Returns whether an object whose header names this collection is one of its members. */
  boolean hasMember(ObjectVersion object) {
    return object.kind().isProtected() || !isProtected || !stored.previousMembers().isEmpty();
  }

  /** Returns an evaluator with the fields of {@code data} that any index reads. */
  KeyEvaluator createEvaluator(long memberOid, byte[] data) {
    return new KeyEvaluator(StoredFields.readObject(memberOid, data, fieldNames));
  }

  /** Returns whether two members must have equal entries in {@code index}, apart from the OID. */
  boolean hasEqualFields(StoredIndex index, KeyEvaluator first, KeyEvaluator second) {
    Set<String> names = Objects.requireNonNull(fieldNamesByIndex.get(index.name()));
    return first.getMember().hasEqualFields(second.getMember(), names);
  }

  /** Returns whether {@code index} reads a field only under an alias of one of {@code fields}. */
  boolean readsFormerName(StoredIndex index, List<FieldNames> fields) {
    for (FieldNames names : fields) {
      if (Objects.requireNonNull(fieldsByIndex.get(index.name())).stream()
          .anyMatch(names::isRenamedFrom)) {
        return true;
      }
    }
    return false;
  }

  boolean needsRebuild() {
    return !isProtected || !outdatedNames.isEmpty();
  }

  /** Returns whether this process cannot compute, or must not trust, the entries of the index. */
  boolean isOutdated(StoredIndex index) {
    return outdatedNames.contains(index.name());
  }

  boolean isComplete(@Nullable StoredIndex index) {
    return index != null && index.state() == State.COMPLETE && !isOutdated(index);
  }

  /** Returns the counts {@code name} if they are complete, and otherwise null. */
  @Nullable StoredIndex findCompleteCounts(String name) {
    StoredIndex counts = stored.findCounts(name);
    return counts != null && counts.state() == State.COMPLETE && hasCompleteSource(counts)
        ? counts
        : null;
  }

  /** Returns whether the index, or the map of members, that {@code counts} counts is complete. */
  boolean hasCompleteSource(StoredIndex counts) {
    return counts.name().equals(StoredCollection.MEMBER_COUNT_NAME)
        ? isProtected && stored.previousMembers().isEmpty()
        : isComplete(stored.findIndex(counts.name()));
  }

  /** Reads all of {@code counts} and of its source, and returns what each wrong counter lacks. */
  Iterator<KeyCount> computeCountCorrections(ObjectSnapshot snapshot, StoredIndex counts) {
    StoredIndex index = stored.findIndex(counts.name());
    MapHandle source = index == null ? new MemberMap(stored).getHandle() : index.getHandle();
    return CountMap.computeCorrections(
        snapshot.openMap(source),
        index == null ? null : index.getDefinition().findCountedKeyTypes(),
        snapshot.openMap(counts.getHandle()));
  }

  /** Returns the map of members, or throws if it may lack some. */
  MemberMap getCompleteMembers() {
    if (!isProtected || !stored.previousMembers().isEmpty()) {
      throw new IncompleteIndexException(
          "The collection %s was written by release 0.2 or 0.3, or copied at the byte level, and its rebuild has not listed all members. Call rebuildIndexes"
              .formatted(stored.name()));
    }
    return new MemberMap(stored);
  }

  /** Returns the number of members, from their count if that is complete. */
  long countMembers(ObjectSnapshot snapshot) {
    MemberMap members = getCompleteMembers();
    StoredIndex count = findCompleteCounts(StoredCollection.MEMBER_COUNT_NAME);
    return count != null
        ? CountMap.readTotal(snapshot.openMap(count.getHandle()))
        : CountMap.scanTotal(snapshot.openMap(members.getHandle()));
  }

  /** Throws unless this process can maintain every index. */
  void checkWritable() {
    if (needsRebuild()) {
      throw createRebuildException();
    }
  }

  /** Returns the stored index of {@code declared}, or throws unless queries can use it. */
  StoredIndex getCompleteIndex(ObjectSnapshot snapshot, Index<?, ?, ?> declared) {
    StoredIndex index = findDeclaredIndex(snapshot, declared);
    if (!isProtected || (index != null && isOutdated(index))) {
      throw createRebuildException();
    }
    if (index == null || !isComplete(index)) {
      throw new IncompleteIndexException(
          "The index %s of the collection %s is not complete at transaction %s. Call buildIndex, which also resumes an interrupted build"
              .formatted(declared.name, stored.name(), snapshot.getSnapshotTid()));
    }
    return index;
  }

  /** Returns the stored index with the name of {@code declared}, or throws if they differ. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable StoredIndex findDeclaredIndex(ObjectSnapshot snapshot, Index<?, ?, ?> declared) {
    StoredIndex index = stored.findIndex(declared.name);
    if (index != null && matchedDeclarations.get(declared.name) != declared) {
      if (index.definition().isPresent()) {
        snapshot.database.declarationChecker.checkDeclaration(
            snapshot, stored, index, declared.definition);
      }
      matchedDeclarations.put(declared.name, declared);
    }
    return index;
  }

  private IncompleteIndexException createRebuildException() {
    return new IncompleteIndexException(
        isProtected
            ? "The indexes %s of the collection %s split words with another tokenizer than this process, which has %s. Use the same ICU4J and Tidemark in every process, and call rebuildIndexes after changing them"
                .formatted(outdatedNames, stored.name(), Words.VERSION)
            : "The collection %s was written by release 0.2 or 0.3, or copied at the byte level. Open it with all its indexes, and call rebuildIndexes once"
                .formatted(stored.name()));
  }
}
