package dev.tidemark.protocol;

/**
 * An object's version without its bytes.
 *
 * @param startTid the commit that wrote or deleted it, or 0 before its creation
 * @param kind {@link ObjectKind#PLAIN} for an absent object
 * @param storedBytes about the size of its record, which may be compressed; 0 for an absent object
 */
public record ObjectDescription(long oid, long startTid, ObjectKind kind, int storedBytes) {
  public boolean exists() {
    return storedBytes > 0;
  }
}
