package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.ErrorCode;

/** The remote end sent bytes that must close its connection. */
public final class MalformedFrameException extends RuntimeException {
  private final ErrorCode code;

  public MalformedFrameException(String reason) {
    this(ErrorCode.MALFORMED_FRAME, reason);
  }

  MalformedFrameException(ErrorCode code, String reason) {
    super(reason, null, false, false);
    this.code = code;
  }

  /** Returns the code for the {@code Goodbye} message. */
  public ErrorCode getCode() {
    return code;
  }
}
