package dev.tidemark.storage;

/** Stored data is missing or unreadable, or fails its checksum. */
public final class DamagedRecordException extends RuntimeException {
  private final boolean repairTimedOut;

  public DamagedRecordException(String message) {
    this(message, false);
  }

  public DamagedRecordException(String message, boolean repairTimedOut) {
    super(message);
    this.repairTimedOut = repairTimedOut;
  }

  /** Returns whether a server that may have an intact copy did not supply it in time. */
  public boolean hasRepairTimedOut() {
    return repairTimedOut;
  }
}
