package dev.tidemark.objects;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records of one write get the {@link UnknownFields} of the value that it replaces.
 * It belongs to the calling thread.
 *
 * <ol>
 *   <li>An instance that has fields attached keeps them, in any position.
 *   <li>A whole object inherits, because its OID says that it is the same record.
 *   <li>Any other new instance inherits only from an equal record in its position, which is not
 *       itself written again. Positions count only inside records that are the same by these rules,
 *       and inside lists that are equal.
 *   <li>A record with unknown fields that is not written was removed on purpose, unless a new
 *       instance of its type is written, which may be its modified copy. That write is refused.
 * </ol>
 */
final class FieldInheritance {
  /** The replaced value's unknown fields that have not been written yet, with their counts. */
  private final Map<UnknownFields, Integer> pendingFields = new HashMap<>();

  /** The replaced value's unknown fields that no written instance has or inherits. */
  private final Map<UnknownFields, Integer> inheritableFields;

  /**
   * The replaced value's records without unknown fields. Writing one again adds no new instance.
   */
  private final Map<Object, Integer> plainRecords = new HashMap<>();

  private final IdentityHashMap<Object, UnknownFields> inheritedFields = new IdentityHashMap<>();
  private final Set<Class<?>> newInstanceTypes = new HashSet<>();

  FieldInheritance(Object value, Decoded previous, boolean isWholeObject) {
    previous.unknownFields().forEach(fields -> pendingFields.merge(fields, 1, Integer::sum));
    collectPlainRecords(previous.value());
    inheritableFields = new HashMap<>(pendingFields);
    RecordShape.visitValues(value, item -> decrementCount(inheritableFields, findFields(item)));
    if (isWholeObject && value.getClass() == previous.value().getClass()) {
      matchWholeObject(value, previous.value());
    } else {
      matchValues(value, previous.value());
    }
  }

  /** Returns the fields to write with {@code instance}, which has {@code ownFields} attached. */
  @Nullable UnknownFields resolveFields(Object instance, @Nullable UnknownFields ownFields) {
    UnknownFields fields = ownFields != null ? ownFields : inheritedFields.get(instance);
    if (fields != null) {
      decrementCount(pendingFields, fields);
    } else if (!decrementCount(plainRecords, instance)) {
      newInstanceTypes.add(instance.getClass());
    }
    return fields;
  }

  /** Applies rule 4, after every written record has passed {@link #resolveFields}. */
  void checkNoFieldDropped() {
    for (UnknownFields fields : pendingFields.keySet()) {
      if (newInstanceTypes.contains(fields.type)) {
        throw createAmbiguityException(fields);
      }
    }
  }

  private void collectPlainRecords(Object previous) {
    Map<UnknownFields, Integer> detachedFields = new HashMap<>(pendingFields);
    Set<Class<?>> types = new HashSet<>();
    pendingFields.keySet().forEach(fields -> types.add(fields.type));
    RecordShape.visitValues(
        previous,
        item -> {
          if (types.contains(item.getClass())
              && !decrementCount(detachedFields, findFields(item))) {
            plainRecords.merge(item, 1, Integer::sum);
          }
        });
    // A constructor replaced these decoded records with copies, which only seem to have no fields.
    for (UnknownFields fields : detachedFields.keySet()) {
      plainRecords.keySet().removeIf(fields.type::isInstance);
    }
  }

  private void matchWholeObject(Object value, Object previous) {
    UnknownFields ownFields = findFields(value);
    UnknownFields previousFields = findFields(previous);
    if (previousFields != null) {
      if (ownFields == null) {
        inheritedFields.put(value, previousFields);
        decrementCount(inheritableFields, previousFields);
      } else if (!ownFields.values.isEmpty()
          && !ownFields.values.keySet().containsAll(previousFields.values.keySet())) {
        // Merging would mix the fields of two records, and not merging would drop some.
        throw createAmbiguityException(previousFields);
      }
    }
    matchComponents(value, previous);
  }

  private void matchValues(@Nullable Object value, @Nullable Object previous) {
    if (value instanceof Record && previous != null && value.equals(previous)) {
      UnknownFields fields = findFields(previous);
      if (findFields(value) == null
          && !inheritedFields.containsKey(value)
          && value.getClass() == previous.getClass()
          && decrementCount(inheritableFields, fields)) {
        inheritedFields.put(value, fields);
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

  private static @Nullable UnknownFields findFields(Object value) {
    return value instanceof Record ? UnknownFields.find(value) : null;
  }

  /** Removes one occurrence of {@code key}, and returns whether there was one. */
  private static <K> boolean decrementCount(Map<K, Integer> counts, @Nullable K key) {
    if (key == null || !counts.containsKey(key)) {
      return false;
    }
    counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
    return true;
  }

  private static SchemaException createAmbiguityException(UnknownFields fields) {
    return new SchemaException(
        "The write replaces a %s with the stored fields %s, which this code version lacks, and it is unknown whether the replacement is the same record. Store UnknownFields.copyFields(original, modified) if it is, and UnknownFields.clearFields(value) if it is not; or list obsolete fields in @StoredType(removedFields)"
            .formatted(fields.type.getName(), fields.values.keySet()));
  }
}
