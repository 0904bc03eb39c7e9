package dev.tidemark.objects.value;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.StoredField;
import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.codec.Cbor;
import dev.tidemark.objects.schema.FieldNames;
import dev.tidemark.objects.schema.RecordShape;
import dev.tidemark.objects.schema.TypeIdentity;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/**
 * Stores a record as a CBOR map of its {@link TypeIdentity type ID} and its fields by name, and
 * keeps the stored fields that it lacks.
 */
public final class RecordCodec implements ValueCodec {
  /** The fields that every version of a sorted collection's handle has. */
  private static final List<String> HANDLE_FIELDS = List.of("root", "maxNodeBytes", "key");

  private static final SerializableString ID_FIELD = new SerializedString(TypeIdentity.ID_FIELD);
  private static final ClassValue<RecordCodec> INSTANCES =
      new ClassValue<>() {
        @Override
        protected RecordCodec computeValue(Class<?> type) {
          return new RecordCodec(type, List.of());
        }
      };

  /**
   * One component.
   *
   * @param mayBeMutable whether a constructor can substitute a value with a mutable collection
   */
  private record Field(
      FieldNames names,
      SerializableString encodedName,
      ValueCodec codec,
      @Nullable Object defaultValue,
      boolean hasExplicitDefault,
      boolean mayBeMutable) {}

  private final Class<?> type;
  private final List<Type> typeArguments;

  /** The codecs of a generic record, by its type arguments. */
  private final Map<List<Type>, RecordCodec> genericCodecs = new ConcurrentHashMap<>();

  private final TypeIdentity identity;
  private final RecordShape shape;
  private final Map<String, Integer> indexByName = new HashMap<>();
  private final Set<String> removedFields;

  /** Resolved on first use, because a record type can contain itself. */
  private volatile Field @Nullable [] resolvedFields;

  private RecordCodec(Class<?> type, List<Type> typeArguments) {
    this.type = type;
    this.typeArguments = typeArguments;
    identity = TypeIdentity.getInstance(type);
    shape = RecordShape.getInstance(type);
    StoredType annotation = type.getAnnotation(StoredType.class);
    removedFields = annotation == null ? Set.of() : Set.of(annotation.removedFields());
    Set<String> usedNames = new HashSet<>(removedFields);
    usedNames.addAll(List.of(TypeIdentity.ID_FIELD, TypeIdentity.NAME_FIELD));
    for (RecordComponent component : shape.components) {
      FieldNames names = FieldNames.fromComponent(component);
      for (String usedName :
          Stream.concat(Stream.of(names.name()), names.aliases().stream()).toList()) {
        if (!usedNames.add(usedName)) {
          throw new SchemaException(
              "%s uses the field name %s twice, or that name is reserved"
                  .formatted(type.getName(), usedName));
        }
      }
      indexByName.put(names.name(), indexByName.size());
    }
  }

  public static RecordCodec getInstance(Class<?> type) {
    return INSTANCES.get(type);
  }

  /** Returns the codec of a record type that may have type arguments. */
  public static RecordCodec getInstance(Type type) {
    RecordCodec raw = getInstance(Codecs.getRawType(type));
    List<Type> arguments = ResolvedType.listArguments(type);
    return arguments.isEmpty()
        ? raw
        : raw.genericCodecs.computeIfAbsent(arguments, _ -> new RecordCodec(raw.type, arguments));
  }

  /** Throws a {@link SchemaException} if a component cannot be stored. */
  public void checkComponents() {
    getFields();
  }

  @Override
  public void write(Encoder encoder, Object value) {
    encoder.generator.writeStartObject();
    writeFields(encoder, type.cast(value), false);
  }

  /**
   * Writes the fields into an open CBOR map, and closes it.
   *
   * @param isNameStored whether the caller has written the type's stored name
   */
  public void writeFields(Encoder encoder, Object value, boolean isNameStored) {
    if (!isNameStored || !identity.hasExplicitName()) {
      encoder.generator.writeName(ID_FIELD);
      encoder.generator.writeNumber(identity.id);
    }
    Field[] fields = getFields();
    @Nullable Object[] values = shape.getComponents(value);
    for (int index = 0; index < fields.length; index++) {
      Field field = fields[index];
      Object component = values[index];
      encoder.generator.writeName(field.encodedName());
      try {
        encoder.writeNullable(field.codec(), component);
      } catch (SchemaException | ClassCastException e) {
        throw createFieldException(field, e);
      }
      if (component != null && field.mayBeMutable()) {
        values[index] = field.codec().createUnmodifiableView(component);
      }
    }
    shape.checkReconstructible(value, values);
    if (shape.mayHaveUnknownFields) {
      RetainedFields.checkNotDetached(value);
    }
    encoder.writeUnknownFields(value, RetainedFields.find(value));
    encoder.generator.writeEndObject();
  }

