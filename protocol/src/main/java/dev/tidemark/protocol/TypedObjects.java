package dev.tidemark.protocol;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;

/**
 * The part of a typed object's CBOR header that servers read. Each method reads {@code data} from
 * its position, and does not move it.
 *
 * <pre>
 * tag 55799  [formatVersion, typeName, [hash, ...], [hash, ...], [39(collectionOid), ...], {fields}]
 * </pre>
 */
public final class TypedObjects {
  public static final long NO_COLLECTION = -1;

  /** The CBOR tag of a referenced OID. */
  public static final int REFERENCE_TAG = 39;

  // CBOR's major types.
  private static final int BYTE_STRING_TYPE = 2;
  private static final int TEXT_STRING_TYPE = 3;
  private static final int TAG_TYPE = 6;

  private static final int INDEFINITE_LENGTH = 31;

  // The tag, and an array of 3, 5 or 6 elements.
  private static final int SHORT_PREFIX = 0xd9d9f783;
  private static final int LONG_PREFIX = 0xd9d9f785;
  private static final int MEMBER_PREFIX = 0xd9d9f786;

  /** {@code tag 55799 [1, "tidemark.Collection",} */
  private static final byte[] COLLECTION_PREFIX =
      "\331\331\367\203\001\163tidemark.Collection".getBytes(StandardCharsets.ISO_8859_1);

  /** The first byte of a non-negative integer key is this plus the integer's length. */
  private static final int ZERO_KEY = 0x20;

  private TypedObjects() {}

  public static boolean isTypedObject(ByteBuffer data) {
    return hasPrefix(data, SHORT_PREFIX) || hasPrefix(data, LONG_PREFIX) || isMember(data);
  }

  /** Returns whether {@code data} is a member of an indexed collection. */
  public static boolean isMember(ByteBuffer data) {
    return hasPrefix(data, MEMBER_PREFIX);
  }

  /** Returns the OID of the definitions of a member's collection, or {@link #NO_COLLECTION}. */
  public static long findCollectionOid(ByteBuffer data) {
    if (!isMember(data)) {
      return NO_COLLECTION;
    }
    ByteBuffer input = data.slice().position(Integer.BYTES);
    try {
      var _ = readArgument(input); // formatVersion
      int nameBytes = Math.toIntExact(readArgument(input));
      input.position(input.position() + nameBytes);
      skipIntegerArray(input);
      skipIntegerArray(input);
      var _ = readArgument(input); // The length of the membership array.
      var _ = readArgument(input); // The reference tag.
      return readArgument(input);
    } catch (BufferUnderflowException | IllegalArgumentException | ArithmeticException _) {
      return NO_COLLECTION; // An application's own bytes may have the same prefix.
    }
  }

  /** Returns whether {@code data} holds the definitions of an indexed collection. */
  public static boolean isCollection(ByteBuffer data) {
    int length = COLLECTION_PREFIX.length;
    return data.remaining() > length
        && data.slice(data.position(), length).equals(ByteBuffer.wrap(COLLECTION_PREFIX));
  }

  /** Returns the OID of each reference in {@code data}, in order, if that is a typed object. */
  public static LongStream streamReferences(ByteBuffer data) {
    if (!isTypedObject(data)) {
      return LongStream.empty();
    }
    ByteBuffer input = data.slice();
    LongStream.Builder oids = LongStream.builder();
    try {
      while (input.hasRemaining()) {
        int initialByte = Byte.toUnsignedInt(input.get(input.position()));
        int majorType = initialByte >> 5;
        long argument = readArgument(input);
        if (majorType == TAG_TYPE && argument == REFERENCE_TAG) {
          oids.add(readArgument(input));
        }
        // The chunks of a string of indefinite length are items of their own.
        if ((majorType == BYTE_STRING_TYPE || majorType == TEXT_STRING_TYPE)
            && (initialByte & 0x1f) != INDEFINITE_LENGTH) {
          input = input.slice().position(Math.toIntExact(argument));
        }
      }
      return oids.build().filter(oid -> oid >= 0 && oid <= Limits.MAX_OID);
    } catch (BufferUnderflowException | IllegalArgumentException | ArithmeticException _) {
      return LongStream.empty(); // An application's own bytes may have the same prefix.
    }
  }

  /** Returns the reason for the refusal of a byte-level write of the member {@code oid}. */
  public static String describeBypass(long oid, long collectionOid) {
    return "Object %s is or would be a member of the indexed collection %s, whose indexes a byte-level write bypasses. Write or delete it through an ObjectTransaction"
        .formatted(oid, collectionOid);
  }

  /** Returns the reason for the refusal of a byte-level write of the protected {@code oid}. */
  public static String describeBypass(long oid) {
    return "Object %s is a member or another part of an indexed collection, whose indexes a byte-level write bypasses. Write or delete members through an ObjectTransaction"
        .formatted(oid);
  }

  /** Returns the key of the member {@code oid} in its collection's map of members. */
  public static byte[] encodeMemberKey(long oid) {
    int length = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(oid), Byte.SIZE);
    byte[] key = new byte[1 + length];
    key[0] = (byte) (ZERO_KEY + length);
    for (int index = 0; index < length; index++) {
      key[length - index] = (byte) (oid >> (Byte.SIZE * index));
    }
    return key;
  }

  private static boolean hasPrefix(ByteBuffer data, int prefix) {
    return data.remaining() > Integer.BYTES && data.getInt(data.position()) == prefix;
  }

  private static void skipIntegerArray(ByteBuffer input) {
    for (long count = readArgument(input); count > 0; count--) {
      var _ = readArgument(input);
    }
  }

  /** Reads the head of a CBOR item, and returns its value, length or tag number. */
  private static long readArgument(ByteBuffer input) {
    int information = input.get() & 0x1f;
    return switch (information) {
      case 24 -> Byte.toUnsignedLong(input.get());
      case 25 -> Short.toUnsignedLong(input.getShort());
      case 26 -> Integer.toUnsignedLong(input.getInt());
      case 27 -> input.getLong();
      default -> information;
    };
  }
}
