package dev.tidemark.server.commit.spool;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;

/** The spool cannot take a request, which is therefore refused. */
public final class SpoolException extends Exception {
  private static final long serialVersionUID = 1;

  /** The request is sent again, and may be large. */
  private static final int RETRY_AFTER_MILLIS = 100;

  private final ErrorCode code;

  public SpoolException(ErrorCode code, String reason) {
    super(reason, null, false, false);
    this.code = code;
  }

  public Refused toRefusal() {
    return new Refused(code, String.valueOf(getMessage()), RETRY_AFTER_MILLIS);
  }
}
