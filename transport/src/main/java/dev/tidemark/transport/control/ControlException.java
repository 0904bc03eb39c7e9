package dev.tidemark.transport.control;

import dev.tidemark.protocol.ErrorCode;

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
}
