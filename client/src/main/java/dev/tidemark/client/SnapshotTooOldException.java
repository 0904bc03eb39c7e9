package dev.tidemark.client;

/** The history that the call needs is no longer retained. A new transaction will succeed. */
public final class SnapshotTooOldException extends TidemarkException {
  public SnapshotTooOldException(String message) {
    super(message);
  }
}
