package dev.tidemark.protocol;

import dev.tidemark.base.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * An object's bytes as they are sent, logged, stored and cached. The committing client computes the
 * checksum, so it covers every hop. Outside a client it may be wrapped by {@link Compression}; its
 * data and references are read after expanding it.
 *
 * <pre>
 * crc32c:4 (of all that follows)  kind:4 bits  format:4 bits  referenceCount:varint  oid:varint ...  data
 * </pre>
 *
 * <p>A list with at least one OID is complete. An empty list is complete in format 3; in format 1
 * it means that the writer did not state the references.
 */
public final class Envelope {
  private static final byte FORMAT_PLAIN = 1;
  static final byte FORMAT_LZ4 = 2;
  private static final byte FORMAT_NO_REFERENCES = 3;
  private static final int FORMAT_BITS = 4;
  static final int HEADER_BYTES = Integer.BYTES + 1;

  private Envelope() {}

  /** Encodes an object whose references are unknown if {@code referencedOids} is empty. */
  public static byte[] encode(byte[] data, long[] referencedOids) {
    return encode(data, referencedOids, false);
  }

  /** With {@code complete}, an empty {@code referencedOids} states that there is no reference. */
  public static byte[] encode(byte[] data, long[] referencedOids, boolean complete) {
    return encode(ObjectKind.PLAIN, data, referencedOids, complete);
  }

  public static byte[] encode(
      ObjectKind kind, byte[] data, long[] referencedOids, boolean complete) {
    ByteBuffer oidVarints = ByteBuffer.allocate(Varints.MAX_BYTES * referencedOids.length);
    for (long oid : referencedOids) {
      Varints.put(oidVarints, oid);
    }
    return encode(kind, data, referencedOids.length, oidVarints.flip(), complete);
  }

  /** Consumes {@code oidVarints}, which holds {@code referenceCount} encoded OIDs. */
  public static byte[] encode(
      ObjectKind kind, byte[] data, int referenceCount, ByteBuffer oidVarints, boolean complete) {
    ByteBuffer count = ByteBuffer.allocate(Varints.MAX_BYTES);
    Varints.put(count, referenceCount);
    ByteBuffer envelope =
        ByteBuffer.allocate(HEADER_BYTES + count.position() + oidVarints.remaining() + data.length);
    byte format = complete && referenceCount == 0 ? FORMAT_NO_REFERENCES : FORMAT_PLAIN;
    envelope.putInt(0).put(encodeType(kind, format)).put(count.flip()).put(oidVarints).put(data);
    return envelope.putInt(0, computeChecksum(envelope.array())).array();
  }

  public static boolean isIntact(byte[] envelope) {
    return envelope.length > HEADER_BYTES
        && isKnownType(envelope[Integer.BYTES])
        && getChecksum(envelope) == computeChecksum(envelope);
  }

  /**
   * Verifies the envelope that fills {@code envelope} from index 0, without moving its position.
   */
  public static boolean isIntact(ByteBuffer envelope) {
    if (envelope.limit() <= HEADER_BYTES || !isKnownType(envelope.get(Integer.BYTES))) {
      return false;
    }
    CRC32C crc = new CRC32C();
    crc.update(envelope.duplicate().position(Integer.BYTES));
    return envelope.getInt(0) == (int) crc.getValue();
  }

  public static int getChecksum(byte[] envelope) {
    return ByteBuffer.wrap(envelope).getInt();
  }

  /** Returns a copy of the application's bytes from an intact envelope. */
  public static byte[] getData(byte[] envelope) {
    return Arrays.copyOfRange(
        envelope, viewData(ByteBuffer.wrap(envelope)).position(), envelope.length);
  }

  /**
   * Moves the position of {@code envelope} from its start to the application's bytes, and returns
   * it.
   */
  public static ByteBuffer viewData(ByteBuffer envelope) {
    skipHeader(envelope);
    for (long remaining = Varints.get(envelope); remaining > 0; remaining--) {
      Varints.get(envelope);
    }
    return envelope;
  }

