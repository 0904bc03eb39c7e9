package dev.tidemark.objects.evolution;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.Ref;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Generates values of a type: boundary values, nulls, and texts that other types can parse. */
final class ValueGenerator {
  private static final Map<String, List<?>> SCALAR_VALUES =
      Map.ofEntries(
          Map.entry("Boolean", List.of(false, true)),
          Map.entry("Integer", List.of(0, 1, -25, Integer.MIN_VALUE, Integer.MAX_VALUE)),
          Map.entry(
              "Long", List.of(0L, 7L, 1L << 31, (1L << 53) + 1, Long.MIN_VALUE, Long.MAX_VALUE)),
          Map.entry(
              "Double",
              List.of(0.0, -0.0, 2.0, 0.1, Double.MIN_VALUE, Double.NaN, Double.NEGATIVE_INFINITY)),
          Map.entry(
              "String",
              List.of(
                  "",
                  "RED",
                  "7",
                  "007",
                  "1e3",
                  "1-1-1-1-1",
                  "PT60S",
                  "2020-02-29",
                  "2020-01-01T01:00:00+01:00",
                  "\0é😀",
                  "\ud83d")),
          Map.entry("Bytes", List.of(Bytes.copyOf(new byte[0]), Bytes.copyOf(new byte[] {0, -1}))),
          Map.entry("Instant", List.of(Instant.MIN, Instant.MAX, Instant.ofEpochSecond(-1, 100))),
          Map.entry("LocalDate", List.of(LocalDate.MIN, LocalDate.MAX, LocalDate.EPOCH)),
          Map.entry(
              "Duration",
              List.of(
                  Duration.ZERO,
                  Duration.ofNanos(-1),
                  Duration.ofMillis(-60_500),
                  Duration.ofSeconds(Long.MIN_VALUE),
                  Duration.ofSeconds(Long.MIN_VALUE, 1),
                  Duration.ofSeconds(Long.MAX_VALUE, 999_999_999))),
          Map.entry("UUID", List.of(new UUID(0, 0), new UUID(-1, Long.MIN_VALUE))),
          Map.entry(
              "BigDecimal",
              List.of(
                  BigDecimal.TEN,
                  new BigDecimal("1.10"),
                  new BigDecimal("0E+3"),
                  BigDecimal.valueOf(12, Integer.MIN_VALUE),
                  BigDecimal.valueOf(-12, Integer.MAX_VALUE))),
          Map.entry("BigInteger", List.of(BigInteger.ZERO, BigInteger.TEN.pow(30).negate())));

  private final Random random;
  private final List<Ref<Object>> references;

  /** Creates a generator whose references are among {@code references}. */
  ValueGenerator(Random random, List<Ref<Object>> references) {
    this.random = random;
    this.references = references;
  }

  /** Returns a non-null value. */
  Object createValue(Type type) {
    if (type instanceof ParameterizedType parameterized) {
      return createGenericValue(parameterized);
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isEnum()) {
      return pickElement(List.of(rawType.getEnumConstants()));
    }
    if (rawType.isInterface()) {
      return createValue(pickElement(List.of(rawType.getPermittedSubclasses())));
    }
    if (rawType.isRecord()) {
      return Records.createInstance(
          rawType,
          Arrays.stream(rawType.getRecordComponents())
              .map(component -> createNullableValue(component.getGenericType()))
              .toArray());
    }
    Class<?> boxedType = MethodType.methodType(rawType).wrap().returnType();
    return pickElement(SCALAR_VALUES.get(boxedType.getSimpleName()));
  }

  /** Returns an equal value whose records down to {@code depth} levels are new instances. */
  static Object copyValue(Object value, int depth) {
    return switch (value) {
      case null -> null;
      case Optional<?> optional -> optional.map(content -> copyValue(content, depth));
      case Collection<?> elements -> {
        List<Object> copies = elements.stream().map(item -> copyValue(item, depth)).toList();
        yield elements instanceof Set ? new LinkedHashSet<>(copies) : copies;
      }
      case Map<?, ?> entries -> {
        Map<Object, Object> copies = new LinkedHashMap<>();
        entries.forEach((key, item) -> copies.put(copyValue(key, depth), copyValue(item, depth)));
        yield copies;
      }
      case Object _ when depth > 0 && Records.isRecord(value) ->
          Records.createInstance(
              value.getClass(),
              Records.getComponents(value).values().stream()
                  .map(component -> copyValue(component, depth - 1))
                  .toArray());
      default -> value;
    };
  }

  private Object createNullableValue(Type type) {
    boolean isPrimitive = type instanceof Class<?> rawType && rawType.isPrimitive();
    // A null container makes the whole write fail, so it is rare.
    int nullPeriod = type instanceof ParameterizedType ? 30 : 6;
    return !isPrimitive && random.nextInt(nullPeriod) == 0 ? null : createValue(type);
  }

  private Object createGenericValue(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    if (type.getRawType() == Ref.class) {
      return pickElement(references);
    }
    if (type.getRawType() == Optional.class) {
      return random.nextInt(3) == 0 ? Optional.empty() : Optional.of(createValue(arguments[0]));
    }
    List<Object> elements = new ArrayList<>();
    Stream.generate(() -> createNullableValue(arguments[0]))
        .limit(random.nextInt(4))
        .forEach(elements::add);
    if (type.getRawType() != Map.class) {
      return type.getRawType() == Set.class ? new LinkedHashSet<>(elements) : elements;
    }
    Map<Object, Object> entries = new LinkedHashMap<>();
    elements.forEach(key -> entries.put(key, createNullableValue(arguments[1])));
    return entries;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
