package dev.tidemark.objects;

import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;

/** Stores a record as a CBOR map from field names to values, and keeps the fields it lacks. */
final class RecordCodec implements ValueCodec {
  private static final ClassValue<RecordCodec> INSTANCES =
      new ClassValue<>() {
        @Override
        protected RecordCodec computeValue(Class<?> type) {
          return new RecordCodec(type);
        }
      };

  private record Field(
      String name,
      List<String> aliases,
      ValueCodec codec,
      @Nullable Object defaultValue,
      boolean isContainer) {}

  private final Class<?> type;
  private final RecordShape shape;
  private final Map<String, Integer> indexByName = new HashMap<>();
  private final Set<String> removedFields;

  /** Resolved on first use, because a record type can contain itself. */
  private volatile @Nullable List<Field> resolvedFields;

  private RecordCodec(Class<?> type) {
    this.type = type;
    shape = new RecordShape(type);
    StoredType annotation = type.getAnnotation(StoredType.class);
    removedFields = annotation == null ? Set.of() : Set.of(annotation.removedFields());
    Set<String> usedNames = new HashSet<>(removedFields);
    for (RecordComponent component : shape.components) {
      String name = getStoredName(component);
      for (String usedName :
          Stream.concat(Stream.of(name), getAliases(component).stream()).toList()) {
        if (!usedNames.add(usedName)) {
          throw new SchemaException(type.getName() + " uses the field name " + usedName + " twice");
        }
      }
      indexByName.put(name, indexByName.size());
    }
  }

  static RecordCodec getInstance(Class<?> type) {
    return INSTANCES.get(type);
  }

  /** Throws a {@link SchemaException} if a component cannot be stored. */
  void checkComponents() {
    getFields();
  }

  @Override
  public void write(Encoder encoder, Object value, @Nullable Object previous) {
    encoder.generator.writeStartObject();
    writeFields(encoder, value, previous);
  }

  /** Writes the fields into an open CBOR map, and closes it. */
  void writeFields(Encoder encoder, Object value, @Nullable Object previous) {
    Object replaced = type.isInstance(previous) ? previous : null;
    List<Field> fields = getFields();
    for (int index = 0; index < fields.size(); index++) {
      encoder.generator.writeName(fields.get(index).name());
      encoder.writeNullable(
          fields.get(index).codec(),
          shape.getComponent(value, index),
          replaced == null ? null : shape.getComponent(replaced, index));
    }
    encoder.writeUnknownFields(value, replaced);
    encoder.generator.writeEndObject();
  }

  @Override
  public Object read(Decoder decoder) {
    decoder.expectToken(JsonToken.START_OBJECT);
    return readFields(decoder);
  }

  /** Reads the remaining fields of an open CBOR map. */
  Object readFields(Decoder decoder) {
    List<Field> fields = getFields();
    @Nullable Object[] values = new Object[fields.size()];
    boolean[] present = new boolean[fields.size()];
    Map<String, Bytes> unknownValues = new LinkedHashMap<>();
    for (String name; (name = decoder.parser.nextName()) != null; ) {
      decoder.parser.nextToken();
      Integer index = indexByName.get(name);
      if (index != null) {
        present[index] = true;
        values[index] = readField(decoder, fields.get(index));
      } else if (removedFields.contains(name)) {
        decoder.parser.skipChildren();
      } else {
        unknownValues.put(name, decoder.readRawValue());
      }
    }
    for (int index = 0; index < values.length; index++) {
      if (!present[index]) {
        values[index] = readAbsentField(decoder, fields.get(index), unknownValues);
      }
    }
    Object instance = shape.createInstance(values);
    checkImmutable(decoder, instance, values);
    if (!unknownValues.isEmpty()) {
      decoder.attachUnknownFields(instance, unknownValues);
    }
    return instance;
  }

  private @Nullable Object readField(Decoder decoder, Field field) {
    try {
      return decoder.readNullable(field.codec());
    } catch (RuntimeException e) {
      String reason =
          e instanceof JacksonException cause ? cause.getOriginalMessage() : e.getMessage();
      throw new SchemaException(type.getSimpleName() + "." + field.name() + ": " + reason, e);
    }
  }

  private static @Nullable Object readAbsentField(
      Decoder decoder, Field field, Map<String, Bytes> unknownValues) {
    for (String alias : field.aliases()) {
      Bytes value = unknownValues.remove(alias);
      if (value != null) {
        return decoder.readDeferred(field.codec(), value);
      }
    }
    return field.defaultValue();
  }

  /** A compact constructor may have replaced a decoded collection with a mutable copy. */
  @SuppressWarnings("ReferenceEquality")
  private void checkImmutable(Decoder decoder, Object instance, @Nullable Object[] values) {
    List<Field> fields = getFields();
    for (int index = 0; index < values.length; index++) {
      if (fields.get(index).isContainer()) {
        Object component = shape.getComponent(instance, index);
        if (component != values[index] && !ContainerCodecs.isUnmodifiable(component)) {
          decoder.markMutable();
        }
      }
    }
  }

  private List<Field> getFields() {
    List<Field> fields = resolvedFields;
    if (fields == null) {
      fields = shape.components.stream().map(this::createField).toList();
      resolvedFields = fields;
    }
    return fields;
  }

  private Field createField(RecordComponent component) {
    try {
      ValueCodec codec = Codecs.createCodec(component.getGenericType());
      StoredField annotation = component.getAnnotation(StoredField.class);
      Object defaultValue = codec.getEmptyValue();
      if (annotation != null && !annotation.defaultValue().isEmpty()) {
        if (!(codec instanceof ScalarCodec scalar)) {
          throw new SchemaException("defaultValue applies only to scalar and enum types");
        }
        defaultValue = scalar.textParser().apply(annotation.defaultValue());
      }
      boolean isContainer =
          Set.<Class<?>>of(List.class, Set.class, Map.class, Optional.class)
              .contains(component.getType());
      return new Field(
          getStoredName(component), getAliases(component), codec, defaultValue, isContainer);
    } catch (RuntimeException e) {
      throw new SchemaException(
          type.getName() + "." + component.getName() + ": " + e.getMessage(), e);
    }
  }

  private static String getStoredName(RecordComponent component) {
    StoredField annotation = component.getAnnotation(StoredField.class);
    return annotation == null || annotation.name().isEmpty()
        ? component.getName()
        : annotation.name();
  }

  private static List<String> getAliases(RecordComponent component) {
    StoredField annotation = component.getAnnotation(StoredField.class);
    return annotation == null ? List.of() : List.of(annotation.aliases());
  }
}
