package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.OidPools;

/**
 * The OIDs that the clients' pools may hold, and so how long a claim takes to exclude them. Every
 * pong that answers a later ping carries the claim, and a client uses its pool only within {@link
 * OidPools#LEASE} of an answered ping. The commit scheduler owns it.
 */
final class PooledOids {
  /** Adds 10%, because a time daemon may speed up the monotonic clock that measures the wait. */
  private static final long WAIT_NANOS = OidPools.LEASE.toNanos() / 10 * 11;

  // The pools hold only OIDs in [firstOid, endOid), and those of claims that are still waiting.
  private long firstOid;
  private long endOid;

  /** The only client with such a pool, or {@link AllocateOids#NO_CLIENT_ID} for any client. */
  private long holderId = AllocateOids.NO_CLIENT_ID;

  private long waitEndNanos;

  /** Earlier primaries may have given any OID below {@code nextOid} to any client. */
  PooledOids(long nextOid, long nowNanos) {
    firstOid = 1;
    endOid = nextOid;
    waitEndNanos = nowNanos;
  }

  /** Notes an applied allocation, which lies above all earlier ones. */
  void recordBlock(long clientId, long blockFirstOid, int count) {
    if (firstOid >= endOid) {
      firstOid = blockFirstOid;
      holderId = clientId;
    } else if (holderId != clientId) {
      holderId = AllocateOids.NO_CLIENT_ID;
    }
    endOid = blockFirstOid + count;
  }

  /**
   * Notes an applied claim, and returns how long its client must wait. That client drops its own
   * pool when it gets the reply, which may be lost, so its pool still counts for other claims.
   */
  long recordClaim(long clientId, long highestOid, long nowNanos) {
    boolean ownPool = clientId == holderId && clientId != AllocateOids.NO_CLIENT_ID;
    if (firstOid < endOid && firstOid <= highestOid && !ownPool) {
      firstOid = highestOid + 1;
      waitEndNanos = nowNanos + WAIT_NANOS;
    }
    return Math.max(0, waitEndNanos - nowNanos);
  }
}
