package dev.tidemark.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** The header in which a record of the ZODB storage keeps a serial (docs/agent.md). */
public final class ZodbRecords {
  /** The bytes {@code 00 'T' 'M' 'Z'}. */
  private static final int PREFIX = 0x00544d5a;

  /** It precedes the serial in the record of a blob. */
  private static final long BLOB_MARK = -1;

  /** It stands for the serial of the record's commit. */
  private static final long COMMIT_SERIAL = Long.MAX_VALUE;

  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
  private static final int MAX_MATCHED_BYTES = 96;

  /** PROTO, or MARK or GLOBAL in the protocols of Python 2. */
  private static final String PICKLE_START = "(?:\\x80[\\x02-\\x05]|\\(|c[\\w.-]+\\n)";

  /** Storage wrappers mark their records with a prefix such as {@code .z}. */
  private static final String WRAPPER_START = "\\.[a-z]";

  private static final Pattern RECORD_START = Pattern.compile(PICKLE_START + "|" + WRAPPER_START);
  private static final Pattern ROOT_START =
      Pattern.compile(PICKLE_START + ".*PersistentMapping|" + WRAPPER_START, Pattern.DOTALL);

  private ZodbRecords() {}

  /** Returns whether {@code data} starts like the root object of a ZODB database. */
  public static boolean startsLikeRoot(ByteBuffer data) {
    return hasHeader(data) ? hasRecordAfterHeader(data) : matchesAt(ROOT_START, data, 0);
  }

  /**
   * Returns whether {@code data}, which has the header, continues like a pickle or its wrapping.
   */
  public static boolean hasRecordAfterHeader(ByteBuffer data) {
    return matchesAt(RECORD_START, data, HEADER_BYTES);
  }

  private static boolean matchesAt(Pattern pattern, ByteBuffer data, int offset) {
    int length = Math.min(data.remaining() - offset, MAX_MATCHED_BYTES);
    return pattern
        .matcher(StandardCharsets.ISO_8859_1.decode(data.slice(data.position() + offset, length)))
        .lookingAt();
  }

  /** Returns whether the remaining bytes of {@code data} start with the header. */
  public static boolean hasHeader(ByteBuffer data) {
    return data.remaining() >= HEADER_BYTES && data.getInt(data.position()) == PREFIX;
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
