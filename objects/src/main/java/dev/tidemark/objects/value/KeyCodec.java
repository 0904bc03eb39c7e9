package dev.tidemark.objects.value;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.codec.KeyReader;
import dev.tidemark.objects.codec.KeyWriter;
import dev.tidemark.objects.schema.FieldNames;
import dev.tidemark.objects.schema.RecordShape;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes keys so that their unsigned byte order is their natural order. No encoding is a prefix of
 * another, so a record is the concatenation of its components. Thread-safe.
 *
 * @param layout the scalar types in order; a tree records it to refuse a changed key type
 * @param components the codecs of a record's components; empty for a scalar
 * @param referenceCount the number of references in every key
 */
public record KeyCodec(
    Class<?> type,
    String layout,
    BiConsumer<KeyWriter, Object> writer,
    Function<KeyReader, Object> reader,
    List<KeyCodec> components,
    List<FieldNames> componentNames,
    int referenceCount) {
  private static final Map<Class<?>, Class<?>> BOXED_TYPES =
      Map.of(
          int.class,
          Integer.class,
          long.class,
          Long.class,
          double.class,
          Double.class,
          boolean.class,
          Boolean.class);

  private static final Map<Class<?>, KeyCodec> SCALARS =
      Stream.of(
              createScalar(String.class, "string", KeyWriter::writeString, KeyReader::readString),
              createScalar(Long.class, "integer", KeyWriter::writeLong, KeyReader::readLong),
              createScalar(
                  Integer.class,
                  "integer",
                  (output, key) -> output.writeLong(key),
                  input -> ScalarCodec.narrowToInt(input.readLong())),
              createScalar(
                  Boolean.class,
                  "boolean",
                  (output, key) -> output.writeLong(key ? 1 : 0),
                  input -> input.readLong() != 0),
              createScalar(
                  Double.class,
                  "double",
                  (output, key) -> output.writeLong(flipNegative(Double.doubleToLongBits(key))),
                  input -> Double.longBitsToDouble(flipNegative(input.readLong()))),
              createScalar(
                  Instant.class,
                  "instant",
                  (output, key) -> {
                    output.writeLong(key.getEpochSecond());
                    output.writeLong(key.getNano());
                  },
                  input -> Instant.ofEpochSecond(input.readLong(), input.readLong())),
              createScalar(
                  LocalDate.class,
                  "date",
                  (output, key) -> output.writeLong(key.toEpochDay()),
                  input -> LocalDate.ofEpochDay(input.readLong())),
              createScalar(
                  LocalDateTime.class,
                  "datetime",
                  (output, key) -> {
                    output.writeLong(key.toEpochSecond(ZoneOffset.UTC));
                    output.writeLong(key.get(ChronoField.NANO_OF_SECOND));
                  },
                  input ->
                      LocalDateTime.ofEpochSecond(
                          input.readLong(), (int) input.readLong(), ZoneOffset.UTC)),
              createScalar(
                  UUID.class,
                  "uuid",
                  (output, key) -> {
                    output.writeLong(key.getMostSignificantBits());
                    output.writeLong(key.getLeastSignificantBits());
                  },
                  input -> new UUID(input.readLong(), input.readLong())),
              createScalar(
                  Bytes.class,
                  "bytes",
                  (output, key) ->
                      output.writeString(
                          new String(ByteArrays.getArray(key), StandardCharsets.ISO_8859_1)),
                  input ->
                      ByteArrays.wrapArray(
                          input.readString().getBytes(StandardCharsets.ISO_8859_1))),
              createScalar(
                  Ref.class,
                  "ref",
                  (output, key) -> output.writeReference(key.oid()),
                  input -> new Ref<>(input.readLong())))
          .collect(Collectors.toUnmodifiableMap(KeyCodec::type, codec -> codec));

  /**
   * Returns the codec of {@code type}.
   *
   * @throws SchemaException if it cannot be a key
   */
  public static KeyCodec create(Class<?> type) {
    return create(type, Set.of());
  }

  /** Encodes {@code key}, and lists the references in it. */
  public Encoded encode(Object key) {
    KeyWriter output = new KeyWriter();
    write(output, key);
    return output.toEncoded();
  }

  /** Encodes the first components of a record key. */
  public byte[] encodePrefix(Object[] values) {
    if (values.length > components.size()) {
      throw new IllegalArgumentException(
          "The prefix has %s components, but %s has %s"
              .formatted(values.length, type.getName(), components.size()));
    }
    KeyWriter output = new KeyWriter();
    for (int index = 0; index < values.length; index++) {
      components.get(index).write(output, values[index]);
    }
    return output.toEncoded().data();
  }

  public boolean isRecord() {
    return type.isRecord() && type != Ref.class;
  }

  public Object decode(byte[] key) {
    return reader.apply(new KeyReader(key));
  }

  public void write(KeyWriter output, @Nullable Object key) {
    if (key == null || !type.isInstance(key)) {
      throw new IllegalArgumentException(
          "Expected a key or key component of type "
              + type.getName()
              + ", found "
              + (key == null ? null : key.getClass().getName()));
    }
    writer.accept(output, key);
  }

  private static KeyCodec create(Class<?> type, Set<Class<?>> enclosingTypes) {
    KeyCodec scalar = SCALARS.get(BOXED_TYPES.getOrDefault(type, type));
    if (scalar != null) {
      return scalar;
    }
    if (type.isEnum()) {
      Function<String, Object> parser = Objects.requireNonNull(ScalarCodec.find(type)).textParser();
      return new KeyCodec(
          type,
          "string",
          (output, key) -> output.writeString(((Enum<?>) key).name()),
          input -> parser.apply(input.readString()),
          List.of(),
          List.of(),
          0);
    }
    Set<Class<?>> visitedTypes = new HashSet<>(enclosingTypes);
    if (!type.isRecord() || !visitedTypes.add(type)) {
      throw new SchemaException(
          type.getName()
              + " cannot be a key. Use String, int, long, double, boolean, Instant, LocalDate, LocalDateTime, UUID, Bytes, Ref, an enum, or a non-recursive record of those");
    }
    RecordShape shape = RecordShape.getInstance(type);
    List<KeyCodec> components =
        shape.components.stream()
            .map(component -> create(component.getType(), visitedTypes))
            .toList();
    return new KeyCodec(
        type,
        components.stream().map(KeyCodec::layout).collect(Collectors.joining(",")),
        (output, key) -> {
          @Nullable Object[] values = shape.getComponents(key);
          for (int index = 0; index < values.length; index++) {
            components.get(index).write(output, values[index]);
          }
          shape.checkReconstructible(key, values);
        },
        input -> {
          @Nullable Object[] values = new Object[components.size()];
          for (int index = 0; index < values.length; index++) {
            values[index] = components.get(index).reader.apply(input);
          }
          return createKey(shape, values);
        },
        components,
        shape.components.stream().map(FieldNames::fromComponent).toList(),
        components.stream().mapToInt(KeyCodec::referenceCount).sum());
  }

  /** A key that its constructor changed would be out of order, and no lookup would find it. */
  private static Object createKey(RecordShape shape, @Nullable Object[] values) {
    Object key = shape.createInstance(values);
    for (int index = 0; index < values.length; index++) {
      if (!Objects.equals(shape.getField(key, index), values[index])) {
        throw new SchemaException(
            "The constructor of %s changes the stored key %s to %s. Build a new collection to change the key type"
                .formatted(key.getClass().getName(), Arrays.toString(values), key));
      }
    }
    return key;
  }

  private static <T> KeyCodec createScalar(
      Class<T> type,
      String layout,
      BiConsumer<KeyWriter, T> writer,
      Function<KeyReader, Object> reader) {
    return new KeyCodec(
        type,
        layout,
        (output, key) -> writer.accept(output, type.cast(key)),
        reader,
        List.of(),
        List.of(),
        type == Ref.class ? 1 : 0);
  }

  /** Maps IEEE 754 bits to a long with the order of {@link Double#compare}, and back. */
  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
