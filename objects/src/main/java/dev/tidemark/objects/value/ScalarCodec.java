package dev.tidemark.objects.value;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.ZonedTimestamp;
import dev.tidemark.objects.codec.Cbor;
import dev.tidemark.objects.codec.InstantText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRulesException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORGenerator;

/**
 * The codec of a type without parts.
 *
 * @param textParser reads {@code StoredField.defaultValue}
 */
public record ScalarCodec(
    Cbor.Kind kind,
    BiConsumer<CBORGenerator, Object> writer,
    Function<Decoder, Object> reader,
    Function<String, Object> textParser,
    @Nullable Object emptyValue)
    implements ValueCodec {
  /** A date or a decimal number consists of several objects. */
  private static final int PARSED_VALUE_OVERHEAD_BYTES = 128;

  /** A URI keeps its text, a string for each of its parts, and further ones on demand. */
  private static final int URI_OVERHEAD_BYTES = 384;

  private static final int URI_TEXT_COPY_COUNT = 3;

  private static final Map<Class<?>, ScalarCodec> CODECS = createCodecs();

  public static @Nullable ScalarCodec find(Class<?> type) {
    return type.isEnum() ? createEnumCodec(type) : CODECS.get(type);
  }

  @Override
  public void write(Encoder encoder, Object value) {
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

  @Override
  public @Nullable Object readNull(Decoder decoder) {
    if (emptyValue != null) {
      throw new SchemaException(
          "the stored value is null or an empty Optional, which a primitive cannot hold. Declare a boxed type or an Optional");
    }
    return null;
  }

  @Override
  public boolean acceptsKind(Cbor.Kind storedKind) {
    return storedKind == kind || (kind == Cbor.Kind.FLOAT && storedKind == Cbor.Kind.INTEGER);
  }

  private static Map<Class<?>, ScalarCodec> createCodecs() {
    Map<Class<?>, ScalarCodec> codecs = new HashMap<>();
    codecs.put(
        boolean.class,
        new ScalarCodec(
            Cbor.Kind.BOOLEAN,
            (generator, value) -> generator.writeBoolean((Boolean) value),
            decoder -> decoder.parser.getBooleanValue(),
            ScalarCodec::parseBoolean,
            false));
    codecs.put(
        int.class,
        new ScalarCodec(
            Cbor.Kind.INTEGER,
            (generator, value) -> generator.writeNumber((int) (Integer) value),
            decoder -> narrowToInt(decoder.readLong()),
            Integer::valueOf,
            0));
    codecs.put(
        long.class,
        new ScalarCodec(
            Cbor.Kind.INTEGER,
            (generator, value) -> generator.writeNumber((long) (Long) value),
            Decoder::readLong,
            Long::valueOf,
            0L));
    codecs.put(
        double.class,
        new ScalarCodec(
            Cbor.Kind.FLOAT,
            (generator, value) -> generator.writeNumber((double) (Double) value),
            ScalarCodec::readDouble,
            Double::valueOf,
            0.0));
    codecs.put(byte.class, createNarrowCodec("byte", value -> (byte) value));
    codecs.put(short.class, createNarrowCodec("short", value -> (short) value));
    codecs.put(
        float.class,
        new ScalarCodec(
            Cbor.Kind.FLOAT,
            (generator, value) -> generator.writeNumber((double) (Float) value),
            ScalarCodec::readFloat,
            Float::valueOf,
            0.0f));
    codecs.put(
        char.class,
        new ScalarCodec(
            Cbor.Kind.TEXT,
            (generator, value) -> generator.writeString(((Character) value).toString()),
            decoder -> parseCharacter(decoder.readString()),
            ScalarCodec::parseCharacter,
            '\0'));
    Map.of(
            Byte.class,
            byte.class,
            Short.class,
            short.class,
            Float.class,
            float.class,
            Character.class,
            char.class,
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
                  boxed,
                  new ScalarCodec(codec.kind, codec.writer, codec.reader, codec.textParser, null));
            });
    codecs.put(
        Bytes.class,
        new ScalarCodec(
            Cbor.Kind.BYTES,
            (generator, value) -> generator.writeBinary(ByteArrays.getArray((Bytes) value)),
            decoder -> ByteArrays.wrapArray(decoder.readBytes()),
            text -> ByteArrays.wrapArray(java.util.HexFormat.of().parseHex(text)),
            null));
    codecs.put(
        String.class,
        new ScalarCodec(
            Cbor.Kind.TEXT,
            (generator, value) -> Cbor.writeText(generator, (String) value),
            Decoder::readString,
            text -> text,
            null));
    Map.<Class<?>, Function<String, Object>>of(
            Instant.class, Instant::parse,
            LocalDate.class, LocalDate::parse,
            LocalTime.class, LocalTime::parse,
            LocalDateTime.class, LocalDateTime::parse,
            OffsetDateTime.class, OffsetDateTime::parse,
            ZonedTimestamp.class, ZonedTimestamp::parse,
            Duration.class, Duration::parse,
            UUID.class, UUID::fromString,
            BigDecimal.class, BigDecimal::new,
            BigInteger.class, BigInteger::new)
        .forEach(
            (type, parser) -> codecs.put(type, createTextCodec(type, Object::toString, parser)));
    ScalarCodec zoned =
        createCheckedCodec(
            ZonedDateTime.class, ZonedDateTime::toString, ScalarCodec::parseStoredZonedTime);
    codecs.put(
        ZonedDateTime.class,
        new ScalarCodec(zoned.kind, zoned.writer, zoned.reader, ZonedDateTime::parse, null));
    codecs.put(URI.class, createCheckedCodec(URI.class, URI::toString, URI::create));
    codecs.put(
        Locale.class,
        createCheckedCodec(Locale.class, Locale::toLanguageTag, Locale::forLanguageTag));
    return Map.copyOf(codecs);
  }

  /** No public factory creates an instance whose offset contradicts the rules of its zone. */
  private static ZonedDateTime parseStoredZonedTime(String text) {
    ZonedTimestamp stored = ZonedTimestamp.parse(text);
    ZonedDateTime value;
    try {
      value = stored.resolveLocalTime();
    } catch (ZoneRulesException e) {
      throw new SchemaException(
          "the time-zone database lacks the zone of \"%s\". Declare it as a ZonedTimestamp"
              .formatted(text),
          e);
    }
    if (!ZonedTimestamp.from(value).equals(stored)) {
      throw new SchemaException(
          "the time-zone database contradicts the offset of \"%s\": that instant is now %s. Declare it as a ZonedTimestamp"
              .formatted(text, stored.resolveInstant()));
    }
    return value;
  }

  private static ScalarCodec createNarrowCodec(String typeName, LongFunction<Number> cast) {
    LongFunction<Number> checkedCast =
        value -> {
          Number narrowed = cast.apply(value);
          if (narrowed.longValue() != value) {
            throw new SchemaException(
                "the stored integer %s does not fit a %s. Declare a wider type"
                    .formatted(value, typeName));
          }
          return narrowed;
        };
    Number zero = cast.apply(0);
    return new ScalarCodec(
        Cbor.Kind.INTEGER,
        (generator, value) -> generator.writeNumber(zero.getClass().cast(value).intValue()),
        decoder -> checkedCast.apply(decoder.readLong()),
        text -> checkedCast.apply(Long.parseLong(text)),
        zero);
  }

  /** Returns a text codec for a type in which some values have no exact text. */
  private static <T> ScalarCodec createCheckedCodec(
      Class<T> type, Function<T, String> formatter, Function<String, Object> parser) {
    return createTextCodec(
        type,
        value -> {
          String text = formatter.apply(type.cast(value));
          if (!parser.apply(text).equals(value)) {
            throw new SchemaException(
                "the %s %s would not read back equal from \"%s\""
                    .formatted(type.getSimpleName(), value, text));
          }
          return text;
        },
        parser);
  }

  private static ScalarCodec createEnumCodec(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    return createTextCodec(
        type,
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
      Class<?> type, Function<Object, String> formatter, Function<String, Object> parser) {
    return new ScalarCodec(
        Cbor.Kind.TEXT,
        (generator, value) -> generator.writeString(formatter.apply(type.cast(value))),
        decoder -> {
          String text = decoder.readString();
          Instant instant = type == Instant.class ? InstantText.parseCanonical(text) : null;
          if (instant != null) {
            return instant;
          }
          Object value = parser.apply(text);
          // The parsers accept several texts per value, such as "007" for 7.
          if (!formatter.apply(value).equals(text)) {
            throw new SchemaException(
                "the stored text \"%s\" would become \"%s\" as a %s. Declare it as a String"
                    .formatted(text, value, type.getSimpleName()));
          }
          if (type == URI.class) {
            decoder.addOverhead(URI_OVERHEAD_BYTES + (long) URI_TEXT_COPY_COUNT * text.length());
          } else if (!type.isEnum()) {
            decoder.addOverhead(PARSED_VALUE_OVERHEAD_BYTES);
          }
          return value;
        },
        parser,
        null);
  }

  static int narrowToInt(long value) {
    if (value != (int) value) {
      throw new SchemaException(
          "the stored integer " + value + " does not fit an int. Declare it as a long");
    }
    return (int) value;
  }

  private static double readDouble(Decoder decoder) {
    if (decoder.parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      return decoder.parser.getDoubleValue();
    }
    long value = decoder.readLong();
    // Long.MAX_VALUE rounds up to 2^63, which the cast back to long clamps again.
    if ((long) (double) value != value || value == Long.MAX_VALUE) {
      throw new SchemaException(
          "the stored integer " + value + " has no exact double. Declare it as a long");
    }
    return (double) value;
  }

  private static float readFloat(Decoder decoder) {
    double value = readDouble(decoder);
    if (Double.compare((float) value, value) != 0) {
      throw new SchemaException(
          "the stored number " + value + " has no exact float. Declare it as a double");
    }
    return (float) value;
  }

  private static Character parseCharacter(String text) {
    if (text.length() != 1) {
      throw new SchemaException(
          "the text \"" + text + "\" is not one char. Declare it as a String");
    }
    return text.charAt(0);
  }

  private static Boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false, found " + text);
    };
  }
}
