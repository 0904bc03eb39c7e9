package dev.tidemark.client;

import dev.tidemark.protocol.ErrorCode;

/** A server refused a request for a reason that a retry does not remove. Nothing was saved. */
public final class RefusedException extends TidemarkException {
  private final ErrorCode code;

  public RefusedException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns the reason, such as {@code DISK_FULL} or {@code PERMISSION_DENIED}. */
  public ErrorCode getCode() {
    return code;
  }
}
