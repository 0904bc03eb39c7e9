package dev.tidemark.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The content of an object of kind {@link ObjectKind#BLOB}. Its reference list is {@code
 * chunkOids}.
 *
 * <pre>
 * version:1  sizeBytes:8  chunkBytes:4  inlineData
 * </pre>
 *
 * @param chunkBytes the size of every chunk but the last
 * @param inlineData all bytes of a blob without chunks
 */
public record BlobManifest(long sizeBytes, int chunkBytes, long[] chunkOids, byte[] inlineData) {
  /** The label of the commits that only write or delete chunks and uploads. */
  public static final String LABEL = "tidemark blob chunks";

  public static final long MAX_SIZE_BYTES = 64L << 30;

  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

  public byte[] encodeEnvelope() {
    ByteBuffer data = ByteBuffer.allocate(HEADER_BYTES + inlineData.length);
    data.put(VERSION).putLong(sizeBytes).putInt(chunkBytes).put(inlineData);
    return Envelope.encode(ObjectKind.BLOB, data.array(), chunkOids, true);
  }

  /**
   * Decodes the data and the reference list of a blob's object.
   *
   * @throws IllegalArgumentException if they are malformed or contradict each other
   */
  public static BlobManifest decode(byte[] data, long[] chunkOids) {
    if (data.length < HEADER_BYTES || data[0] != VERSION) {
      throw new IllegalArgumentException("The blob's manifest is not of version " + VERSION);
    }
    ByteBuffer header = ByteBuffer.wrap(data).position(1);
    long sizeBytes = header.getLong();
    int chunkBytes = header.getInt();
    byte[] inlineData = Arrays.copyOfRange(data, HEADER_BYTES, data.length);
    if (chunkBytes <= 0
        || (chunkOids.length == 0
            ? inlineData.length != sizeBytes
            : Math.ceilDiv(sizeBytes, chunkBytes) != chunkOids.length)) {
      throw new IllegalArgumentException(
          "The blob's manifest has sizeBytes=%s and chunkBytes=%s, but %s chunks and %s inline bytes"
              .formatted(sizeBytes, chunkBytes, chunkOids.length, inlineData.length));
    }
    return new BlobManifest(sizeBytes, chunkBytes, chunkOids, inlineData);
  }
}
