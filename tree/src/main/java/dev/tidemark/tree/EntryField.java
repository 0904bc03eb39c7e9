package dev.tidemark.tree;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive elements of an entry, from which a {@linkplain DependentReads dependent read} takes
 * its key or OID. Types are strings with one character for each element.
 *
 * <pre>
 * i  integer  0x20 + n, or 0x1f - n if negative; then the n significant bytes, big-endian
 * s  string   bytes other than 00; then 00
 * </pre>
 *
 * @param skippedTypes the elements of {@code part} that precede the field
 */
public record EntryField(Part part, String skippedTypes, String types) {
  public static final String INTEGER = "i";
  public static final String STRING = "s";

  /** The first OID that an entry refers to, as an integer. */
  public static final EntryField FIRST_REFERENCE = new EntryField(Part.REFERENCE, "", INTEGER);

  private static final int ZERO_MARKER = 0x20;

  /** The wire carries the ordinal: append only. */
  public enum Part {
    KEY,
    VALUE,
    REFERENCE
  }

  public EntryField {
    checkTypes(skippedTypes);
    checkTypes(types);
  }

  /** Returns the field's bytes, or null if {@code entry} has no such elements. */
  public byte @Nullable [] readBytes(TreeEntry entry) {
    byte[] source =
        switch (part) {
          case KEY -> entry.key();
          case VALUE -> entry.value();
          case REFERENCE -> encodeFirstOid(entry.referencedOids());
        };
    int start = skipElements(source, 0, skippedTypes);
    int end = skipElements(source, start, types);
    return end > source.length ? null : Arrays.copyOfRange(source, start, end);
  }

  /** Returns the field as an OID, or a negative number unless it is one such integer. */
  public long readOid(TreeEntry entry) {
    byte[] bytes = types.equals(INTEGER) ? readBytes(entry) : null;
    if (bytes == null || bytes[0] < ZERO_MARKER) {
      return -1;
    }
    long oid = 0;
    for (int index = 1; index < bytes.length; index++) {
      oid = (oid << Byte.SIZE) | Byte.toUnsignedInt(bytes[index]);
    }
    return oid;
  }

  int getMaxBytes() {
    return 1 + 2 * MapWrite.getMaxBytes(null) + skippedTypes.length() + types.length();
  }

  @SuppressWarnings("EnumOrdinal")
  void write(ByteBuffer output) {
    output.put((byte) part.ordinal());
    MapWrite.putBytes(output, skippedTypes.getBytes(StandardCharsets.US_ASCII));
    MapWrite.putBytes(output, types.getBytes(StandardCharsets.US_ASCII));
  }

  static EntryField read(ByteBuffer input) {
    int ordinal = Byte.toUnsignedInt(input.get());
    if (ordinal >= Part.values().length) {
      throw new IllegalArgumentException("A field has the unknown part " + ordinal);
    }
    return new EntryField(
        Part.values()[ordinal],
        new String(MapWrite.getBytes(input), StandardCharsets.US_ASCII),
        new String(MapWrite.getBytes(input), StandardCharsets.US_ASCII));
  }

  static void checkTypes(String types) {
    for (int index = 0; index < types.length(); index++) {
      if (types.charAt(index) != 'i' && types.charAt(index) != 's') {
        throw new IllegalArgumentException(
            "The element types %s may contain only i and s".formatted(types));
      }
    }
  }

  /** Returns the offset after the elements, which exceeds {@code source.length} if it lacks one. */
  static int skipElements(byte[] source, int start, String types) {
    int offset = start;
    for (int index = 0; index < types.length(); index++) {
      if (offset >= source.length) {
        return source.length + 1;
      }
      if (types.charAt(index) == 'i') {
        int marker = source[offset] - ZERO_MARKER;
        offset += marker < 0 ? ~marker : marker;
      } else {
        while (offset < source.length && source[offset] != 0) {
          offset++;
        }
      }
      offset++;
    }
    return offset;
  }

  private static byte[] encodeFirstOid(long[] oids) {
    if (oids.length == 0) {
      return new byte[0];
    }
    int length = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(oids[0]), Byte.SIZE);
    byte[] padded = ByteBuffer.allocate(1 + Long.BYTES).putLong(1, oids[0]).array();
    padded[Long.BYTES - length] = (byte) (ZERO_MARKER + length);
    return Arrays.copyOfRange(padded, Long.BYTES - length, padded.length);
  }
}
