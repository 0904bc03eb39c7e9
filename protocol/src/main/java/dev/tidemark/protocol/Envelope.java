package dev.tidemark.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * An object's bytes as they are sent, logged, stored and cached. The committing client computes the
 * checksum, so it covers every hop. Outside a client it may be wrapped by {@link Compression}; its
 * data and references are read after expanding it.
 *
 * <pre>
 * crc32c:4 (of all that follows)  format:1  referenceCount:varint  oid:varint ...  data
 * </pre>
 */
public final class Envelope {
  private static final byte FORMAT_PLAIN = 1;
  static final byte FORMAT_LZ4 = 2;
  static final int HEADER_BYTES = Integer.BYTES + 1;

  private Envelope() {}

  public static byte[] encode(byte[] data, long[] referencedOids) {
    ByteBuffer references = ByteBuffer.allocate(Varints.MAX_BYTES * (referencedOids.length + 1));
    Varints.put(references, referencedOids.length);
    for (long oid : referencedOids) {
      Varints.put(references, oid);
    }
    ByteBuffer envelope = ByteBuffer.allocate(HEADER_BYTES + references.position() + data.length);
    envelope.putInt(0).put(FORMAT_PLAIN).put(references.flip()).put(data);
    return envelope.putInt(0, computeChecksum(envelope.array())).array();
  }

  public static boolean isIntact(byte[] envelope) {
    return envelope.length > HEADER_BYTES
        && isKnownFormat(envelope[Integer.BYTES])
        && getChecksum(envelope) == computeChecksum(envelope);
  }

  /**
   * Verifies the envelope that fills {@code envelope} from index 0, without moving its position.
   */
  public static boolean isIntact(ByteBuffer envelope) {
    if (envelope.limit() <= HEADER_BYTES || !isKnownFormat(envelope.get(Integer.BYTES))) {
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
    ByteBuffer buffer = skipHeader(ByteBuffer.wrap(envelope));
    return LongStream.range(0, Varints.get(buffer)).map(_ -> Varints.get(buffer)).toArray();
  }

  private static ByteBuffer skipHeader(ByteBuffer envelope) {
    if (envelope.get(envelope.position() + Integer.BYTES) != FORMAT_PLAIN) {
      throw new IllegalArgumentException("The object's compressed envelope is malformed");
    }
    return envelope.position(envelope.position() + HEADER_BYTES);
  }

  private static boolean isKnownFormat(byte format) {
    return format == FORMAT_PLAIN || format == FORMAT_LZ4;
  }

  static int computeChecksum(byte[] envelope) {
    CRC32C crc = new CRC32C();
    crc.update(envelope, Integer.BYTES, envelope.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
