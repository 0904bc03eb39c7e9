package dev.tidemark.objects;

/**
 * Stores an immutable type {@code T} as a scalar type {@code S}, such as {@code String} or {@code
 * Bytes}. Name the implementation in {@link StoredField#converter}. It is thread-safe, has a
 * constructor without parameters, and implements this interface directly. A value that does not
 * convert back to an equal one is refused.
 */
public interface ValueConverter<T, S> {
  S convertToStored(T value);

  T convertFromStored(S stored);
}
