package dev.tidemark.objects;

import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * Stores a {@link PersistentSortedMap} or {@link PersistentSortedSet} in a record's field, as
 * {@code {"root": ref, "maxNodeBytes": int, "key": layout}}.
 */
final class TreeHandleCodec implements ValueCodec {
  private final KeyCodec keyCodec;
  private final EntryValueCodec valueCodec;
  private final boolean isSet;

  /** Creates a set's codec if {@code valueType} is null. */
  TreeHandleCodec(Type keyType, @Nullable Type valueType) {
    keyCodec = KeyCodec.create(Codecs.getRawType(keyType));
    valueCodec = valueType == null ? EntryValueCodec.NONE : EntryValueCodec.create(valueType);
    isSet = valueType == null;
  }

  @Override
  public void write(Encoder encoder, Object value, @Nullable Object previous) {
    PersistentSortedMap<?, ?> map =
        value instanceof PersistentSortedSet<?> set ? set.map : (PersistentSortedMap<?, ?>) value;
    encoder.generator.writeStartObject();
    encoder.generator.writeName("root");
    encoder.writeReference(map.tree.rootOid());
    encoder.generator.writeNumberProperty("maxNodeBytes", map.tree.maxNodeBytes());
    encoder.generator.writeStringProperty("key", map.keyCodec.layout());
    encoder.generator.writeEndObject();
  }

  @Override
  public Object read(Decoder decoder) {
    decoder.expectToken(JsonToken.START_OBJECT);
    decoder.advanceToField("root");
    long rootOid = decoder.readReference();
    decoder.advanceToField("maxNodeBytes");
    Tree tree = new Tree(rootOid, decoder.parser.getIntValue());
    decoder.advanceToField("key");
    String layout = decoder.readString();
    decoder.parser.nextToken();
    decoder.expectToken(JsonToken.END_OBJECT);
    if (!layout.equals(keyCodec.layout())) {
      throw new SchemaException(
          "the stored keys are (%s), but %s is (%s); build a new collection to change the key type"
              .formatted(layout, keyCodec.type().getName(), keyCodec.layout()));
    }
    return isSet
        ? new PersistentSortedSet<>(new PersistentSortedMap<>(tree, keyCodec, valueCodec))
        : new PersistentSortedMap<>(tree, keyCodec, valueCodec);
  }
}
