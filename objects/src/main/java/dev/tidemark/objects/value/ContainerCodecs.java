package dev.tidemark.objects.value;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Cbor;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** The codecs of lists, sets, maps and optionals. They decode to unmodifiable collections. */
final class ContainerCodecs {
  private static final Set<Class<?>> HASHED_TYPES =
      Set.of(HashSet.class, LinkedHashSet.class, HashMap.class, LinkedHashMap.class);

  // The heap of a container with its view and its smallest array, and that of a hash table's node.
  private static final int LIST_OVERHEAD_BYTES = 64;
  private static final int HASH_TABLE_OVERHEAD_BYTES = 160;
  private static final int HASH_NODE_BYTES = 48;

  private ContainerCodecs() {}

  /** A collection or map, which is stored as a CBOR array and is never null. */
  sealed interface ArrayCodec extends ValueCodec {
    @Override
    default boolean acceptsKind(Cbor.Kind kind) {
      return kind == Cbor.Kind.ARRAY;
    }

    /** Version 0.1 stored a null collection, and defined it as empty. */
    @Override
    default @Nullable Object readNull(Decoder decoder) {
      if (decoder.parser.getCurrentTag() == Cbor.ABSENT_TAG) {
        throw new SchemaException(
            "the stored value is null or an empty Optional, which differs from an empty collection. Declare it as an Optional");
      }
      return getEmptyValue();
    }
  }

  /** An array of the elements, in iteration order. */
  record CollectionCodec(ValueCodec elementCodec, boolean isSet) implements ArrayCodec {
    @Override
    public void write(Encoder encoder, Object value) {
      Collection<?> elements = isSet ? (Set<?>) value : (List<?>) value;
      if (isSet) {
        checkDistinctKeys(value, elements, elementCodec);
      }
      encoder.generator.writeStartArray(elements, elements.size());
      for (Object element : elements) {
        encoder.writeNullable(elementCodec, element);
      }
      encoder.generator.writeEndArray();
    }

    @Override
    public Object read(Decoder decoder) {
      decoder.expectToken(JsonToken.START_ARRAY);
      List<@Nullable Object> elements = new ArrayList<>();
      while (decoder.advanceToElement()) {
        elements.add(decoder.readNullable(elementCodec));
      }
      if (!isSet) {
        decoder.addOverhead(LIST_OVERHEAD_BYTES);
        return Collections.unmodifiableList(elements);
      }
      Set<@Nullable Object> distinctElements = new LinkedHashSet<>(elements);
      checkDecodedCount(distinctElements.size(), elements.size());
      decoder.addOverhead(HASH_TABLE_OVERHEAD_BYTES + (long) HASH_NODE_BYTES * elements.size());
      return Collections.unmodifiableSet(distinctElements);
    }

    @Override
    public Object getEmptyValue() {
      return isSet ? Set.of() : List.of();
    }

    @Override
    public Object createUnmodifiableView(Object value) {
      Collection<?> elements = (Collection<?>) value;
      if (isContainer(elementCodec)) {
        List<Object> views = elements.stream().map(elementCodec::createUnmodifiableView).toList();
        elements = isSet ? new LinkedHashSet<>(views) : views;
      } else if (isImmutable(value)) {
        return value;
      }
      return isSet
          ? Collections.unmodifiableSet((Set<?>) elements)
          : Collections.unmodifiableList((List<?>) elements);
    }
  }