  @Override
  public Object read(Decoder decoder) {
    decoder.expectToken(JsonToken.START_OBJECT);
    return readFields(decoder, false);
  }

  /**
   * Reads the remaining fields of an open CBOR map.
   *
   * @param isTypeKnown whether the caller has read the stored record's type
   */
  public Object readFields(Decoder decoder, boolean isTypeKnown) {
    Field[] fields = getFields();
    @Nullable Object[] values = new Object[fields.length];
    boolean[] present = new boolean[fields.length];
    Map<String, Bytes> unknownValues = null;
    int firstNestedIndex = decoder.countUnknownFields();
    boolean hasId = decoder.parser.nextName(ID_FIELD);
    boolean hasType = isTypeKnown || hasId;
    if (hasId) {
      decoder.parser.nextToken();
      identity.checkId(decoder.readLong());
      advanceToField(decoder, fields, 0);
    }
    // Fields that are stored in the order of the components need no name lookup.
    for (int index = 0;
        index < fields.length && decoder.hasFieldName(fields[index].names().name());
        advanceToField(decoder, fields, ++index)) {
      decoder.parser.nextToken();
      present[index] = true;
      values[index] = readField(decoder, fields[index]);
    }
    for (; decoder.parser.hasToken(JsonToken.PROPERTY_NAME); decoder.parser.nextToken()) {
      String name = decoder.parser.currentName();
      decoder.parser.nextToken();
      Integer index = indexByName.get(name);
      if (index != null) {
        present[index] = true;
        values[index] = readField(decoder, fields[index]);
      } else if (name.equals(TypeIdentity.ID_FIELD)) {
        identity.checkId(decoder.readLong());
      } else if (name.equals(TypeIdentity.NAME_FIELD)) {
        identity.checkName(decoder.readString());
        hasType = true;
      } else if (removedFields.contains(name)) {
        decoder.parser.skipChildren();
      } else {
        if (unknownValues == null) {
          unknownValues = new LinkedHashMap<>();
        }
        unknownValues.put(name, decoder.readRawValue());
      }
    }
    if (!hasType) {
      if (unknownValues != null) {
        checkNotHandle(unknownValues.keySet(), present);
      }
      decoder.acceptUntyped("a nested record");
    }
    if (unknownValues != null) {
      readAliases(decoder, unknownValues, values, present);
    }
    for (int index = 0; index < values.length; index++) {
      if (!present[index]) {
        if (unknownValues != null) {
          checkNotRenamed(fields[index], unknownValues);
        }
        values[index] = fields[index].defaultValue();
      }
    }
    Object instance = shape.createInstance(values);
    checkUnchanged(instance, values, present);
    if (checkImmutable(decoder, instance, values)) {
      decoder.markDetachedFields(instance, firstNestedIndex);
    }
    if (unknownValues != null && !unknownValues.isEmpty()) {
      decoder.attachUnknownFields(instance, unknownValues);
    }
    return instance;
  }

  /** Advances by one token, which is fastest if that is the name of {@code fields[index]}. */
  private static void advanceToField(Decoder decoder, Field[] fields, int index) {
    if (index < fields.length) {
      decoder.parser.nextName(fields[index].encodedName());
    } else {
      decoder.parser.nextToken();
    }
  }

  private @Nullable Object readField(Decoder decoder, Field field) {
    try {
      return decoder.readNullable(field.codec());
    } catch (RuntimeException e) {
      throw createFieldException(field, e);
    }
  }

  /**
   * Moves the fields that are stored under an alias from {@code unknownValues} to {@code values}.
   */
  private void readAliases(
      Decoder decoder,
      Map<String, Bytes> unknownValues,
      @Nullable Object[] values,
      boolean[] present) {
    Field[] fields = getFields();
    for (int index = 0; index < fields.length; index++) {
      Field field = fields[index];
      for (String alias : field.names().aliases()) {
        Bytes cbor = unknownValues.remove(alias);
        if (cbor == null) {
          continue;
        }
        Object value = decoder.readDeferred(cbor, nested -> readField(nested, field));
        if (!present[index]) {
          present[index] = true;
          values[index] = value;
        } else if (!Objects.equals(value, values[index])) {
          throw new SchemaException(
              "%s has different stored values under its alias %s and another of its names. Move the obsolete name to @StoredType(removedFields)"
                  .formatted(getQualifiedName(field), alias));
        }
      }
    }
  }

