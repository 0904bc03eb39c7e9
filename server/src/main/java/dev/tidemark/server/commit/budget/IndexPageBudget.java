package dev.tidemark.server.commit.budget;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the pages of the store's index that scattered OIDs add, since a page stays in memory
 * forever (journal/bugs/bug-188-scattered-oids-exhaust-heap.md). The commit scheduler owns it.
 */
public final class IndexPageBudget {
  /** This many OIDs below {@code nextOid} are writable above the limit, so allocation works. */
  private static final long EXEMPT_OID_COUNT = 1L << 24;

  private final LongSupplier nextOid;
  private final ObjectStore store;
  private final CommitLimits limits;

  /** The new pages of admitted votes. A page that several of them add counts for each. */
  private long pendingPageCount;

  public IndexPageBudget(ObjectStore store, CommitLimits limits, LongSupplier nextOid) {
    this.store = store;
    this.limits = limits;
    this.nextOid = nextOid;
  }

  /** Charges the {@code pageCount} new pages of {@code writes}, or returns their refusal. */
  public @Nullable Refused acquirePages(List<Write> writes, int pageCount) {
    long totalPageCount = (long) store.getIndexPageCount() + pageCount;
    if (totalPageCount + pendingPageCount > limits.getMaxIndexPageCount()
        && store.countMissingIndexPages(writes, nextOid.getAsLong() - EXEMPT_OID_COUNT) > 0) {
      Refused refusal = limits.findIndexRefusal(totalPageCount);
      return refusal != null
          ? refusal
          : new Refused(
              ErrorCode.OVERLOADED, "Unfinished votes add " + pendingPageCount + " index pages");
    }
    pendingPageCount += pageCount;
    return null;
  }

  public void releasePages(int pageCount) {
    pendingPageCount -= pageCount;
  }

  /** Above the limit, refuses a claim that would move the exempt OIDs and those of new nodes. */
  public @Nullable Refused findClaimRefusal(long minimumOid) {
    return minimumOid > nextOid.getAsLong()
        ? limits.findIndexRefusal(store.getIndexPageCount())
        : null;
  }
}
