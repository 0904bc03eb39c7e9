package dev.tidemark.transport.control;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.VersionRange;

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

  /** Returns whether a server answered, but a certificate, a user or a version was refused. */
  public boolean isAccessRefused() {
    return code == ErrorCode.PERMISSION_DENIED
        || String.valueOf(getMessage()).contains(VersionRange.MISMATCH_PREFIX);
  }
}
