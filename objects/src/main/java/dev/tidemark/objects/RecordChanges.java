package dev.tidemark.objects;

import dev.tidemark.objects.RecordOrigins.RecordKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that one write or one transaction removes and adds. A record that is removed and
 * added with the same {@link UnknownFields} was kept or moved. Any other removal drops its fields.
 * That is intended only if every written instance that can replace the record is known to be
 * another one: it is current in the snapshot, or a result of {@code clearFields}. A new instance
 * beside a moved record is refused too: it may be the modified copy of an archived original. One
 * thread uses it at a time.
 */
final class RecordChanges {
  /** Limits the encoded size of the values whose records a transaction retains. */
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 512;

  /** A written {@code instance} that is counted under {@code origin}. */
  private record Addition(Object instance, RecordKey origin) {}

  /**
   * The additions minus the removals of one {@link RecordKey}, and the fields of a removal if any.
   */
  private record Change(int count, UnknownFields fields) {
    @Nullable Change addChange(Change other) {
      int sum = count + other.count;
      return sum == 0 ? null : new Change(sum, count < 0 ? fields : other.fields);
    }
  }

  /** A written instance of {@code type} that is {@code original} or was copied from it. */
  private record Written(Class<?> type, Object original) {}

  final long snapshotTid;
  final RecordOrigins origins;
  private final ReadRecords readRecords;
  private final Predicate<ValueSource> unchangedSourceTest;

  /** Only records with unknown fields are counted. */
  private final Map<RecordKey, Change> changes = new HashMap<>();

  private long changeBytes;

  /** The written records with unknown fields. Only the changes of one write have any. */
  private final List<Addition> additions = new ArrayList<>();

  /** By type, one removal that {@link #changes} had no capacity for. No addition cancels it. */
  private final Map<Class<?>, UnknownFields> uncountedRemovals = new HashMap<>();

  /**
   * By type, the fields of one record that left its position, whether or not it is stored again.
   */
  private final Map<Class<?>, UnknownFields> displacedFields = new HashMap<>();

  /** The written instances without unknown fields, until {@link #classifyInstances}. */
  private final List<Written> unclassifiedInstances = new ArrayList<>();

  private long unclassifiedBytes;

  /** The types of the written instances that have no unknown fields and were not read. */
  private final Set<Class<?>> newTypes = new HashSet<>();

  /** The written fields that were read in an earlier snapshot. */
  private final List<UnknownFields> earlierFields = new ArrayList<>();

  /** Creates the changes of an encoding outside any transaction, where no instance is outdated. */
  RecordChanges(ReadRecords readRecords) {
    this(0, readRecords, new RecordOrigins(), _ -> true);
  }

  /** {@code unchangedSourceTest} compares a source with the snapshot {@code snapshotTid}. */
  RecordChanges(
      long snapshotTid,
      ReadRecords readRecords,
      RecordOrigins origins,
      Predicate<ValueSource> unchangedSourceTest) {
    this.snapshotTid = snapshotTid;
    this.readRecords = readRecords;
    this.origins = origins;
    this.unchangedSourceTest = unchangedSourceTest;
  }

  /** Counts {@code previous} and the records inside it as removed. */
  void removeRecords(Decoded previous) {
    if (previous.unknownFields().isEmpty()) {
      return;
    }
    UnknownFields.listDetached(previous.unknownFields(), previous.value())
        .forEach(fields -> countRecord(new Object(), fields, -1));
    RecordShape.visitValues(
        previous.value(), item -> countRecord(item, UnknownFields.find(item), -1));
  }

  /** Notes that a record with {@code fields} was moved or removed. */
  void recordDisplacement(UnknownFields fields) {
    displacedFields.putIfAbsent(fields.type, fields);
  }

  /**
   * Counts the record {@code original} as written again, as {@code instance} with {@code fields}.
   */
  void addRecord(Object original, Object instance, UnknownFields fields) {
    countRecord(original, fields, 1);
    if (fields.source != null) {
      additions.add(new Addition(instance, origins.resolveKey(original, fields)));
    }
  }

  /** Returns the origin of each record whose key changes by this write to {@code targetOid}. */
  Map<RecordKey, RecordKey> computeOrigins(long targetOid) {
    Map<RecordKey, RecordKey> originsByWrittenKey = new HashMap<>();
    for (Addition addition : additions) {
      RecordKey written =
          new RecordKey(addition.instance(), addition.origin().unknownValues(), targetOid);
      if (!written.equals(addition.origin())) {
        originsByWrittenKey.put(written, addition.origin());
      }
    }
    return originsByWrittenKey;
  }

