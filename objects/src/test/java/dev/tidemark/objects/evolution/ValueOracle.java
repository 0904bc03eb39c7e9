package dev.tidemark.objects.evolution;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.StoredType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Compares the values of two code versions, without the product's codecs. */
final class ValueOracle {
  private static final Set<Object> DEFAULT_VALUES =
      Set.of(false, 0, 0L, 0.0, Optional.empty(), List.of(), Set.of(), Map.of());

  private ValueOracle() {}

  /** Returns whether {@code actual} represents {@code written}, with defaults for other fields. */
  static boolean isExactRead(Object written, Object actual) {
    return matchValues(written, actual, ValueOracle::hasOnlyDefaults);
  }

  /**
   * Like {@link #isExactRead}, for a {@code replacement} of {@code original}. A record of {@code
   * actual} may also have the fields of a record of {@code original}, if that equals the written
   * record in the fields that its code version has.
   */
  static boolean isExactReplacement(Object replacement, Object actual, Object original) {
    List<Object> candidates = new ArrayList<>();
    collectRecords(original, candidates);
    return matchValues(
        replacement,
        actual,
        (writtenRecord, actualRecord) ->
            hasOnlyDefaults(writtenRecord, actualRecord)
                || candidates.stream()
                    .anyMatch(
                        candidate ->
                            matchValues(writtenRecord, candidate, (_, _) -> true)
                                && getOtherFields(writtenRecord, candidate)
                                    .equals(getOtherFields(writtenRecord, actualRecord))));
  }

  private static boolean matchValues(
      Object writtenValue, Object actualValue, BiPredicate<Object, Object> otherFieldsTest) {
    Object written = normalizeValue(writtenValue);
    Object actual = normalizeValue(actualValue);
    if (written instanceof List<?> expected && actual instanceof List<?> elements) {
      if (isUnordered(writtenValue) && isUnordered(actualValue)) {
        return expected.size() == elements.size()
            && expected.stream()
                .allMatch(
                    item ->
                        elements.stream()
                            .anyMatch(other -> matchValues(item, other, otherFieldsTest)))
            && elements.stream()
                .allMatch(
                    other ->
                        expected.stream()
                            .anyMatch(item -> matchValues(item, other, otherFieldsTest)));
      }
      return expected.size() == elements.size()
          && IntStream.range(0, expected.size())
              .allMatch(
                  index -> matchValues(expected.get(index), elements.get(index), otherFieldsTest));
    }
    if (!Records.isRecord(written) || !Records.isRecord(actual)) {
      return Objects.equals(written, actual);
    }
    Map<String, Object> expected = Records.getComponents(written);
    return isSameType(written.getClass(), actual.getClass())
        && Records.getComponents(actual).entrySet().stream()
            .filter(field -> expected.containsKey(field.getKey()))
            .allMatch(
                field ->
                    matchValues(expected.get(field.getKey()), field.getValue(), otherFieldsTest))
        && otherFieldsTest.test(written, actual);
  }

  /** Removes the differences between types that lose no information. */
  private static Object normalizeValue(Object value) {
    return switch (value) {
      case null -> null;
      case Optional<?> optional -> normalizeValue(optional.orElse(null));
      case Collection<?> elements -> new ArrayList<>(elements);
      case Map<?, ?> entries ->
          entries.entrySet().stream()
              .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
              .toList();
      case Integer _, Long _ -> BigDecimal.valueOf(((Number) value).longValue());
      case Double number ->
          Double.isFinite(number) && !number.equals(-0.0) ? new BigDecimal(number) : number;
      case Boolean _, Bytes _, Record _ -> value;
      default -> value.toString();
    };
  }

  private static boolean isUnordered(Object value) {
    return value instanceof Optional<?> optional
        ? isUnordered(optional.orElse(null))
        : value instanceof Set || value instanceof Map;
  }

  private static boolean isSameType(Class<?> first, Class<?> second) {
    StoredType firstName = first.getAnnotation(StoredType.class);
    StoredType secondName = second.getAnnotation(StoredType.class);
    if (firstName == null && secondName == null) {
      return first == second;
    }
    return (firstName == null ? first.getSimpleName() : firstName.name())
        .equals(secondName == null ? second.getSimpleName() : secondName.name());
  }

  private static boolean hasOnlyDefaults(Object written, Object actual) {
    return getOtherFields(written, actual).values().stream()
        .allMatch(value -> value == null || DEFAULT_VALUES.contains(value));
  }

  /** Returns the components of {@code actual} that the type of {@code written} lacks. */
  private static Map<String, Object> getOtherFields(Object written, Object actual) {
    Map<String, Object> fields = Records.getComponents(actual);
    fields.keySet().removeAll(Records.getComponents(written).keySet());
    return fields;
  }

  private static void collectRecords(Object value, List<Object> records) {
    Object normalized = normalizeValue(value);
    if (normalized instanceof List<?> elements) {
      elements.forEach(element -> collectRecords(element, records));
    } else if (normalized instanceof Record && !(normalized instanceof Ref)) {
      records.add(normalized);
      Records.getComponents(normalized).values().forEach(item -> collectRecords(item, records));
    }
  }
}
