package dev.tidemark.server.state;

import dev.tidemark.protocol.Limits;
import java.time.Duration;

/**
 * The OIDs that a new cluster skips after data whose next OID is {@code nextOid}, and that the old
 * cluster may therefore issue. The margin starts at 2^30, grows by about 200,000 OIDs per second at
 * first, and approaches half of the unissued OIDs, so no age and no number of restores exhausts
 * them.
 */
record OidMargin(long nextOid) {
  private static final long MIN_OIDS = 1L << 30;

  /** The age at which the margin has grown halfway to its maximum. */
  private static final long HALF_GROWTH_MILLIS = Duration.ofDays(30).toMillis();

  /** The offsets of repeated restores wrap around, so that no number of them exhausts the OIDs. */
  private static final int RESTORE_OFFSET_COUNT = 64;

  /** Returns the new cluster's first OID. Each earlier restore adds the minimum margin. */
  long computeFirstOid(long ageMillis, int restoreIndex) {
    long offsetOids = Math.min(MIN_OIDS, getMaxOids() / 4 / RESTORE_OFFSET_COUNT);
    return computeEndOid(ageMillis) + restoreIndex % RESTORE_OFFSET_COUNT * offsetOids;
  }

  /**
   * Returns the OID below which the old cluster's clients must stay. Half of the minimum margin
   * remains for the nodes of maps, which are never refused an OID, and for an age that the restore
   * underestimates: it equals 42 minutes of growth.
   */
  long computeClientEndOid(long ageMillis) {
    return computeEndOid(ageMillis) - getMinOids() / 2;
  }

  private long computeEndOid(long ageMillis) {
    double share = (double) ageMillis / (ageMillis + HALF_GROWTH_MILLIS);
    return nextOid + getMinOids() + (long) (share * (getMaxOids() - getMinOids()));
  }

  private long getMinOids() {
    return Math.min(MIN_OIDS, getMaxOids() / 2);
  }

  private long getMaxOids() {
    return Math.max(0, Limits.MAX_OID - nextOid) / 2;
  }
}