  /** Notes the origin of a written {@code instance}, which has {@code ownFields} attached. */
  void addInstance(Object instance, @Nullable UnknownFields ownFields) {
    if (ownFields == null) {
      unclassifiedInstances.add(new Written(instance.getClass(), instance));
    } else if (ownFields.source == null && !ownFields.isCleared()) {
      unclassifiedInstances.add(new Written(instance.getClass(), ownFields.getOriginal(instance)));
    } else if (ownFields.isOlderThan(snapshotTid)) {
      earlierFields.add(ownFields);
    }
  }

  /** Adds the changes of a write whose old and new value have {@code sizeBytes} together. */
  void addChanges(RecordChanges write, int sizeBytes) {
    boolean hasCapacity = changeBytes < MAX_RETAINED_BYTES;
    write.changes.forEach(
        (key, change) -> {
          if (change.count() < 0) {
            recordDisplacement(change.fields());
          }
          if (hasCapacity || changes.containsKey(key)) {
            changes.merge(key, change, Change::addChange);
          } else if (change.count() < 0) {
            uncountedRemovals.putIfAbsent(change.fields().type, change.fields());
          }
        });
    if (!write.changes.isEmpty()) {
      changeBytes += sizeBytes + (long) write.changes.size() * RECORD_OVERHEAD_BYTES;
    }
    write.displacedFields.values().forEach(this::recordDisplacement);
    newTypes.addAll(write.newTypes);
    earlierFields.addAll(write.earlierFields);
    unclassifiedInstances.addAll(write.unclassifiedInstances);
    unclassifiedBytes += sizeBytes + RECORD_OVERHEAD_BYTES;
    if (unclassifiedBytes > MAX_RETAINED_BYTES) {
      classifyInstances();
    }
  }

  /** Throws if a written instance may be a removed record without its current unknown fields. */
  void checkNoFieldLost() {
    displacedFields.values().forEach(this::checkNoNewInstance);
    Map<Class<?>, Set<UnknownFields>> droppedByType = new HashMap<>();
    uncountedRemovals.forEach((type, fields) -> droppedByType.put(type, Set.of(fields)));
    for (Change change : changes.values()) {
      if (change.count() < 0 && !uncountedRemovals.containsKey(change.fields().type)) {
        droppedByType
            .computeIfAbsent(change.fields().type, _ -> new HashSet<>())
            .add(change.fields());
      }
    }
    Map<ValueSource, Boolean> isUnchangedBySource = new HashMap<>();
    droppedByType.forEach((type, dropped) -> checkRemoval(type, dropped, isUnchangedBySource));
  }

  /**
   * A new instance may be the copy of any removed record. An instance whose source has changed
   * since it was read may be its outdated version.
   */
  private void checkRemoval(
      Class<?> type, Set<UnknownFields> dropped, Map<ValueSource, Boolean> isUnchangedBySource) {
    checkNoNewInstance(dropped.iterator().next());
    for (UnknownFields earlier : earlierFields) {
      if (TypeFilter.canReplace(earlier.type, type)
          && !isUnchangedBySource.computeIfAbsent(
              Objects.requireNonNull(earlier.source), unchangedSourceTest::test)) {
        dropped.forEach(earlier::checkContains);
        if (uncountedRemovals.containsKey(type)) {
          throw dropped.iterator().next().createAmbiguityException();
        }
      }
    }
  }

  private void checkNoNewInstance(UnknownFields fields) {
    classifyInstances();
    if (newTypes.stream().anyMatch(newType -> TypeFilter.canReplace(newType, fields.type))) {
      throw fields.createAmbiguityException();
    }
  }

  private void classifyInstances() {
    for (Written written : unclassifiedInstances) {
      if (!newTypes.contains(written.type()) && !readRecords.containsInstance(written.original())) {
        newTypes.add(written.type());
      }
    }
    unclassifiedInstances.clear();
    unclassifiedBytes = 0;
  }

  private void countRecord(Object value, @Nullable UnknownFields fields, int count) {
    if (fields != null && fields.source != null) {
      changes.merge(
          origins.resolveKey(value, fields), new Change(count, fields), Change::addChange);
    }
  }
}
