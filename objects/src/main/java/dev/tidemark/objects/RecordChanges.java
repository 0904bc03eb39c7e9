package dev.tidemark.objects;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The nested records and map values that one write or one transaction removes and adds. A record
 * that is removed and added with the same {@link UnknownFields} was kept or moved, and cancels out.
 * Any other removal of unknown fields is intended only if no added record can be a version of the
 * removed one. One thread uses it at a time.
 */
final class RecordChanges {
  private record Key(Object value, Map<String, Bytes> unknownValues) {}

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

  RecordChanges(long snapshotTid) {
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
      addChange(new Key(new Object(), fields.values), new Change(-1, fields));
    }
    RecordShape.visitValues(
        previous.value(),
        item -> {
          if (item instanceof Record
              && !(item instanceof Ref)
              && !(isWholeObject && item == previous.value())) {
            UnknownFields fields = UnknownFields.find(item);
            if (fields != null) {
              addChange(new Key(item, fields.values), new Change(-1, fields));
            } else if (!detachedTypes.contains(item.getClass())) {
              addChange(new Key(item, Map.of()), new Change(-1, null));
            }
          }
        });
  }

  /** Counts {@code instance}, which is written with {@code fields}, as added. */
  void addRecord(Object instance, @Nullable UnknownFields fields) {
    if (fields == null) {
      addChange(new Key(instance, Map.of()), new Change(1, null));
    } else if (!fields.isCleared()) {
      addChange(
          new Key(fields.getOriginal(instance), fields.values),
          new Change(1, fields.isOlderThan(snapshotTid) ? fields : null));
    }
  }

  /** Notes a new instance of a whole object, which may be the copy of a removed nested record. */
  void addObject(Object instance) {
    objectTypes.add(instance.getClass());
  }

  void addChanges(RecordChanges other) {
    other.changes.forEach(this::addChange);
    objectTypes.addAll(other.objectTypes);
  }

  /** Throws if an added record may be a removed one without its current unknown fields. */
  void checkNoFieldLost() {
    Map<Class<?>, UnknownFields> removedByType = new HashMap<>();
    Map<Object, Set<UnknownFields>> removedByValueOrLocation = new HashMap<>();
    Set<Class<?>> newTypes = new HashSet<>();
    changes.forEach(
        (key, change) -> {
          UnknownFields fields = change.fields();
          if (change.count() > 0 && key.unknownValues().isEmpty()) {
            newTypes.add(key.value().getClass());
          } else if (change.count() < 0 && fields != null && fields.source != null) {
            removedByType.put(fields.type, fields);
            for (Object item : List.of(key.value(), fields.source.location)) {
              removedByValueOrLocation.computeIfAbsent(item, _ -> new HashSet<>()).add(fields);
            }
          }
        });
    for (UnknownFields removed : removedByType.values()) {
      if (objectTypes.contains(removed.type)
          || newTypes.stream().anyMatch(type -> TypeFilter.canReplace(type, removed.type))) {
        throw removed.createAmbiguityException();
      }
    }
    changes.forEach(
        (key, change) -> {
          UnknownFields earlier = change.fields();
          if (change.count() > 0 && earlier != null && earlier.source != null) {
            for (Object item : List.of(key.value(), earlier.source.location)) {
              removedByValueOrLocation.getOrDefault(item, Set.of()).forEach(earlier::checkContains);
            }
          }
        });
  }

  private void addChange(Key key, Change change) {
    changes.merge(key, change, Change::addChange);
  }
}
