package dev.tidemark.objects;

import org.jspecify.annotations.Nullable;

/** Converts the non-null values of one Java type to and from CBOR. Thread-safe. */
interface ValueCodec {
  /**
   * Writes {@code value}.
   *
   * @param previous the value that it replaces, if that may hold unknown fields
   */
  void write(Encoder encoder, Object value, @Nullable Object previous);

  /** Reads the value that starts at the current token, and stops at its last token. */
  Object read(Decoder decoder);

  /** Returns the value of a field that is absent or null in the stored object. */
  default @Nullable Object getEmptyValue() {
    return null;
  }
}
