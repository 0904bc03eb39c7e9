package dev.tidemark.client;

/**
 * Another commit changed an object that the transaction wrote or checked, deleted one to which it
 * added a reference, or added a reference to one that it deleted. Nothing was saved.
 */
public sealed class ConflictException extends TidemarkException permits StaleVersionException {
  private static final int MAX_NAMED_OBJECTS = 8;

  private final long snapshotTid;
  private final long[] oids;
  private final long[] currentTids;

  public ConflictException(long snapshotTid, long[] oids, long[] currentTids) {
    this(formatMessage(snapshotTid, oids, currentTids), snapshotTid, oids, currentTids);
  }

  ConflictException(String message, long snapshotTid, long[] oids, long[] currentTids) {
    super(message);
    this.snapshotTid = snapshotTid;
    this.oids = oids.clone();
    this.currentTids = currentTids.clone();
  }

  public long getSnapshotTid() {
    return snapshotTid;
  }

  public long[] getOids() {
    return oids.clone();
  }

  /**
   * Returns, for each of {@link #getOids}, the TID of the latest known commit that changed or
   * referenced it.
   */
  public long[] getCurrentTids() {
    return currentTids.clone();
  }

  private static String formatMessage(long snapshotTid, long[] oids, long[] currentTids) {
    StringBuilder message = new StringBuilder("Conflict at snapshot " + snapshotTid + ": ");
    for (int index = 0; index < Math.min(oids.length, MAX_NAMED_OBJECTS); index++) {
      message.append("object " + oids[index] + " changed at TID " + currentTids[index] + "; ");
    }
    if (oids.length > MAX_NAMED_OBJECTS) {
      message.append((oids.length - MAX_NAMED_OBJECTS) + " more objects changed; ");
    }
    return message.append("nothing was saved; retry the transaction").toString();
  }
}