  /** A sorted collection's handle, like a nested record of version 0.1, has no type ID. */
  private void checkNotHandle(Set<String> unknownNames, boolean[] present) {
    for (String name : HANDLE_FIELDS) {
      Integer index = indexByName.get(name);
      if (index == null ? !unknownNames.contains(name) : !present[index]) {
        return;
      }
    }
    throw new SchemaException(
        "the stored value is a sorted collection, not a %s. Declare it as a PersistentSortedMap or PersistentSortedSet"
            .formatted(type.getSimpleName()));
  }

  /** The constructor may supply the value of an absent field, but must keep each stored one. */
  private void checkUnchanged(Object instance, @Nullable Object[] values, boolean[] present) {
    for (int index = 0; index < values.length; index++) {
      if (present[index] && !shape.hasComponent(instance, index, values[index])) {
        throw new SchemaException(
            "the constructor changes the stored value of %s. Let the canonical constructor keep it, and normalize new values in a factory method"
                .formatted(getQualifiedName(getFields()[index])));
      }
    }
  }

  /** An absent field beside an unknown one that it could hold may be that field, renamed. */
  private void checkNotRenamed(Field field, Map<String, Bytes> unknownValues) {
    if (field.hasExplicitDefault()) {
      return;
    }
    unknownValues.forEach(
        (name, value) -> {
          if (field.codec().acceptsKind(Cbor.getKind(ByteArrays.getArray(value)))) {
            throw new SchemaException(
                "%1$s is absent, and the stored record has the unknown field %2$s of a compatible type. If the component was renamed, annotate it with @StoredField(name = \"%2$s\"); otherwise set @StoredField(defaultValue or defaultToEmpty), or list %2$s in @StoredType(removedFields)"
                    .formatted(getQualifiedName(field), name));
          }
        });
  }

  /**
   * Returns whether the constructor replaced a decoded record or collection. The replacement may
   * have a mutable collection.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean checkImmutable(Decoder decoder, Object instance, @Nullable Object[] values) {
    boolean isReplaced = false;
    Field[] fields = getFields();
    for (int index = 0; index < values.length; index++) {
      if (fields[index].mayBeMutable()) {
        Object component = shape.getField(instance, index);
        if (component != values[index]) {
          isReplaced = true;
          RecordShape.visitValues(
              component,
              value -> {
                if (ContainerCodecs.isModifiable(value)) {
                  decoder.markMutable();
                }
              });
        }
      }
    }
    return isReplaced;
  }

  private Field[] getFields() {
    Field[] fields = resolvedFields;
    if (fields == null) {
      fields = shape.components.stream().map(this::createField).toArray(Field[]::new);
      resolvedFields = fields;
    }
    return fields;
  }

  private Field createField(RecordComponent component) {
    try {
      ValueCodec codec =
          Codecs.createCodec(
              ResolvedType.resolveComponent(component, typeArguments), Conversion.find(component));
      StoredField annotation = component.getAnnotation(StoredField.class);
      Object defaultValue = codec.getEmptyValue();
      boolean hasExplicitDefault = annotation != null && annotation.defaultToEmpty();
      if (annotation != null && !annotation.defaultValue().isEmpty()) {
        if (!(codec instanceof ScalarCodec scalar) || hasExplicitDefault) {
          throw new SchemaException(
              "defaultValue applies only to scalar and enum types, and excludes defaultToEmpty");
        }
        defaultValue = scalar.textParser().apply(annotation.defaultValue());
        hasExplicitDefault = true;
      }
      FieldNames names = FieldNames.fromComponent(component);
      return new Field(
          names,
          new SerializedString(names.name()),
          codec,
          defaultValue,
          hasExplicitDefault,
          !(codec instanceof ScalarCodec) && component.getType() != Ref.class);
    } catch (RuntimeException e) {
      throw new SchemaException(
          type.getName() + "." + component.getName() + ": " + e.getMessage(), e);
    }
  }

  private SchemaException createFieldException(Field field, RuntimeException cause) {
    String reason =
        cause instanceof JacksonException e ? e.getOriginalMessage() : cause.getMessage();
    return new SchemaException(getQualifiedName(field) + ": " + reason, cause);
  }

  private String getQualifiedName(Field field) {
    return type.getSimpleName() + "." + field.names().name();
  }
}
