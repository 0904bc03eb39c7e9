package dev.tidemark.objects;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The nested records and map values that one write or one transaction removes and adds. A record
 * that is removed and added with the same {@link UnknownFields} was kept or moved, and cancels out.
 * Any other removal of unknown fields is intended only if no added record can be a version of the
 * removed one. One thread uses it at a time.
 */
final class RecordChanges {
  /** With {@code sourceOid}, an equal record of another object or map cancels no removal. */
  private record Key(Object value, Map<String, Bytes> unknownValues, long sourceOid) {
    Key(Object value, @Nullable UnknownFields fields) {
      this(
          value,
          fields == null ? Map.of() : fields.values,
          (fields == null || fields.source == null) ? 0 : fields.source.oid);
    }
  }

  /**
   * The additions minus the removals of one {@link Key}.
   *
   * @param fields those of a removed record, or those of an added one from an earlier snapshot
   */
  private record Change(int count, @Nullable UnknownFields fields) {
    @Nullable Change addChange(Change other) {
      int sum = count + other.count;
      boolean keepsFields =
          (count > 0) == (other.count > 0) ? fields != null : (count > 0) == (sum > 0);
      return sum == 0 ? null : new Change(sum, keepsFields ? fields : other.fields);
    }
  }

  final long snapshotTid;
  private final Map<Key, Change> changes = new HashMap<>();

  /** The types of the whole objects that were written without unknown fields. */
  private final Set<Class<?>> objectTypes = new HashSet<>();

  /** The whole objects that were written with the unknown fields of an earlier snapshot. */
  private final Map<Key, Change> earlierObjects = new HashMap<>();

  private final Function<ValueSource, @Nullable Decoded> sourceReader;

  /** Creates the changes of an encoding outside any transaction, where no instance is outdated. */
  RecordChanges() {
    this(0, _ -> null);
  }

  /** {@code sourceReader} returns the value of a source in the snapshot {@code snapshotTid}. */
  RecordChanges(long snapshotTid, Function<ValueSource, @Nullable Decoded> sourceReader) {
    this.sourceReader = sourceReader;
    this.snapshotTid = snapshotTid;
  }

  /** Counts the records inside {@code previous} as removed, and itself unless it is an object. */
  @SuppressWarnings("ReferenceEquality")
  void removeRecords(Decoded previous, boolean isWholeObject) {
    Set<Class<?>> detachedTypes = new HashSet<>();
    for (UnknownFields fields :
        UnknownFields.listDetached(previous.unknownFields(), previous.value())) {
      // A constructor replaced this record with a copy, which only seems to have no fields.
      detachedTypes.add(fields.type);
      addChange(new Key(new Object(), fields), new Change(-1, fields));
    }
    RecordShape.visitValues(
        previous.value(),
        item -> {
          if (item instanceof Record
              && !(item instanceof Ref)
              && !(isWholeObject && item == previous.value())) {
            UnknownFields fields = UnknownFields.find(item);
            if (fields != null) {
              addChange(new Key(item, fields), new Change(-1, fields));
            } else if (!detachedTypes.contains(item.getClass())) {
              addChange(new Key(item, null), new Change(-1, null));
            }
          }
        });
  }

  /** Counts {@code instance}, which is written with {@code fields}, as added. */
  void addRecord(Object instance, @Nullable UnknownFields fields) {
    if (fields == null) {
      addChange(new Key(instance, null), new Change(1, null));
    } else if (!fields.isCleared()) {
      addChange(
          new Key(fields.getOriginal(instance), fields),
          new Change(1, fields.isOlderThan(snapshotTid) ? fields : null));
    }
  }

  /** Notes a whole object with {@code fields}, which may be the copy of a removed record. */
  void addObject(Object instance, @Nullable UnknownFields fields) {
    if (fields == null || (fields.values.isEmpty() && !fields.isCleared())) {
      objectTypes.add(instance.getClass());
    } else if (!fields.isCleared() && fields.isOlderThan(snapshotTid)) {
      earlierObjects.put(new Key(fields.getOriginal(instance), fields), new Change(1, fields));
    }
  }

  void addChanges(RecordChanges other) {
    other.changes.forEach(this::addChange);
    objectTypes.addAll(other.objectTypes);
    earlierObjects.putAll(other.earlierObjects);
  }

  /** Throws if an added record may be a removed one without its current unknown fields. */
  void checkNoFieldLost() {
    Map<Class<?>, Set<UnknownFields>> removedByType = new HashMap<>();
    changes.forEach(
        (_, change) -> {
          if (change.count() < 0 && change.fields() != null && !change.fields().values.isEmpty()) {
            removedByType
                .computeIfAbsent(change.fields().type, _ -> new HashSet<>())
                .add(change.fields());
          }
        });
    Map<ValueSource, Set<Key>> recordsBySource = new HashMap<>();
    removedByType.forEach((type, removed) -> checkRemoval(type, removed, recordsBySource));
  }

  /**
   * A new instance may be the copy of any removed record. An instance from an earlier snapshot may
   * be its outdated version, unless that instance is still stored where it was read.
   */
  private void checkRemoval(
      Class<?> type, Set<UnknownFields> removed, Map<ValueSource, Set<Key>> recordsBySource) {
    if (objectTypes.contains(type)) {
      throw removed.iterator().next().createAmbiguityException();
    }
    BiConsumer<Key, Change> additionCheck =
        (key, change) -> {
          if (change.count() < 0 || !TypeFilter.canReplace(key.value().getClass(), type)) {
            return;
          }
          if (key.unknownValues().isEmpty()) {
            throw removed.iterator().next().createAmbiguityException();
          }
          UnknownFields earlier = change.fields();
          if (earlier != null
              && earlier.source != null
              && !recordsBySource
                  .computeIfAbsent(earlier.source, this::listRecords)
                  .contains(key)) {
            removed.forEach(earlier::checkContains);
          }
        };
    changes.forEach(additionCheck);
    earlierObjects.forEach(additionCheck);
  }

  private Set<Key> listRecords(ValueSource source) {
    RecordChanges removal = new RecordChanges();
    Decoded value = sourceReader.apply(source);
    if (value != null) {
      removal.removeRecords(value, false);
    }
    return removal.changes.keySet();
  }

  private void addChange(Key key, Change change) {
    changes.merge(key, change, Change::addChange);
  }
}
