package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.objects.schema.FieldNames;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.value.Codecs;
import dev.tidemark.objects.value.Decoder;
import dev.tidemark.objects.value.Encoder;
import dev.tidemark.objects.value.EntryValueCodec;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.objects.value.ValueCodec;
import dev.tidemark.objects.value.ValueKinds;
import java.lang.reflect.Type;
import tools.jackson.core.JsonToken;

/**
 * Stores a {@link PersistentSortedMap} or {@link PersistentSortedSet} in a record's field, as
 * {@code {"root": ref, "maxNodeBytes": int, "key": layout, "keyType": description, "value": kind}}.
 * Version 0.1 stored neither of the last two, and 0.2 did not name the strings and enums in a
 * description. {@link TypeMigration} completes such handles.
 */
final class TreeHandleCodec implements ValueCodec {
  private final KeyCodec keyCodec;
  private final EntryValueCodec valueCodec;
  private final boolean isSet;

  /** A set has one type argument, and a map has two. */
  TreeHandleCodec(Type[] typeArguments) {
    isSet = typeArguments.length == 1;
    keyCodec = KeyCodec.create(Codecs.getRawType(typeArguments[0]));
    valueCodec = isSet ? EntryValueCodec.NONE : EntryValueCodec.create(typeArguments[1]);
  }

  @Override
  public void write(Encoder encoder, Object value) {
    PersistentSortedMap<?, ?> map =
        value instanceof PersistentSortedSet<?> set ? set.map : (PersistentSortedMap<?, ?>) value;
    if (map.keyCodec.type() != keyCodec.type()) {
      throw new SchemaException(
          "the collection's key type is %s, but the component declares %s"
              .formatted(map.keyCodec.type().getName(), keyCodec.type().getName()));
    }
    encoder.generator.writeStartObject();
    encoder.generator.writeName("root");
    encoder.writeReference(map.handle.rootOid());
    encoder.generator.writeNumberProperty("maxNodeBytes", map.handle.maxNodeBytes());
    encoder.generator.writeStringProperty("key", keyCodec.layout());
    encoder.generator.writeName("keyType");
    writeKeyType(encoder, keyCodec, map.hasKeyTypeNames);
    encoder.generator.writeStringProperty(
        "value", map.valueKinds == null ? valueCodec.getValueKind() : map.valueKinds.stored());
    encoder.generator.writeEndObject();
  }

  @Override
  public Object read(Decoder decoder) {
    decoder.expectToken(JsonToken.START_OBJECT);
    decoder.advanceToField("root");
    long rootOid = decoder.readReference();
    decoder.advanceToField("maxNodeBytes");
    MapHandle handle = new MapHandle(rootOid, decoder.parser.getIntValue());
    decoder.advanceToField("key");
    String layout = decoder.readString();
    if (!layout.equals(keyCodec.layout())) {
      throw new SchemaException(
          "the stored keys are (%s), but %s is (%s); build a new collection to change the key type"
              .formatted(layout, keyCodec.type().getName(), keyCodec.layout()));
    }
    String storedKind = null;
    boolean hasKeyTypeNames = false;
    if ("keyType".equals(decoder.parser.nextName())) {
      hasKeyTypeNames = checkKeyType(decoder, keyCodec);
      if ("value".equals(decoder.parser.nextName())) {
        decoder.parser.nextToken();
        storedKind = decoder.readString();
        decoder.parser.nextToken();
      }
    }
    decoder.expectToken(JsonToken.END_OBJECT);
    // Only the entries tell the kind, so no earlier version added it to a handle of version 0.1.
    if (storedKind == null || (!hasKeyTypeNames && decoder.assumesDeclaredTypes())) {
      decoder.acceptUntyped("a sorted collection");
      hasKeyTypeNames = true;
    }
    String declaredKind = valueCodec.getValueKind();
    ValueKinds kinds = new ValueKinds(storedKind == null ? declaredKind : storedKind, declaredKind);
    PersistentSortedMap<Object, Boolean> map =
        new PersistentSortedMap<>(handle, keyCodec, valueCodec, kinds, hasKeyTypeNames);
    return isSet ? new PersistentSortedSet<>(map) : map;
  }

  /**
   * Describes what a key's bytes omit: the type's name for a string or an enum, null for another
   * scalar, and for a record a map of its type ID and its components' descriptions by name, in
   * order.
   */
  private static void writeKeyType(Encoder encoder, KeyCodec codec, boolean hasTypeNames) {
    if (hasTypeNames && (codec.type() == String.class || codec.type().isEnum())) {
      encoder.generator.writeString(TypeIdentity.getInstance(codec.type()).name);
      return;
    }
    if (!codec.isRecord()) {
      encoder.generator.writeNull();
      return;
    }
    encoder.generator.writeStartObject();
    encoder.generator.writeNumberProperty(
        TypeIdentity.ID_FIELD, TypeIdentity.getInstance(codec.type()).id);
    for (int index = 0; index < codec.components().size(); index++) {
      encoder.generator.writeName(codec.componentNames().get(index).name());
      writeKeyType(encoder, codec.components().get(index), hasTypeNames);
    }
    encoder.generator.writeEndObject();
  }

  /**
   * Reads the description that starts at the next token, and compares it with {@code codec}.
   * Returns whether it names the type of every string and enum.
   */
  private static boolean checkKeyType(Decoder decoder, KeyCodec codec) {
    boolean isStoredRecord = decoder.parser.nextToken() == JsonToken.START_OBJECT;
    if (isStoredRecord != codec.isRecord()) {
      throw createKeyTypeException(codec, isStoredRecord ? "a record" : "a scalar", "another type");
    }
    if (decoder.parser.hasToken(JsonToken.VALUE_STRING)) {
      String storedName = decoder.readString();
      if (TypeIdentity.getInstance(codec.type()).streamNames().noneMatch(storedName::equals)) {
        throw new SchemaException(
            "the stored keys have the type %1$s, not %2$s. Annotate a renamed enum with @StoredType(name = \"%1$s\"); build a new collection to change the key type"
                .formatted(storedName, codec.type().getName()));
      }
      return true;
    }
    if (!isStoredRecord) {
      return codec.type() != String.class && !codec.type().isEnum();
    }
    boolean hasTypeNames = true;
    decoder.advanceToField(TypeIdentity.ID_FIELD);
    TypeIdentity.getInstance(codec.type()).checkId(decoder.readLong());
    for (int index = 0; index < codec.components().size(); index++) {
      String storedName = decoder.parser.nextName();
      FieldNames names = codec.componentNames().get(index);
      if (storedName == null || !names.containsName(storedName)) {
        throw createKeyTypeException(
            codec, storedName == null ? "no component" : storedName, names.name());
      }
      hasTypeNames &= checkKeyType(decoder, codec.components().get(index));
    }
    String extraName = decoder.parser.nextName();
    if (extraName != null) {
      throw createKeyTypeException(codec, extraName, "no component");
    }
    return hasTypeNames;
  }

  private static SchemaException createKeyTypeException(
      KeyCodec codec, String stored, String declared) {
    return new SchemaException(
        "the stored keys have %s where %s has %s. Annotate a renamed component with @StoredField(name); build a new collection to change the key type"
            .formatted(stored, codec.type().getName(), declared));
  }
}
