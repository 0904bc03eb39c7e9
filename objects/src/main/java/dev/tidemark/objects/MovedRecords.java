package dev.tidemark.objects;

import dev.tidemark.objects.RecordOrigins.RecordKey;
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
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records with {@link UnknownFields} that one write moves to another position of its
 * value. The elements of a collection share one position, so an insertion moves none of them.
 */
final class MovedRecords {
  /** The position of a map's keys, and of the elements of a collection inside a collection. */
  private static final Object ELEMENTS = new Object();

  /** Replaces a paired element until its removal from the list. */
  private static final Object PAIRED = new Object();

  private final Map<RecordKey, UnknownFields> removedRecords = new HashMap<>();
  private final Set<RecordKey> addedRecords = new HashSet<>();
  private final RecordOrigins origins;

  private MovedRecords(RecordOrigins origins) {
    this.origins = origins;
  }

  /** Returns the fields of the records of {@code previous} that {@code value} has elsewhere. */
  static Collection<UnknownFields> listMovedFields(
      Object value, Object previous, RecordOrigins origins) {
    MovedRecords moves = new MovedRecords(origins);
    moves.comparePosition(value, previous);
    moves.removedRecords.keySet().retainAll(moves.addedRecords);
    return moves.removedRecords.values();
  }

  private void comparePosition(@Nullable Object value, @Nullable Object previous) {
    List<Object> elements = listElements(value);
    List<Object> previousElements = listElements(previous);
    Map<RecordKey, Integer> counts = new HashMap<>();
    elements.forEach(element -> countRecord(counts, element, 1));
    previousElements.forEach(element -> countRecord(counts, element, -1));
    counts.values().removeIf(count -> count <= 0);
    addedRecords.addAll(counts.keySet());
    compareElements(elements, previousElements, !isSet(value));
  }

  private void countRecord(Map<RecordKey, Integer> counts, Object element, int increment) {
    UnknownFields fields = UnknownFields.find(element);
    if (fields != null && fields.source != null) {
      RecordKey key = origins.resolveKey(fields.getOriginal(element), fields);
      if (counts.merge(key, increment, Integer::sum) < 0) {
        removedRecords.put(key, fields);
      }
    }
  }

  /**
   * Pairs each element with its previous version. The records inside an unpaired element count as
   * added or removed.
   */
  private void compareElements(
      List<Object> elements, List<Object> previousElements, boolean isOrdered) {
    List<Object> unpaired = new ArrayList<>(elements);
    List<Object> unpairedPrevious = new ArrayList<>(previousElements);
    pairElements(unpaired, unpairedPrevious, isOrdered, element -> element);
    pairCopies(unpaired, unpairedPrevious, isOrdered);
    pairElements(unpaired, unpairedPrevious, isOrdered, MovedRecords::listScalars);
    // After an insertion or a removal, the order does not identify an element.
    if (unpaired.size() == unpairedPrevious.size()) {
      if (!isOrdered) {
        findKeyComponent(unpaired, unpairedPrevious)
            .ifPresent(
                index ->
                    pairElements(
                        unpaired,
                        unpairedPrevious,
                        false,
                        element -> listScalars(element).get(index)));
      }
      pairElements(unpaired, unpairedPrevious, isOrdered, _ -> ELEMENTS);
    }
    unpaired.forEach(element -> compareChildren(element, null));
    unpairedPrevious.forEach(previous -> compareChildren(null, previous));
  }

  /** Pairs each copy with its original, unless there are more copies than equal originals. */
  private void pairCopies(List<Object> elements, List<Object> previousElements, boolean isOrdered) {
    if (elements.isEmpty() || previousElements.isEmpty()) {
      return;
    }
    Map<Object, Integer> surplusByOriginal = new HashMap<>();
    elements.forEach(element -> surplusByOriginal.merge(getOriginal(element), 1, Integer::sum));
    previousElements.forEach(
        element -> surplusByOriginal.merge(getOriginal(element), -1, Integer::sum));
    pairElements(
        elements,
        previousElements,
        isOrdered,
        element -> {
          Object original = getOriginal(element);
          return surplusByOriginal.getOrDefault(original, 0) > 0 ? new Object() : original;
        });
  }

  /**
   * Returns the index of a component that has the same distinct values in both lists, which have
   * equal sizes. It is empty if two such components pair the elements differently.
   */
  private static OptionalInt findKeyComponent(
      List<Object> elements, List<Object> previousElements) {
    List<List<Object>> rows = elements.stream().map(MovedRecords::listScalars).toList();
    List<List<Object>> previousRows =
        previousElements.stream().map(MovedRecords::listScalars).toList();
    int componentCount =
        Stream.concat(rows.stream(), previousRows.stream()).mapToInt(List::size).min().orElse(0);
    Map<List<Integer>, Integer> componentByPairing = new HashMap<>();
    for (int component = 0; component < componentCount; component++) {
      Map<Object, Integer> previousIndexByValue = new HashMap<>();
      for (int index = 0; index < previousRows.size(); index++) {
        previousIndexByValue.put(previousRows.get(index).get(component), index);
      }
      List<Integer> pairing = new ArrayList<>();
      for (List<Object> row : rows) {
        Optional.ofNullable(previousIndexByValue.remove(row.get(component)))
            .ifPresent(pairing::add);
      }
      if (pairing.size() == rows.size()) {
        componentByPairing.put(pairing, component);
      }
    }
    return componentByPairing.size() == 1
        ? OptionalInt.of(componentByPairing.values().iterator().next())
        : OptionalInt.empty();
  }

  /**
   * Compares the elements that have equal keys, and removes them from both lists. Several elements
   * with one key are paired in order if {@code isOrdered}, and otherwise stay unpaired.
   */
  private void pairElements(
      List<Object> elements,
      List<Object> previousElements,
      boolean isOrdered,
      UnaryOperator<Object> keyFunction) {
    if (elements.isEmpty() || previousElements.isEmpty()) {
      return;
    }
    Map<Object, Queue<Integer>> previousIndexesByKey = new HashMap<>();
    for (int index = 0; index < previousElements.size(); index++) {
      previousIndexesByKey
          .computeIfAbsent(keyFunction.apply(previousElements.get(index)), _ -> new ArrayDeque<>(1))
          .add(index);
    }
    List<Object> keys = elements.stream().map(keyFunction).toList();
    if (!isOrdered) {
      previousIndexesByKey.values().removeIf(indexes -> indexes.size() > 1);
      Set<Object> distinctKeys = new HashSet<>();
      for (Object key : keys) {
        if (!distinctKeys.add(key)) {
          previousIndexesByKey.remove(key);
        }
      }
    }
    for (int index = 0; index < elements.size(); index++) {
      Queue<Integer> matches = previousIndexesByKey.get(keys.get(index));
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

  private static boolean isSet(@Nullable Object value) {
    return value instanceof Optional<?> optional
        ? isSet(optional.orElse(null))
        : value instanceof Set;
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
