package dev.tidemark.transport.control;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.VersionRange;
import dev.tidemark.protocol.wire.Preamble;

/** A control request that failed. */
public final class ControlException extends RuntimeException {
  private final ErrorCode code;

  public ControlException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns the server's code, or {@code UNAVAILABLE} after a timeout or a closed connection. */
  public ErrorCode getCode() {
    return code;
  }

  /** Returns whether a server answered, but a certificate, a user or the protocol was refused. */
  public boolean isAccessRefused() {
    String message = String.valueOf(getMessage());
    return code == ErrorCode.PERMISSION_DENIED
        || message.contains(VersionRange.MISMATCH_PREFIX)
        || message.contains(Preamble.WRONG_MAGIC_REASON);
  }
}