  public static long[] getReferencedOids(byte[] envelope) {
    return getReferencedOids(ByteBuffer.wrap(envelope));
  }

  /** Reads the reference list of the envelope at the position of {@code envelope}, and moves it. */
  public static long[] getReferencedOids(ByteBuffer envelope) {
    long[] oids = new long[readReferenceCount(envelope)];
    for (int index = 0; index < oids.length; index++) {
      oids[index] = Varints.get(envelope);
    }
    return oids;
  }

  /**
   * Checks the reference list, and then decodes it on demand: its array may take eight times the
   * size of {@code envelope}.
   */
  public static LongStream streamReferencedOids(byte[] envelope) {
    ByteBuffer references = ByteBuffer.wrap(envelope);
    int count = readReferenceCount(references);
    var _ = viewData(ByteBuffer.wrap(envelope));
    return LongStream.range(0, count).map(_ -> Varints.get(references));
  }

  /** Like {@link #getReferencedOids(ByteBuffer)}, without an array. Returns the list's length. */
  public static int visitReferencedOids(ByteBuffer envelope, LongConsumer visitor) {
    int count = readReferenceCount(envelope);
    for (int index = 0; index < count; index++) {
      visitor.accept(Varints.get(envelope));
    }
    return count;
  }

  private static int readReferenceCount(ByteBuffer envelope) {
    long count = Varints.get(skipHeader(envelope));
    if (count < 0 || count > envelope.remaining()) {
      throw new IllegalArgumentException(
          "The envelope lists " + count + " references in " + envelope.remaining() + " bytes");
    }
    return (int) count;
  }

  /** Returns whether the envelope that fills {@code envelope} lists {@code count < 128} or more. */
  public static boolean hasReferences(ByteBuffer envelope, int count) {
    return Byte.toUnsignedInt(envelope.get(HEADER_BYTES)) >= count;
  }

  /** Returns whether an expanded envelope lists every object that its data refers to. */
  public static boolean hasCompleteReferences(byte[] envelope) {
    return getFormat(envelope[Integer.BYTES]) == FORMAT_NO_REFERENCES
        || Varints.get(skipHeader(ByteBuffer.wrap(envelope))) != 0;
  }

  private static ByteBuffer skipHeader(ByteBuffer envelope) {
    int format = getFormat(envelope.get(envelope.position() + Integer.BYTES));
    if (format != FORMAT_PLAIN && format != FORMAT_NO_REFERENCES) {
      throw new IllegalArgumentException("The object's compressed envelope is malformed");
    }
    return envelope.position(envelope.position() + HEADER_BYTES);
  }

  /** Returns the kind of an envelope, compressed or not. Any other bytes count as plain. */
  public static ObjectKind getKind(byte[] envelope) {
    int code = envelope.length > Integer.BYTES ? getKindCode(envelope[Integer.BYTES]) : -1;
    return ObjectKind.isKnownCode(code) ? ObjectKind.fromCode(code) : ObjectKind.PLAIN;
  }

  static byte encodeType(ObjectKind kind, byte format) {
    return (byte) (kind.getCode() << FORMAT_BITS | format);
  }

  /** Returns the format in the byte that follows the checksum. */
  static int getFormat(byte type) {
    return type & ((1 << FORMAT_BITS) - 1);
  }

  private static int getKindCode(byte type) {
    return Byte.toUnsignedInt(type) >> FORMAT_BITS;
  }

  private static boolean isKnownType(byte type) {
    int format = getFormat(type);
    return format >= FORMAT_PLAIN
        && format <= FORMAT_NO_REFERENCES
        && ObjectKind.isKnownCode(getKindCode(type));
  }

  static int computeChecksum(byte[] envelope) {
    CRC32C crc = new CRC32C();
    crc.update(envelope, Integer.BYTES, envelope.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
