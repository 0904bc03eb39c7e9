package dev.tidemark.client.cache;

import dev.tidemark.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * A consistent copy of one index slot.
 *
 * @param location the record's log address plus its log's ID, or {@link #NO_RECORD}
 */
record IndexEntry(long oid, long startTid, long endTid, long location) {
  /** The location of an absence. Log addresses are multiples of 8, and log IDs are 0 and 1. */
  static final long NO_RECORD = 2;

  boolean isOpen() {
    return endTid == Version.OPEN;
  }

  boolean isAbsence() {
    return location == NO_RECORD;
  }

  boolean coversSnapshot(long snapshotTid) {
    return startTid <= snapshotTid && snapshotTid < endTid;
  }

  int getLogId() {
    return (int) (location & 1);
  }

  long getAddress() {
    return location & ~7L;
  }

  IndexEntry withEndTid(long newEndTid) {
    return new IndexEntry(oid, startTid, newEndTid, location);
  }

  IndexEntry withLocation(long newLocation) {
    return new IndexEntry(oid, startTid, endTid, newLocation);
  }

  /**
   * Returns the part of this entry that depends only on commits up to {@code watermark}, or null.
   * Later commits may be missing from the history that the client meets next.
   */
  @Nullable IndexEntry clampTo(long watermark) {
    if (startTid > watermark) {
      return null;
    }
    return isOpen() || endTid <= watermark + 1 ? this : withEndTid(watermark + 1);
  }
}
