package dev.tidemark.storage;

import java.util.Arrays;

/**
 * The next step of a scan in OID order, planned from the index alone.
 *
 * @param oids every OID that was ever written, from the first of the step to below {@code endOid}
 * @param sizeBytes estimates their current records
 */
public record OidBatch(long[] oids, long endOid, long sizeBytes) {
  public static final int MAX_OID_COUNT = 8192;

  /**
   * Selects the first objects of {@code [firstOid, endOid)}, up to the one that reaches {@code
   * maxBytes}.
   */
  public static OidBatch selectBatch(StoreReader store, long firstOid, long endOid, long maxBytes) {
    long[] oids = store.listOids(firstOid, endOid, MAX_OID_COUNT);
    long sizeBytes = 0;
    int oidCount = 0;
    while (oidCount < oids.length && sizeBytes < maxBytes) {
      sizeBytes += store.estimateLoadBytes(oids[oidCount++], Long.MAX_VALUE);
    }
    boolean isLast = oidCount == oids.length && oidCount < MAX_OID_COUNT;
    return new OidBatch(
        Arrays.copyOf(oids, oidCount), isLast ? endOid : oids[oidCount - 1] + 1, sizeBytes);
  }
}
