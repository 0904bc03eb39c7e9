package dev.tidemark.storage;

/** Stored data is missing or unreadable, or fails its checksum. */
public final class DamagedRecordException extends RuntimeException {
  private final boolean hasUnreachableCopy;

  public DamagedRecordException(String message) {
    this(message, false);
  }

  public DamagedRecordException(String message, boolean hasUnreachableCopy) {
    super(message);
    this.hasUnreachableCopy = hasUnreachableCopy;
  }

  /** Returns whether a member that did not answer may have the data intact. */
  public boolean hasUnreachableCopy() {
    return hasUnreachableCopy;
  }
}
