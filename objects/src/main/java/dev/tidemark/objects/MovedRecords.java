package dev.tidemark.objects;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records with {@link UnknownFields} that one write moves to another position of its
 * value. The elements of a collection share one position, so an insertion moves none of them.
 */
final class MovedRecords {
  private record Key(Object original, Map<String, Bytes> unknownValues) {}

  /** The position of a map's keys, and of the elements of a collection inside a collection. */
  private static final Object ELEMENTS = new Object();

  private final Map<Key, UnknownFields> removedRecords = new HashMap<>();
  private final Set<Key> addedRecords = new HashSet<>();

  private MovedRecords() {}

  /** Returns the fields of the records of {@code previous} that {@code value} has elsewhere. */
  static Collection<UnknownFields> listMovedFields(Object value, Object previous) {
    MovedRecords moves = new MovedRecords();
    moves.comparePosition(value, previous);
    moves.removedRecords.keySet().retainAll(moves.addedRecords);
    return moves.removedRecords.values();
  }

  private void comparePosition(@Nullable Object value, @Nullable Object previous) {
    List<Object> elements = listElements(value);
    List<Object> previousElements = listElements(previous);
    Map<Key, Integer> counts = new HashMap<>();
    elements.forEach(element -> countRecord(counts, element, 1));
    previousElements.forEach(element -> countRecord(counts, element, -1));
    counts.values().removeIf(count -> count <= 0);
    addedRecords.addAll(counts.keySet());
    compareElements(elements, previousElements);
  }

  private void countRecord(Map<Key, Integer> counts, Object element, int increment) {
    UnknownFields fields = UnknownFields.find(element);
    if (fields != null && fields.source != null) {
      Key key = new Key(fields.getOriginal(element), fields.values);
      if (counts.merge(key, increment, Integer::sum) < 0) {
        removedRecords.put(key, fields);
      }
    }
  }

  /** Pairs the equal elements, and then the remaining ones in order. */
  private void compareElements(List<Object> elements, List<Object> previousElements) {
    Map<Object, Queue<Object>> previousByValue = new LinkedHashMap<>();
    for (Object previous : previousElements) {
      previousByValue.computeIfAbsent(previous, _ -> new ArrayDeque<>(1)).add(previous);
    }
    List<Object> changedElements = new ArrayList<>();
    for (Object element : elements) {
      Queue<Object> equalElements = previousByValue.get(element);
      if (equalElements == null || equalElements.isEmpty()) {
        changedElements.add(element);
      } else {
        compareChildren(element, equalElements.remove());
      }
    }
    Iterator<Object> remaining =
        previousByValue.values().stream().flatMap(Queue::stream).iterator();
    for (Object element : changedElements) {
      compareChildren(element, remaining.hasNext() ? remaining.next() : null);
    }
    remaining.forEachRemaining(previous -> compareChildren(null, previous));
  }

  @SuppressWarnings("ReferenceEquality") // Equal instances may have different unknown fields.
  private void compareChildren(@Nullable Object value, @Nullable Object previous) {
    if (value == previous) {
      return;
    }
    Map<@Nullable Object, @Nullable Object> previousChildren = getChildren(previous);
    getChildren(value)
        .forEach((position, child) -> comparePosition(child, previousChildren.remove(position)));
    previousChildren.values().forEach(child -> comparePosition(null, child));
  }

  private static List<Object> listElements(@Nullable Object value) {
    return switch (value) {
      case null -> List.of();
      case Optional<?> optional -> listElements(optional.orElse(null));
      case Collection<?> elements ->
          elements.stream().filter(Objects::nonNull).map(Object.class::cast).toList();
      default -> List.of(value);
    };
  }

  /** Returns the values directly inside {@code value}, by component name or map key. */
  private static Map<@Nullable Object, @Nullable Object> getChildren(@Nullable Object value) {
    Map<@Nullable Object, @Nullable Object> children = new HashMap<>();
    if (value instanceof Record) {
      RecordShape shape = RecordShape.getInstance(value.getClass());
      for (int index = 0; index < shape.components.size(); index++) {
        children.put(shape.components.get(index).getName(), shape.getField(value, index));
      }
    } else if (value instanceof Map<?, ?> map) {
      children.putAll(map);
      children.put(ELEMENTS, map.keySet());
    } else if (value instanceof Collection || value instanceof Optional) {
      children.put(ELEMENTS, value);
    }
    return children;
  }
}
