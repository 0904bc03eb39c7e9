package dev.tidemark.server.session;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * For each object, the one that transactions loaded next. All sessions of a server share it without
 * a lock; a lost update costs only a prediction.
 *
 * <p>It is indexed by the low bits of the dense OIDs, and its pages are allocated on first use.
 *
 * <pre>
 * entry: high bits of the OID:18  confidence:2  successor:40
 * </pre>
 */
public final class SuccessorTable {
  static final long NONE = -1;

  private static final int OID_BITS = 40;
  private static final long OID_MASK = (1L << OID_BITS) - 1;

  /** A successor is predicted once it was seen this often. With 2, most predictions are unused. */
  private static final int MAX_CONFIDENCE = 3;

  private static final int TAG_SHIFT = OID_BITS + 2;

  /** 32 MiB in all. */
  private static final int INDEX_BITS = 22;

  private static final int PAGE_BITS = 10;

  private final AtomicReferenceArray<@Nullable AtomicLongArray> pages =
      new AtomicReferenceArray<>(1 << (INDEX_BITS - PAGE_BITS));

  /** Returns the object that will probably be loaded after {@code oid}, or {@link #NONE}. */
  long findSuccessor(long oid) {
    AtomicLongArray page = pages.get(getPageIndex(oid));
    long entry = page == null ? 0 : page.getOpaque(getSlot(oid));
    return getConfidence(entry) == MAX_CONFIDENCE && entry >>> TAG_SHIFT == oid >>> INDEX_BITS
        ? entry & OID_MASK
        : NONE;
  }

  void recordSuccessor(long oid, long successorOid) {
    AtomicLongArray page = pages.get(getPageIndex(oid));
    if (page == null) {
      page = new AtomicLongArray(1 << PAGE_BITS);
      pages.set(getPageIndex(oid), page);
    }
    long entry = page.getOpaque(getSlot(oid));
    int confidence = getConfidence(entry);
    long pair = (oid >>> INDEX_BITS) << TAG_SHIFT | successorOid;
    long storedPair = entry & ~((long) MAX_CONFIDENCE << OID_BITS);
    if (storedPair == pair) {
      confidence = Math.min(confidence + 1, MAX_CONFIDENCE);
    } else if (confidence > 1) {
      // A transaction that ends early, or finds the successor cached, must not erase it.
      confidence--;
      pair = storedPair;
    } else {
      confidence = 1;
    }
    page.setOpaque(getSlot(oid), pair | (long) confidence << OID_BITS);
  }

  private static int getConfidence(long entry) {
    return (int) (entry >>> OID_BITS) & MAX_CONFIDENCE;
  }

  private static int getPageIndex(long oid) {
    return (int) (oid & ((1 << INDEX_BITS) - 1)) >>> PAGE_BITS;
  }

  private static int getSlot(long oid) {
    return (int) oid & ((1 << PAGE_BITS) - 1);
  }
}
