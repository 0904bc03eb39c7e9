package dev.tidemark.objects.expression;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.codec.InstantText;
import dev.tidemark.objects.codec.KeyReader;
import dev.tidemark.objects.codec.KeyWriter;
import dev.tidemark.objects.value.ByteArrays;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.tree.EntryField;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the values of a {@link KeyEvaluator} the bytes that {@link KeyCodec} gives the
 * application's keys, from the {@linkplain KeyCodec#layout layout} alone. Thread-safe.
 */
public final class KeyLayout {
  /** {@code conversion} turns a stored value into an instance of the codec's type. */
  private record Scalar(KeyCodec codec, Function<Object, Object> conversion) {
    Scalar(Class<?> type, Function<Object, Object> conversion) {
      this(KeyCodec.create(type), conversion);
    }
  }

  private static final Map<String, Scalar> SCALARS =
      Stream.of(
              new Scalar(String.class, String.class::cast),
              new Scalar(Long.class, Long.class::cast),
              new Scalar(Bytes.class, Bytes.class::cast),
              new Scalar(Boolean.class, value -> (Long) value != 0),
              new Scalar(Double.class, value -> ((Number) value).doubleValue()),
              new Scalar(Ref.class, value -> new Ref<>((Long) value)),
              new Scalar(Instant.class, value -> parseInstant((String) value)),
              new Scalar(LocalDate.class, value -> LocalDate.parse((String) value)),
              new Scalar(LocalDateTime.class, value -> LocalDateTime.parse((String) value)),
              new Scalar(UUID.class, value -> UUID.fromString((String) value)))
          .collect(Collectors.toUnmodifiableMap(scalar -> scalar.codec().layout(), each -> each));

  private static final Map<String, KeyLayout> INSTANCES = new ConcurrentHashMap<>();

  /** The types of an {@link EntryField} that holds a whole value. */
  public final String elementTypes;

  private final List<Scalar> scalars;

  private KeyLayout(String layout) {
    scalars =
        Stream.of(layout.split(",", -1))
            .filter(name -> !name.isEmpty())
            .map(name -> Objects.requireNonNull(SCALARS.get(name), name))
            .toList();
    elementTypes =
        listScalarLayouts().stream().map(KeyLayout::getElementTypes).collect(Collectors.joining());
  }

  static KeyLayout getInstance(String layout) {
    return INSTANCES.computeIfAbsent(layout, KeyLayout::new);
  }

  /** Returns the types of an {@link EntryField} that holds a scalar with {@code scalarLayout}. */
  public static String getElementTypes(String scalarLayout) {
    return switch (scalarLayout) {
      case "string", "bytes" -> EntryField.STRING;
      case "instant", "datetime", "uuid" -> EntryField.INTEGER.repeat(2);
      default -> EntryField.INTEGER;
    };
  }

  public List<String> listScalarLayouts() {
    return scalars.stream().map(scalar -> scalar.codec().layout()).toList();
  }

  /** Writes a scalar, or a list of the components of a record. */
  public void writeValue(KeyWriter output, @Nullable Object value) {
    Iterator<Scalar> remainingScalars = scalars.iterator();
    writeComponents(output, value, remainingScalars);
    if (remainingScalars.hasNext()) {
      throw new ClassCastException("a list is stored in place of a scalar");
    }
  }

  /**
   * Encodes the first scalars of a value from an operator's texts.
   *
   * @throws IllegalArgumentException if they do not fit the layout
   */
  public byte[] encodeTexts(List<String> texts) {
    if (texts.size() > scalars.size()) {
      throw new IllegalArgumentException(
          "The key has the components %s, but %s were given"
              .formatted(listScalarLayouts(), texts.size()));
    }
    KeyWriter output = new KeyWriter();
    for (int index = 0; index < texts.size(); index++) {
      Scalar scalar = scalars.get(index);
      String layout = scalar.codec().layout();
      try {
        scalar
            .codec()
            .write(output, scalar.conversion().apply(parseText(layout, texts.get(index))));
      } catch (IllegalArgumentException | DateTimeException e) {
        throw new IllegalArgumentException(
            "'%s' is not a key of the type %s".formatted(texts.get(index), layout), e);
      }
    }
    return output.toEncoded().data();
  }

  /** Returns the value that a {@link KeyEvaluator} would have for {@code text}. */
  private static Object parseText(String layout, String text) {
    return switch (layout) {
      case "string" -> text;
      case "integer", "ref" -> Long.parseLong(text.strip());
      case "double" -> Double.parseDouble(text);
      case "bytes" -> ByteArrays.wrapArray(HexFormat.of().parseHex(text.strip()));
      case "boolean" ->
          switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "true" -> 1L;
            case "false" -> 0L;
            default -> throw new IllegalArgumentException("Expected true or false");
          };
      default -> text.strip();
    };
  }

  /** Reads one value, and returns its scalars. */
  public List<Object> readValue(KeyReader input) {
    List<Object> values = new ArrayList<>(scalars.size());
    scalars.forEach(scalar -> values.add(scalar.codec().reader().apply(input)));
    return values;
  }

  /** Returns the value at the start of {@code entryKey}, for a message. */
  public String formatValue(byte[] entryKey) {
    List<Object> values = readValue(new KeyReader(entryKey));
    return String.valueOf(values.size() == 1 ? values.getFirst() : values);
  }

  private static void writeComponents(
      KeyWriter output, @Nullable Object value, Iterator<Scalar> remainingScalars) {
    switch (value) {
      case null -> throw new IllegalArgumentException("a sort value or a component is null");
      case List<?> components ->
          components.forEach(component -> writeComponents(output, component, remainingScalars));
      default -> {
        if (!remainingScalars.hasNext()) {
          throw new ClassCastException("a list is stored in place of a scalar");
        }
        Scalar scalar = remainingScalars.next();
        scalar.codec().write(output, scalar.conversion().apply(value));
      }
    }
  }

  private static Instant parseInstant(String text) {
    Instant instant = text.isEmpty() ? null : InstantText.parseCanonical(text);
    return instant != null ? instant : Instant.parse(text);
  }
}
