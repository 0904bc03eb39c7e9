package dev.tidemark.storage;

/** A stored record failed its checksum. */
public final class DamagedRecordException extends RuntimeException {
  public DamagedRecordException(String message) {
    super(message);
  }
}
