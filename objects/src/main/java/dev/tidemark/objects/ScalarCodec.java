package dev.tidemark.objects;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORGenerator;

/**
 * The codec of a type without parts.
 *
 * @param textParser reads {@link StoredField#defaultValue}
 */
record ScalarCodec(
    BiConsumer<CBORGenerator, Object> writer,
    Function<Decoder, Object> reader,
    Function<String, Object> textParser,
    @Nullable Object emptyValue)
    implements ValueCodec {
  private static final Map<Class<?>, ScalarCodec> CODECS = createCodecs();

  static @Nullable ScalarCodec find(Class<?> type) {
    return type.isEnum() ? createEnumCodec(type) : CODECS.get(type);
  }

  @Override
  public void write(Encoder encoder, Object value, @Nullable Object previous) {
    writer.accept(encoder.generator, value);
  }

  @Override
  public Object read(Decoder decoder) {
    return reader.apply(decoder);
  }

  @Override
  public @Nullable Object getEmptyValue() {
    return emptyValue;
  }

  private static Map<Class<?>, ScalarCodec> createCodecs() {
    Map<Class<?>, ScalarCodec> codecs = new HashMap<>();
    codecs.put(
        boolean.class,
        new ScalarCodec(
            (generator, value) -> generator.writeBoolean((Boolean) value),
            decoder -> decoder.parser.getBooleanValue(),
            ScalarCodec::parseBoolean,
            false));
    codecs.put(
        int.class,
        new ScalarCodec(
            (generator, value) -> generator.writeNumber((int) (Integer) value),
            decoder -> decoder.expectToken(JsonToken.VALUE_NUMBER_INT).getIntValue(),
            Integer::valueOf,
            0));
    codecs.put(
        long.class,
        new ScalarCodec(
            (generator, value) -> generator.writeNumber((long) (Long) value),
            decoder -> decoder.expectToken(JsonToken.VALUE_NUMBER_INT).getLongValue(),
            Long::valueOf,
            0L));
    codecs.put(
        double.class,
        new ScalarCodec(
            (generator, value) -> generator.writeNumber((double) (Double) value),
            decoder -> decoder.parser.getDoubleValue(),
            Double::valueOf,
            0.0));
    Map.of(
            Boolean.class,
            boolean.class,
            Integer.class,
            int.class,
            Long.class,
            long.class,
            Double.class,
            double.class)
        .forEach(
            (boxed, primitive) -> {
              ScalarCodec codec = Objects.requireNonNull(codecs.get(primitive));
              codecs.put(
                  boxed, new ScalarCodec(codec.writer, codec.reader, codec.textParser, null));
            });
    codecs.put(
        Bytes.class,
        new ScalarCodec(
            (generator, value) -> generator.writeBinary(((Bytes) value).array),
            decoder -> new Bytes(decoder.readBytes()),
            text -> new Bytes(java.util.HexFormat.of().parseHex(text)),
            null));
    codecs.put(String.class, createTextCodec(Object::toString, text -> text));
    codecs.put(Instant.class, createTextCodec(Object::toString, Instant::parse));
    codecs.put(LocalDate.class, createTextCodec(Object::toString, LocalDate::parse));
    codecs.put(Duration.class, createTextCodec(Object::toString, Duration::parse));
    codecs.put(UUID.class, createTextCodec(Object::toString, UUID::fromString));
    codecs.put(BigDecimal.class, createTextCodec(Object::toString, BigDecimal::new));
    codecs.put(BigInteger.class, createTextCodec(Object::toString, BigInteger::new));
    return Map.copyOf(codecs);
  }

  private static ScalarCodec createEnumCodec(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    return createTextCodec(
        value -> ((Enum<?>) value).name(),
        name -> {
          Object constant = constants.get(name);
          if (constant == null) {
            throw new SchemaException(type.getName() + " has no constant " + name);
          }
          return constant;
        });
  }

  private static ScalarCodec createTextCodec(
      Function<Object, String> formatter, Function<String, Object> parser) {
    return new ScalarCodec(
        (generator, value) -> generator.writeString(formatter.apply(value)),
        decoder -> parser.apply(decoder.readString()),
        parser,
        null);
  }

  private static Boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false, found " + text);
    };
  }
}
