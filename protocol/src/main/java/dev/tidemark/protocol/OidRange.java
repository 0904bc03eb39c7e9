package dev.tidemark.protocol;

/** The OIDs in {@code [firstOid, endOidExclusive)}. */
public record OidRange(long firstOid, long endOidExclusive) {
  public long countOids() {
    return endOidExclusive - firstOid;
  }

  public boolean containsOid(long oid) {
    return firstOid <= oid && oid < endOidExclusive;
  }
}
