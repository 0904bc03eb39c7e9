package dev.tidemark.protocol;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What garbage collection needs of the object {@link Limits#CLIENT_STATE_OID}. {@code state.py} in
 * the Python package defines its format.
 *
 * @param isCopying whether the database has only copied transactions
 * @param isMounted whether other databases may refer to it
 */
public record ZodbState(boolean isCopying, boolean isMounted) {
  private static final byte VERSION = 1;
  private static final int ENCODED_BYTES = 36;
  private static final int COPYING_OFFSET = 1;
  private static final int MOUNTED_OFFSET = 35;

  /** Returns null if the remaining bytes of {@code data} have an unknown format. */
  public static @Nullable ZodbState tryDecode(ByteBuffer data) {
    ByteBuffer fields = data.slice();
    return fields.remaining() == ENCODED_BYTES && fields.get(0) == VERSION
        ? new ZodbState(fields.get(COPYING_OFFSET) != 0, fields.get(MOUNTED_OFFSET) != 0)
        : null;
  }

  /** The other fields get the values of a new database. */
  public byte[] encode() {
    byte[] data = new byte[ENCODED_BYTES];
    data[0] = VERSION;
    data[COPYING_OFFSET] = (byte) (isCopying ? 1 : 0);
    data[MOUNTED_OFFSET] = (byte) (isMounted ? 1 : 0);
    return data;
  }
}
