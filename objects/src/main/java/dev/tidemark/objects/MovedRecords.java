package dev.tidemark.objects;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records with {@link UnknownFields} that one write moves to another position of its
 * value. The elements of a collection share one position, so an insertion moves none of them.
 */
final class MovedRecords {
  private record Key(Object original, Map<String, Bytes> unknownValues) {}

  /** The position of a map's keys, and of the elements of a collection inside a collection. */
  private static final Object ELEMENTS = new Object();

  /** Replaces a paired element until its removal from the list. */
  private static final Object PAIRED = new Object();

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

  /**
   * Pairs each element with its previous version. The records inside an unpaired element count as
   * added or removed.
   */
  private void compareElements(List<Object> elements, List<Object> previousElements) {
    List<Object> unpaired = new ArrayList<>(elements);
    List<Object> unpairedPrevious = new ArrayList<>(previousElements);
    pairElements(unpaired, unpairedPrevious, element -> element);
    pairElements(unpaired, unpairedPrevious, MovedRecords::getOriginal);
    pairElements(unpaired, unpairedPrevious, MovedRecords::listScalars);
    // After an insertion or a removal, the order does not identify an element.
    if (unpaired.size() == unpairedPrevious.size()) {
      pairElements(unpaired, unpairedPrevious, _ -> ELEMENTS);
    }
    unpaired.forEach(element -> compareChildren(element, null));
    unpairedPrevious.forEach(previous -> compareChildren(null, previous));
  }

  /** Compares the elements that have equal keys, in order, and removes them from both lists. */
  private void pairElements(
      List<Object> elements, List<Object> previousElements, UnaryOperator<Object> keyFunction) {
    if (elements.isEmpty() || previousElements.isEmpty()) {
      return;
    }
    Map<Object, Queue<Integer>> previousIndexesByKey = new HashMap<>();
    for (int index = 0; index < previousElements.size(); index++) {
      previousIndexesByKey
          .computeIfAbsent(keyFunction.apply(previousElements.get(index)), _ -> new ArrayDeque<>(1))
          .add(index);
    }
    for (int index = 0; index < elements.size(); index++) {
      Queue<Integer> matches = previousIndexesByKey.get(keyFunction.apply(elements.get(index)));
      if (matches != null && !matches.isEmpty()) {
        compareChildren(
            elements.set(index, PAIRED), previousElements.set(matches.remove(), PAIRED));
      }
    }
    elements.removeIf(PAIRED::equals);
    previousElements.removeIf(PAIRED::equals);
  }

  private static Object getOriginal(Object element) {
    UnknownFields fields = UnknownFields.find(element);
    return fields == null ? element : fields.getOriginal(element);
  }

  /** Returns the values inside {@code value} that are outside its collections and maps. */
  private static List<Object> listScalars(@Nullable Object value) {
    return switch (value) {
      case null -> List.of();
      case Collection<?> _, Map<?, ?> _ -> List.of();
      case Optional<?> optional -> listScalars(optional.orElse(null));
      case Record record ->
          Arrays.stream(RecordShape.getInstance(record.getClass()).getComponents(record))
              .<Object>map(MovedRecords::listScalars)
              .toList();
      default -> List.of(value);
    };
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
