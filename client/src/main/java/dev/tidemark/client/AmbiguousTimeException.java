package dev.tidemark.client;

/**
 * The recorded commit times do not decide which commits precede a time, because a server's clock
 * was wrong. A TID still selects every snapshot.
 */
public final class AmbiguousTimeException extends TidemarkException {
  public AmbiguousTimeException(String message) {
    super(message);
  }
}
