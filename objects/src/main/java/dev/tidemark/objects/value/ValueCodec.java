package dev.tidemark.objects.value;

import dev.tidemark.objects.codec.Cbor;
import org.jspecify.annotations.Nullable;

/**
 * Converts the non-null values of one Java type to and from CBOR. Thread-safe.
 *
 * <p>Every codec follows one rule: {@link #write} throws unless {@link #read} gives an equal value,
 * and {@link #read} throws unless its result represents the stored value exactly.
 */
public interface ValueCodec {
  void write(Encoder encoder, Object value);

  /** Reads the value that starts at the current token, and stops at its last token. */
  Object read(Decoder decoder);

  /** Returns whether this type reads any stored value of {@code kind}. */
  default boolean acceptsKind(Cbor.Kind kind) {
    return kind == Cbor.Kind.MAP;
  }

  /** Returns 0, false or an empty container for a type that has no null, or else null. */
  default @Nullable Object getEmptyValue() {
    return null;
  }

  /** Returns the value of the null at the current token. */
  default @Nullable Object readNull(Decoder decoder) {
    return getEmptyValue();
  }

  /** Returns {@code value} as unmodifiable as {@link #read} would. */
  default Object createUnmodifiableView(Object value) {
    return value;
  }
}
