package dev.tidemark.protocol;

import java.nio.ByteBuffer;

/** The header in which a record of the ZODB storage keeps a serial (docs/agent.md). */
public final class ZodbRecords {
  /** The bytes {@code 00 'T' 'M' 'Z'}. */
  private static final int PREFIX = 0x00544d5a;

  /** It precedes the serial in the record of a blob. */
  private static final long BLOB_MARK = -1;

  /** It stands for the serial of the record's commit. */
  private static final long COMMIT_SERIAL = Long.MAX_VALUE;

  private ZodbRecords() {}

  /** Returns whether the remaining bytes of {@code data} start with the header. */
  public static boolean hasHeader(ByteBuffer data) {
    return data.remaining() >= Integer.BYTES + Long.BYTES && data.getInt(data.position()) == PREFIX;
  }

  /** Returns whether {@code data}, which has the header, is the record of a blob. */
  public static boolean isBlob(ByteBuffer data) {
    return data.getLong(data.position() + Integer.BYTES) == BLOB_MARK;
  }

  /** Returns a copy of {@code data}, which has the header, that takes the serial of its commit. */
  public static byte[] clearSerial(byte[] data) {
    ByteBuffer record = ByteBuffer.wrap(data.clone());
    return record.putLong(Integer.BYTES + (isBlob(record) ? Long.BYTES : 0), COMMIT_SERIAL).array();
  }
}
