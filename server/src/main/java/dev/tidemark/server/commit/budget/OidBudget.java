package dev.tidemark.server.commit.budget;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which clients allocate OIDs without creating objects, since an OID is never
 * issued again. The blocks from which clients create objects are counted apart from larger
 * allocations. The commit scheduler owns it.
 */
public final class OidBudget {
  private static final long BURST_OIDS = 1L << 28;
  private static final int OIDS_PER_SECOND = 1 << 14;

  /** Leaves room for aborted transactions, and for the blocks that clients drop. */
  private static final int OIDS_PER_CREATED_OBJECT = 16;

  private static final int MAX_SMALL_BLOCK_OIDS = 8192;

  /** For small blocks, and for larger ones. */
  private final long[] availableOids = {BURST_OIDS, BURST_OIDS};

  /** Takes {@code count} OIDs from the budget and returns null, or returns a transient refusal. */
  public @Nullable Refused acquireOids(int count) {
    int index = count <= MAX_SMALL_BLOCK_OIDS ? 0 : 1;
    if (count > availableOids[index]) {
      return new Refused(
          ErrorCode.OVERLOADED,
          "Cannot allocate %s OIDs now: clients have allocated about %s without creating objects, and get %s more per second"
              .formatted(count, BURST_OIDS, OIDS_PER_SECOND));
    }
    availableOids[index] -= count;
    return null;
  }

  public void recordCreatedObjects(int count) {
    addOids((long) OIDS_PER_CREATED_OBJECT * count);
  }

  public void advanceTime(long elapsedMillis) {
    addOids(OIDS_PER_SECOND * elapsedMillis / 1000);
  }

  private void addOids(long count) {
    for (int index = 0; index < availableOids.length; index++) {
      availableOids[index] = Math.min(BURST_OIDS, availableOids[index] + count);
    }
  }
}
