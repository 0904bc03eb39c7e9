package dev.tidemark.objects;

import java.lang.reflect.Type;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Generates values of a record type, which depend only on its declaration. */
final class ProbeValues {
  /** Texts that common normalizations change. */
  private static final List<String> TEXTS =
      List.of(
          "Ab.Cd+1@Example.org",
          "ab-cd",
          " \u00c9\u00df  e\u0301_x/007 ",
          "",
          "The Long, long text. ".repeat(8));

  private static final List<Integer> NUMBERS = List.of(1, 107, -7, 0, 42);

  /** Collections below it are empty, so that a recursive type has small values. */
  private static final int MAX_DEPTH = 3;

  private final int variant;
  private int textCount;

  private ProbeValues(int variant) {
    this.variant = variant;
  }

  /**
   * Returns values of {@code type} or of each of its subtypes, if their constructors accept them.
   */
  static List<Object> listValues(Class<?> type) {
    List<Object> values = new ArrayList<>();
    if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses())
          .map(ProbeValues::listValues)
          .forEach(values::addAll);
    }
    for (int variant = 0; type.isRecord() && variant < TEXTS.size(); variant++) {
      Object value = new ProbeValues(variant).createRecord(type, 0);
      if (value != null) {
        values.add(value);
      }
    }
    return values;
  }

  private @Nullable Object createRecord(Type type, int depth) {
    RecordShape shape = RecordShape.getInstance(Codecs.getRawType(type));
    List<Type> arguments = ResolvedType.listArguments(type);
    try {
      return shape.createInstance(
          shape.components.stream()
              .map(item -> createValue(ResolvedType.resolveComponent(item, arguments), depth + 1))
              .toArray());
    } catch (SchemaException _) {
      return null;
    }
  }

  /** Returns null for a type that it has no value of. */
  private @Nullable Object createValue(Type type, int depth) {
    Class<?> rawType = Codecs.getRawType(type);
    int number = NUMBERS.get(variant);
    if (rawType == Ref.class) {
      return new Ref<>(variant + 1);
    } else if (rawType.isRecord()) {
      return depth > MAX_DEPTH ? null : createRecord(type, depth);
    } else if (rawType.isEnum()) {
      Object[] constants = rawType.getEnumConstants();
      return constants.length == 0 ? null : constants[variant % constants.length];
    } else if (rawType.isInterface() && rawType.isSealed()) {
      Class<?>[] subtypes = rawType.getPermittedSubclasses();
      return createValue(subtypes[variant % subtypes.length], depth);
    } else if (List.of(Optional.class, List.class, Set.class, Map.class).contains(rawType)) {
      return createContainer(rawType, ResolvedType.listArguments(type), depth);
    } else if (rawType == String.class) {
      return createText();
    } else if (rawType == Instant.class) {
      return Instant.parse("2020-01-31T23:30:15.5Z").plusSeconds(number);
    } else if (rawType == LocalDate.class) {
      return LocalDate.of(2020, 1, 31).plusDays(number);
    }
    ScalarCodec scalar = ScalarCodec.find(rawType);
    try {
      return scalar == null ? null : scalar.textParser().apply(Integer.toString(number));
    } catch (RuntimeException _) {
      return scalar == null ? null : scalar.emptyValue();
    }
  }

  /** A suffix distinguishes the components of one value. */
  private String createText() {
    String text = TEXTS.get(variant);
    return text.isEmpty() ? text : text + Character.toString('a' + textCount++ % 26);
  }

  private Object createContainer(Class<?> rawType, List<Type> arguments, int depth) {
    Optional<Object> element =
        Optional.ofNullable(depth > MAX_DEPTH ? null : createValue(arguments.getFirst(), depth));
    if (rawType == Map.class) {
      Object value = element.isEmpty() ? null : createValue(arguments.getLast(), depth);
      return value == null ? Map.of() : Map.of(element.get(), value);
    }
    List<Object> elements = element.stream().toList();
    return rawType == Optional.class
        ? element
        : rawType == Set.class ? Set.copyOf(elements) : elements;
  }
}
