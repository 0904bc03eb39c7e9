package dev.tidemark.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a server can tell about an object of the typed layer without a CBOR parser. The methods read
 * the remaining bytes of their argument, and do not move its position.
 *
 * <pre>
 * tag 55799  [formatVersion, typeName, ...]
 * </pre>
 */
public final class TypedData {
  private static final int SELF_DESCRIBED_TAG = 0xd9d9f7;
  private static final int ARRAY_INDEX = 3;
  private static final byte ARRAY_WITHOUT_HASHES = (byte) 0x83;
  private static final int VERSION_INDEX = 4;
  private static final int ARGUMENT_MASK = 0x1f;
  private static final int NAME_INDEX = 5;
  private static final int UNSIGNED_TYPE = 0;
  private static final int TEXT_TYPE = 0x60;
  private static final int ARRAY_TYPE = 0x80;
  private static final int ONE_BYTE_LENGTH = 24;

  /** The encoding of CBOR's tag 39, which precedes every reference. */
  private static final short REFERENCE_TAG = (short) 0xd827;

  private TypedData() {}

  /** Returns null if the data is no typed object, or its type's name exceeds 255 bytes. */
  public static @Nullable String findTypeName(ByteBuffer data) {
    return readTypeName(data.slice());
  }

  /** Returns whether both are typed objects, and differ in their type or in their former types. */
  public static boolean haveDifferentTypes(ByteBuffer first, ByteBuffer second) {
    String firstName = findTypeName(first);
    String secondName = findTypeName(second);
    return firstName != null
        && secondName != null
        && !(firstName.equals(secondName)
            && viewFormerTypes(first).equals(viewFormerTypes(second)));
  }

  /** Returns the encoded elements of the second array after the name, or none if it is absent. */
  private static ByteBuffer viewFormerTypes(ByteBuffer data) {
    ByteBuffer bytes = data.slice();
    var _ = readTypeName(bytes);
    if (bytes.get(ARRAY_INDEX) == ARRAY_WITHOUT_HASHES) {
      return bytes.slice(0, 0);
    }
    var _ = readIntegerArray(bytes.limit(bytes.capacity()));
    return readIntegerArray(bytes);
  }

  private static ByteBuffer readIntegerArray(ByteBuffer bytes) {
    long count = readArgument(bytes);
    int start = bytes.position();
    for (; count > 0 && bytes.hasRemaining(); count--) {
      var _ = readArgument(bytes);
    }
    return bytes.slice(start, bytes.position() - start);
  }

  /** Reads the head of a CBOR item, as far as {@code bytes} has it. */
  private static long readArgument(ByteBuffer bytes) {
    int code = bytes.hasRemaining() ? bytes.get() & ARGUMENT_MASK : 0;
    if (code < ONE_BYTE_LENGTH) {
      return code;
    }
    long argument = 0;
    for (int count = 1 << (code - ONE_BYTE_LENGTH); count > 0 && bytes.hasRemaining(); count--) {
      argument = argument << Byte.SIZE | Byte.toUnsignedInt(bytes.get());
    }
    return argument;
  }

  /** Leaves the position and the limit of {@code bytes}, a slice, at the end of the name. */
  private static @Nullable String readTypeName(ByteBuffer bytes) {
    // After an array head or a version of several bytes, a parser finds the name at another index.
    if (bytes.limit() <= NAME_INDEX + 1
        || bytes.getInt(0) >>> Byte.SIZE != SELF_DESCRIBED_TAG
        || !isOneByteHead(bytes.get(ARRAY_INDEX), ARRAY_TYPE)
        || !isOneByteHead(bytes.get(VERSION_INDEX), UNSIGNED_TYPE)) {
      return null;
    }
    int length = Byte.toUnsignedInt(bytes.position(NAME_INDEX).get()) - TEXT_TYPE;
    if (length < 0 || length > ONE_BYTE_LENGTH) {
      return null;
    }
    length = length == ONE_BYTE_LENGTH ? Byte.toUnsignedInt(bytes.get()) : length;
    return length > bytes.remaining()
        ? null
        : UTF_8.decode(bytes.limit(bytes.position() + length)).toString();
  }

  private static boolean isOneByteHead(byte head, int majorType) {
    int argument = Byte.toUnsignedInt(head) - majorType;
    return argument >= 0 && argument < ONE_BYTE_LENGTH;
  }

  /** Returns whether the data is a typed object that cannot hold a reference. */
  public static boolean lacksReferences(ByteBuffer data) {
    if (findTypeName(data) == null) {
      return false;
    }
    for (int index = data.position(); index + Short.BYTES <= data.limit(); index++) {
      if (data.getShort(index) == REFERENCE_TAG) {
        return false;
      }
    }
    return true;
  }
}