  /** An array of {@code [key, value]} pairs, in iteration order. */
  record MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) implements ArrayCodec {
    @Override
    public void write(Encoder encoder, Object value) {
      Map<?, ?> entries = (Map<?, ?>) value;
      checkDistinctKeys(value, entries.keySet(), keyCodec);
      encoder.generator.writeStartArray(entries, entries.size());
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        encoder.generator.writeStartArray(entry, 2);
        encoder.writeNullable(keyCodec, entry.getKey());
        encoder.writeNullable(valueCodec, entry.getValue());
        encoder.generator.writeEndArray();
      }
      encoder.generator.writeEndArray();
    }

    @Override
    public Object read(Decoder decoder) {
      decoder.expectToken(JsonToken.START_ARRAY);
      Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
      int entryCount = 0;
      for (; decoder.advanceToElement(); entryCount++) {
        decoder.expectToken(JsonToken.START_ARRAY);
        Object key = readPairElement(decoder, keyCodec);
        entries.put(key, readPairElement(decoder, valueCodec));
        decoder.parser.nextToken();
        decoder.expectToken(JsonToken.END_ARRAY);
      }
      checkDecodedCount(entries.size(), entryCount);
      decoder.addOverhead(HASH_TABLE_OVERHEAD_BYTES + (long) HASH_NODE_BYTES * entryCount);
      return Collections.unmodifiableMap(entries);
    }

    @Override
    public Object getEmptyValue() {
      return Map.of();
    }

    @Override
    public Object createUnmodifiableView(Object value) {
      Map<?, ?> entries = (Map<?, ?>) value;
      if (!isContainer(valueCodec)) {
        return isImmutable(value) ? value : Collections.unmodifiableMap(entries);
      }
      Map<@Nullable Object, Object> views = new LinkedHashMap<>();
      entries.forEach((key, item) -> views.put(key, valueCodec.createUnmodifiableView(item)));
      return Collections.unmodifiableMap(views);
    }

    private static @Nullable Object readPairElement(Decoder decoder, ValueCodec codec) {
      if (!decoder.advanceToElement()) {
        throw new SchemaException("expected a pair of key and value, found a shorter array");
      }
      return decoder.readNullable(codec);
    }
  }

  /** The content, or null if empty. A field can therefore change between T and Optional of T. */
  record OptionalCodec(ValueCodec contentCodec) implements ValueCodec {
    @Override
    public void write(Encoder encoder, Object value) {
      Object content = ((Optional<?>) value).orElse(null);
      if (content instanceof Optional<?> nested && nested.isEmpty()) {
        throw new SchemaException(
            "an Optional of an empty Optional would read back as empty. Wrap the inner Optional in a record");
      }
      if (content == null) {
        encoder.writeNull();
      } else {
        contentCodec.write(encoder, content);
      }
    }

    @Override
    public Object read(Decoder decoder) {
      return Optional.of(contentCodec.read(decoder));
    }

    @Override
    public boolean acceptsKind(Cbor.Kind kind) {
      return contentCodec.acceptsKind(kind);
    }

    @Override
    public Object getEmptyValue() {
      return Optional.empty();
    }

    @Override
    public Object createUnmodifiableView(Object value) {
      return isContainer(contentCodec)
          ? ((Optional<?>) value).map(contentCodec::createUnmodifiableView)
          : value;
    }
  }

  /** Returns whether {@code value} is a collection or map, but none of the JDK's unmodifiable. */
  static boolean isModifiable(Object value) {
    return (value instanceof Collection || value instanceof Map)
        && !isImmutable(value)
        && !value.getClass().getName().startsWith("java.util.Collections$Unmodifiable");
  }

  private static boolean isImmutable(Object container) {
    return container.getClass().getName().startsWith("java.util.ImmutableCollections$");
  }

  private static boolean isContainer(ValueCodec codec) {
    return codec.acceptsKind(Cbor.Kind.ARRAY);
  }

  /** A set that compares by identity or by a comparator, or whose elements changed, can fail. */
  private static void checkDistinctKeys(Object container, Collection<?> keys, ValueCodec keyCodec) {
    if (keyCodec instanceof ScalarCodec
        && (HASHED_TYPES.contains(container.getClass()) || isImmutable(container))) {
      return;
    }
    if (keys.size() > 1 && new ObjectOpenHashSet<>(keys).size() != keys.size()) {
      throw new SchemaException(
          "the %s has equal elements or keys, so it could not be read back. Remove the duplicates, or use a List"
              .formatted(container.getClass().getName()));
    }
  }

  private static void checkDecodedCount(int distinctCount, int storedCount) {
    if (distinctCount != storedCount) {
      throw new SchemaException(
          "%s stored elements or keys decode to %s distinct values. Read them as a List, or with the code version that has the fields in which they differ"
              .formatted(storedCount, distinctCount));
    }
  }
}
