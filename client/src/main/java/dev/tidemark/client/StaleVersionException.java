package dev.tidemark.client;

/**
 * The transaction named a version of an object that was not current even at its snapshot, as when a
 * form carries the TID of an article that has changed since. Nothing was saved. No later attempt
 * could succeed, so {@code run} does not retry.
 */
public final class StaleVersionException extends ConflictException {
  private final long oid;
  private final long expectedTid;

  public StaleVersionException(ConflictException conflict, long oid, long expectedTid) {
    super(
        "The version of object %s with start TID %s is not current; nothing was saved. Read the object again"
            .formatted(oid, expectedTid),
        conflict);
    this.oid = oid;
    this.expectedTid = expectedTid;
  }

  /** Returns one object whose named version is stale. {@link #getOids} has all that conflicted. */
  public long getOid() {
    return oid;
  }

  /** Returns the {@code readTid} that the transaction named for {@link #getOid}. */
  public long getExpectedTid() {
    return expectedTid;
  }
}
