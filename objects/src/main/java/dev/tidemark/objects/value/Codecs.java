package dev.tidemark.objects.value;

import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Cbor;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives codecs from Java types. A codec depends on nothing but its type. */
public final class Codecs {
  private static final ValueCodec REFERENCE_CODEC =
      new ValueCodec() {
        @Override
        public void write(Encoder encoder, Object value) {
          encoder.writeReference(((Ref<?>) value).oid());
        }

        @Override
        public Object read(Decoder decoder) {
          return new Ref<>(decoder.readReference());
        }

        @Override
        public boolean acceptsKind(Cbor.Kind kind) {
          return kind == Cbor.Kind.REFERENCE;
        }
      };

  private Codecs() {}

  /**
   * Returns the codec of {@code type}.
   *
   * @throws SchemaException if values of that type cannot be stored
   */
  static ValueCodec createCodec(Type type) {
    return createCodec(type, null);
  }

  /** Also applies {@code conversion} to {@code type} and to the contents of its containers. */
  static ValueCodec createCodec(Type type, @Nullable Conversion conversion) {
    Class<?> rawType = getRawType(type);
    if (conversion != null && rawType == conversion.type()) {
      return conversion.codec();
    }
    if (rawType == Ref.class) {
      return REFERENCE_CODEC;
    }
    if (type instanceof ParameterizedType parameterized) {
      return createGenericCodec(rawType, parameterized, conversion);
    }
    ValueCodec scalar = ScalarCodec.find(rawType);
    if (scalar != null) {
      return scalar;
    }
    if (rawType.isRecord()) {
      return RecordCodec.getInstance(rawType);
    }
    if (rawType.isInterface() && rawType.isSealed()) {
      return new SealedCodec(rawType);
    }
    throw createUnsupportedTypeException(type);
  }

  public static Class<?> getRawType(Type type) {
    return switch (type) {
      case Class<?> rawType -> rawType;
      case ParameterizedType parameterized -> (Class<?>) parameterized.getRawType();
      case WildcardType wildcard -> getRawType(wildcard.getUpperBounds()[0]);
      default -> throw createUnsupportedTypeException(type);
    };
  }

  private static ValueCodec createGenericCodec(
      Class<?> rawType, ParameterizedType type, @Nullable Conversion conversion) {
    Type[] arguments = type.getActualTypeArguments();
    if (rawType == List.class || rawType == Set.class) {
      return new ContainerCodecs.CollectionCodec(
          createCodec(arguments[0], conversion), rawType == Set.class);
    }
    if (rawType == Map.class) {
      return new ContainerCodecs.MapCodec(
          createCodec(arguments[0], conversion), createCodec(arguments[1], conversion));
    }
    if (rawType == Optional.class) {
      return new ContainerCodecs.OptionalCodec(createCodec(arguments[0], conversion));
    }
    HandleCodec handleCodec = rawType.getAnnotation(HandleCodec.class);
    if (handleCodec != null) {
      return createHandleCodec(handleCodec.value(), arguments);
    }
    if (rawType.isRecord()) {
      return RecordCodec.getInstance(type);
    }
    throw createUnsupportedTypeException(type);
  }

  private static ValueCodec createHandleCodec(Class<? extends ValueCodec> type, Type[] arguments) {
    try {
      Constructor<? extends ValueCodec> constructor = type.getDeclaredConstructor(Type[].class);
      constructor.setAccessible(true);
      return constructor.newInstance((Object) arguments);
    } catch (ReflectiveOperationException e) {
      switch (e.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new LinkageError("Cannot construct " + type.getName(), e);
      }
    }
  }

  private static SchemaException createUnsupportedTypeException(Type type) {
    return new SchemaException(
        type.getTypeName()
            + " cannot be stored. Use an immutable type: a record, a sealed interface of records, an enum, Ref, List, Set, Map, Optional, Bytes, String, a primitive, Instant, LocalDate, LocalTime, LocalDateTime, OffsetDateTime, ZonedDateTime, ZonedTimestamp, Duration, UUID, URI, Locale, BigDecimal or BigInteger; or set @StoredField(converter). A generic record can only be a component, with its type arguments");
  }
}
