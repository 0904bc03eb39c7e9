package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.VersionRange;
import java.nio.ByteBuffer;

/**
 * The first bytes that each end sends. Their layout is the same in every version from 3 on.
 *
 * <pre>
 * "TDMK"  maxVersion:2  minVersion:2
 * </pre>
 *
 * Until it has read the remote preamble, an end sends only what all its versions encode alike.
 */
public final class Preamble {
  public static final VersionRange SUPPORTED_VERSIONS = new VersionRange(3, 3);
  public static final int BYTES = Integer.BYTES + 2 * Short.BYTES;

  /** Also the result of a connection without TLS to a server that requires it. */
  public static final String WRONG_MAGIC_REASON =
      "The remote end does not speak the Tidemark protocol, or only one end uses TLS";

  private static final int MAGIC = 0x54444d4b;

  /** The preamble of a lower version ends after {@code maxVersion}. */
  private static final int FIRST_VERSION_WITH_RANGE = 3;

  private Preamble() {}

  public static void write(ByteBuffer output) {
    output.putInt(MAGIC);
    output.putShort((short) SUPPORTED_VERSIONS.max()).putShort((short) SUPPORTED_VERSIONS.min());
  }

  /**
   * Consumes and checks the preamble; returns false if it has not arrived completely.
   *
   * @throws MalformedFrameException if the two ends have no version in common
   */
  public static boolean read(ByteBuffer input) {
    if (input.remaining() < BYTES - Short.BYTES) {
      return false;
    }
    if (input.getInt(input.position()) != MAGIC) {
      throw new MalformedFrameException(WRONG_MAGIC_REASON);
    }
    int maxVersion = Short.toUnsignedInt(input.getShort(input.position() + Integer.BYTES));
    int minVersion = maxVersion;
    if (maxVersion >= FIRST_VERSION_WITH_RANGE) {
      if (input.remaining() < BYTES) {
        return false;
      }
      minVersion = Short.toUnsignedInt(input.getShort(input.position() + BYTES - Short.BYTES));
    }
    String mismatch = SUPPORTED_VERSIONS.findMismatch(new VersionRange(minVersion, maxVersion));
    if (mismatch != null) {
      throw new MalformedFrameException(ErrorCode.UNSUPPORTED_VERSION, mismatch);
    }
    input.position(input.position() + BYTES);
    return true;
  }
}
