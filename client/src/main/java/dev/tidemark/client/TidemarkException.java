package dev.tidemark.client;

import org.jspecify.annotations.Nullable;

/** The base of all database errors. A failed commit saved nothing unless its type says unknown. */
public class TidemarkException extends RuntimeException {
  public TidemarkException(String message) {
    super(message);
  }

  public TidemarkException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
