package dev.tidemark.storage;

/** Stored data is missing or unreadable, or fails its checksum. */
public final class DamagedRecordException extends RuntimeException {
  public DamagedRecordException(String message) {
    super(message);
  }
}
