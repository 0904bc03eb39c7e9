package dev.tidemark.client.session;

/**
 * Decides whether a miss in one cached map brings its leaves or only the matching entries. Both
 * take one round trip, but a leaf is worth its bytes only if this client reads it again before it
 * changes. So each hit pays for a few transfers (journal/map-queries.md).
 *
 * <p>A client's transactions share it without synchronization: a lost update changes no result.
 */
public final class LeafBudget {
  private static final int TRANSFERS_PER_HIT = 4;
  private static final int MAX_CREDIT = 64;

  /** Without credit, one miss in this many still brings its leaves, so that hits can resume. */
  private static final int PROBE_INTERVAL = 16;

  private final long firstUseTid;
  private int credit = MAX_CREDIT;
  private int deniedCount;

  LeafBudget(long firstUseTid) {
    this.firstUseTid = firstUseTid;
  }

  public boolean allowsTransfer() {
    return credit > 0 || ++deniedCount % PROBE_INTERVAL == 0;
  }

  public void recordHit() {
    if (credit < MAX_CREDIT) {
      credit = Math.min(MAX_CREDIT, credit + TRANSFERS_PER_HIT);
    }
  }

  /** A leaf that has not changed since the map's first use counts as a hit, so caches warm up. */
  public void recordTransfer(long leafStartTid) {
    if (leafStartTid <= firstUseTid) {
      recordHit();
    } else {
      credit = Math.max(0, credit - 1);
    }
  }
}
