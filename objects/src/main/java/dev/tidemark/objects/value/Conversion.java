package dev.tidemark.objects.value;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.StoredField;
import dev.tidemark.objects.ValueConverter;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The type that a component's {@link ValueConverter} converts, and its codec. */
public record Conversion(Class<?> type, ScalarCodec codec) {
  /** Returns the conversion of {@code component}, or null if it names no converter. */
  public static @Nullable Conversion find(RecordComponent component) {
    StoredField annotation = component.getAnnotation(StoredField.class);
    if (annotation == null || annotation.converter() == StoredField.NoConverter.class) {
      return null;
    }
    Class<?> converterType = annotation.converter();
    List<Type> arguments =
        Arrays.stream(converterType.getGenericInterfaces())
            .filter(type -> Codecs.getRawType(type) == ValueConverter.class)
            .flatMap(type -> ResolvedType.listArguments(type).stream())
            .toList();
    ScalarCodec stored =
        arguments.isEmpty() ? null : ScalarCodec.find(Codecs.getRawType(arguments.getLast()));
    if (stored == null || !(arguments.getFirst() instanceof Class<?> type)) {
      throw new SchemaException(
          converterType.getName()
              + " must implement ValueConverter<T, S> directly, with a non-generic T and a scalar S");
    }
    return new Conversion(type, createCodec(createConverter(converterType), stored));
  }

  private static ScalarCodec createCodec(
      ValueConverter<Object, Object> converter, ScalarCodec stored) {
    UnaryOperator<Object> toStored = converter::convertToStored;
    UnaryOperator<Object> fromStored = converter::convertFromStored;
    String name = converter.getClass().getName();
    return new ScalarCodec(
        stored.kind(),
        (generator, value) ->
            stored.writer().accept(generator, convertExactly(name, value, toStored, fromStored)),
        decoder -> convertExactly(name, stored.read(decoder), fromStored, toStored),
        stored.textParser().andThen(fromStored),
        null);
  }

  private static Object convertExactly(
      String name, Object value, UnaryOperator<Object> forward, UnaryOperator<Object> backward) {
    Object converted = forward.apply(value);
    if (converted == null || !value.equals(backward.apply(converted))) {
      throw new SchemaException(
          "%s converts %s to %s, which does not convert back to an equal value"
              .formatted(name, value, converted));
    }
    return converted;
  }

  @SuppressWarnings("unchecked")
  private static ValueConverter<Object, Object> createConverter(Class<?> converterType) {
    try {
      Constructor<?> constructor = converterType.getDeclaredConstructor();
      constructor.setAccessible(true);
      return (ValueConverter<Object, Object>) constructor.newInstance();
    } catch (ReflectiveOperationException e) {
      throw new SchemaException("Cannot instantiate " + converterType.getName() + ": " + e, e);
    }
  }
}
