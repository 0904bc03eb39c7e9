package dev.tidemark.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored fields of one record instance that its Java type lacks, because another code version
 * wrote them. They follow the decoded instance wherever the application stores it.
 *
 * <p>A new instance that replaces a nested record or a map value may be its modified copy or a
 * different record. If the replaced one has unknown fields, the write is refused unless the two are
 * equal, or {@link #copyFields} or {@link #clearFields} says which it is.
 */
public final class UnknownFields {
  /** A record has no room for the fields, so a weak identity map attaches them. */
  private static final Cache<Object, UnknownFields> BY_INSTANCE =
      Caffeine.newBuilder().weakKeys().build();

  final Class<?> type;

  /** The CBOR of each field. Nobody modifies the map. */
  final Map<String, Bytes> values;

  private UnknownFields(Class<?> type, Map<String, Bytes> values) {
    this.type = type;
    this.values = values;
  }

  /**
   * Returns a record that equals {@code modified} and has the unknown fields of {@code original}.
   * Store the result, not {@code modified}.
   *
   * @throws IllegalArgumentException if the two have different classes
   */
  public static <T extends Record> T copyFields(T original, T modified) {
    if (original.getClass() != modified.getClass()) {
      throw new IllegalArgumentException(
          "original is a %s, but modified is a %s"
              .formatted(original.getClass().getName(), modified.getClass().getName()));
    }
    UnknownFields fields = find(original);
    return createCopy(modified, fields == null ? Map.of() : fields.values);
  }

  /**
   * Returns a record that equals {@code value}, has no unknown fields, and inherits none from the
   * record that it replaces. Store the result, not {@code value}.
   */
  public static <T extends Record> T clearFields(T value) {
    return createCopy(value, Map.of());
  }

  static @Nullable UnknownFields find(Object instance) {
    return BY_INSTANCE.getIfPresent(instance);
  }

  /** Attaches {@code values} to an {@code instance} that no other thread has seen. */
  static UnknownFields attachFields(Object instance, Map<String, Bytes> values) {
    UnknownFields fields = new UnknownFields(instance.getClass(), values);
    RecordShape.getInstance(instance.getClass()).mayHaveUnknownFields = true;
    BY_INSTANCE.put(instance, fields);
    return fields;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof UnknownFields fields
        && type == fields.type
        && values.equals(fields.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  /** Copies {@code value}, because other transactions may share that instance. */
  @SuppressWarnings("unchecked")
  private static <T extends Record> T createCopy(T value, Map<String, Bytes> values) {
    RecordShape shape = RecordShape.getInstance(value.getClass());
    @Nullable Object[] components = shape.getComponents(value);
    shape.checkReconstructible(value, components);
    T copy = (T) shape.createInstance(components);
    attachFields(copy, values);
    return copy;
  }
}
