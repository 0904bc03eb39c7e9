package dev.tidemark.objects;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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
  private ContainerCodecs() {}

  /** An array of the elements, in iteration order. */
  record CollectionCodec(ValueCodec elementCodec, boolean isSet) implements ValueCodec {
    @Override
    public void write(Encoder encoder, Object value, @Nullable Object previous) {
      Collection<?> elements = (Collection<?>) value;
      encoder.generator.writeStartArray(elements, elements.size());
      for (Object element : elements) {
        encoder.writeNullable(elementCodec, element, null);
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
        return Collections.unmodifiableList(elements);
      }
      Set<@Nullable Object> distinctElements = new LinkedHashSet<>(elements);
      checkDistinct(distinctElements.size(), elements.size());
      return Collections.unmodifiableSet(distinctElements);
    }

    @Override
    public Object getEmptyValue() {
      return isSet ? Set.of() : List.of();
    }
  }

  /** An array of {@code [key, value]} pairs, in iteration order. */
  record MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) implements ValueCodec {
    @Override
    public void write(Encoder encoder, Object value, @Nullable Object previous) {
      Map<?, ?> entries = (Map<?, ?>) value;
      encoder.generator.writeStartArray(entries, entries.size());
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        Object key = entry.getKey();
        encoder.generator.writeStartArray(entry, 2);
        encoder.writeNullable(keyCodec, key, null);
        encoder.writeNullable(
            valueCodec,
            entry.getValue(),
            key != null && previous instanceof Map<?, ?> replaced ? replaced.get(key) : null);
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
        decoder.expectToken(JsonToken.START_ARRAY).nextToken();
        Object key = decoder.readNullable(keyCodec);
        decoder.parser.nextToken();
        entries.put(key, decoder.readNullable(valueCodec));
        decoder.parser.nextToken();
        decoder.expectToken(JsonToken.END_ARRAY);
      }
      checkDistinct(entries.size(), entryCount);
      return Collections.unmodifiableMap(entries);
    }

    @Override
    public Object getEmptyValue() {
      return Map.of();
    }
  }

  /** The content, or null if empty. A field can therefore change between T and Optional of T. */
  record OptionalCodec(ValueCodec contentCodec) implements ValueCodec {
    @Override
    public void write(Encoder encoder, Object value, @Nullable Object previous) {
      encoder.writeNullable(
          contentCodec,
          ((Optional<?>) value).orElse(null),
          previous instanceof Optional<?> replaced ? replaced.orElse(null) : null);
    }

    @Override
    public Object read(Decoder decoder) {
      return Optional.of(contentCodec.read(decoder));
    }

    @Override
    public Object getEmptyValue() {
      return Optional.empty();
    }
  }

  /** Returns whether {@code value} and the containers in it are the JDK's unmodifiable ones. */
  static boolean isUnmodifiable(@Nullable Object value) {
    return switch (value) {
      case Optional<?> optional -> isUnmodifiable(optional.orElse(null));
      case Collection<?> elements -> hasUnmodifiableClass(elements) && areUnmodifiable(elements);
      case Map<?, ?> entries ->
          hasUnmodifiableClass(entries)
              && areUnmodifiable(entries.keySet())
              && areUnmodifiable(entries.values());
      case null, default -> true;
    };
  }

  private static boolean areUnmodifiable(Collection<?> elements) {
    return elements.stream().allMatch(ContainerCodecs::isUnmodifiable);
  }

  private static boolean hasUnmodifiableClass(Object container) {
    String name = container.getClass().getName();
    return name.startsWith("java.util.ImmutableCollections$")
        || name.startsWith("java.util.Collections$Unmodifiable");
  }

  private static void checkDistinct(int distinctCount, int storedCount) {
    if (distinctCount != storedCount) {
      throw new SchemaException(
          "%s stored keys decode to %s distinct values; they differ in a field that this code version lacks"
              .formatted(storedCount, distinctCount));
    }
  }
}
