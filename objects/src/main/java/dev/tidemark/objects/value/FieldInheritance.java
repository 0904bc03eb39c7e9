package dev.tidemark.objects.value;

import dev.tidemark.objects.schema.RecordShape;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records of one write get the {@link RetainedFields} of the value that it replaces.
 * It belongs to the calling thread.
 *
 * <ol>
 *   <li>An instance that has fields attached keeps them, in any position.
 *   <li>A whole object inherits, because its OID says that it is the same record.
 *   <li>Any other new instance inherits only from an equal record in its position, which is not
 *       itself written again. Positions count only inside records that are the same by these rules,
 *       and inside lists that are equal.
 * </ol>
 *
 * {@code FieldLossCheck} decides whether the remaining fields may be dropped.
 */
final class FieldInheritance {
  /** The replaced value's unknown fields that no written instance has or inherits. */
  private final Map<RetainedFields, Integer> inheritableFields = new HashMap<>();

  private final IdentityHashMap<Object, RetainedFields> inheritedFields = new IdentityHashMap<>();

  /** For each instance that inherits, its matched positions that have not been written yet. */
  private final IdentityHashMap<Object, Integer> positionCounts = new IdentityHashMap<>();

  /** The instances that equal the record in their position, and have all of its fields. */
  private final Set<Object> equalInstances = Collections.newSetFromMap(new IdentityHashMap<>());

  private final long snapshotTid;

  FieldInheritance(Object value, Decoded previous, boolean isWholeObject, long snapshotTid) {
    this.snapshotTid = snapshotTid;
    previous.unknownFields().forEach(fields -> inheritableFields.merge(fields, 1, Integer::sum));
    RecordShape.visitValues(
        value, item -> decrementCount(inheritableFields, RetainedFields.find(item)));
    if (isWholeObject) {
      matchWholeObject(value, previous.value());
      matchComponents(value, previous.value());
    } else {
      matchValues(value, previous.value());
    }
  }

  /** Returns the fields to write with {@code instance}, which has {@code ownFields} attached. */
  @Nullable RetainedFields resolveFields(Object instance, @Nullable RetainedFields ownFields) {
    RetainedFields inherited = inheritedFields.get(instance);
    if (inherited != null && !decrementCount(positionCounts, instance)) {
      // The same instance is also in a position that had other fields, or none.
      throw inherited.createAmbiguityException();
    }
    return inherited != null ? inherited : ownFields;
  }

  /** Returns whether {@code instance} replaces an equal record without losing a field. */
  boolean hasEqualMatch(Object instance) {
    return equalInstances.contains(instance);
  }

  private void matchWholeObject(Object value, Object previous) {
    RetainedFields own = RetainedFields.find(value);
    RetainedFields stored = RetainedFields.find(previous);
    if (stored == null || stored.source == null || (own != null && own.isCleared())) {
      return;
    }
    if (own == null || own.source == null) {
      // Another subtype need not have these fields, and may use their names for other types.
      if (value.getClass() != previous.getClass()) {
        throw stored.createAmbiguityException();
      }
      inheritFields(value, stored);
      decrementCount(inheritableFields, stored);
    } else if (own.isOlderThan(snapshotTid) && own.source.oid == stored.source.oid) {
      own.checkContains(stored);
    } else if (!own.values.keySet().containsAll(stored.values.keySet())) {
      // Merging would mix the fields of two records, and not merging would drop some.
      throw stored.createAmbiguityException();
    }
  }

  private void matchValues(@Nullable Object value, @Nullable Object previous) {
    if (value instanceof Record && previous != null && value.equals(previous)) {
      RetainedFields fields = RetainedFields.find(previous);
      RetainedFields own = RetainedFields.find(value);
      if (own != null && fields != null && own.isOlderThan(snapshotTid)) {
        own.checkContains(fields);
      } else if (own == null
          && fields != null
          && fields.equals(inheritedFields.getOrDefault(value, fields))
          && value.getClass() == previous.getClass()
          && decrementCount(inheritableFields, fields)) {
        inheritFields(value, fields);
        equalInstances.add(value);
      } else if (fields == null) {
        equalInstances.add(value);
      }
      matchComponents(value, previous);
    } else if (value instanceof Optional<?> optional && previous instanceof Optional<?> replaced) {
      matchValues(optional.orElse(null), replaced.orElse(null));
    } else if (value instanceof List<?> list && previous instanceof List<?> replaced) {
      if (list.equals(replaced)) {
        Iterator<?> replacedElements = replaced.iterator();
        list.forEach(element -> matchValues(element, replacedElements.next()));
      }
    } else if (value instanceof Set<?> set && previous instanceof Set<?> replaced) {
      matchKeys(set, replaced);
    } else if (value instanceof Map<?, ?> map && previous instanceof Map<?, ?> replaced) {
      matchKeys(map.keySet(), replaced.keySet());
      Map<?, ?> replacedValues = new HashMap<>(replaced); // Accepts a null key.
      map.forEach((key, item) -> matchValues(item, replacedValues.get(key)));
    }
  }

  private void inheritFields(Object instance, RetainedFields fields) {
    inheritedFields.put(instance, fields);
    positionCounts.merge(instance, 1, Integer::sum);
  }

  private void matchComponents(Object value, Object previous) {
    if (value.getClass() == previous.getClass()) {
      RecordShape shape = RecordShape.getInstance(value.getClass());
      for (int index = 0; index < shape.components.size(); index++) {
        matchValues(shape.getField(value, index), shape.getField(previous, index));
      }
    }
  }

  private void matchKeys(Collection<?> keys, Collection<?> replacedKeys) {
    Map<@Nullable Object, @Nullable Object> replacedByKey = new HashMap<>();
    replacedKeys.forEach(key -> replacedByKey.put(key, key));
    keys.forEach(key -> matchValues(key, replacedByKey.get(key)));
  }

  /** Removes one occurrence of {@code key}, and returns whether there was one. */
  private static <K> boolean decrementCount(Map<K, Integer> counts, @Nullable K key) {
    if (key == null || !counts.containsKey(key)) {
      return false;
    }
    counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
    return true;
  }
}
