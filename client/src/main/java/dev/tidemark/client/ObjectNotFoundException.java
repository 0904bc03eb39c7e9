package dev.tidemark.client;

/** The object does not exist in the transaction's snapshot. */
public final class ObjectNotFoundException extends TidemarkException {
  private final long oid;

  public ObjectNotFoundException(long oid, long snapshotTid) {
    super("Object " + oid + " does not exist at snapshot " + snapshotTid);
    this.oid = oid;
  }

  public long getOid() {
    return oid;
  }
}
