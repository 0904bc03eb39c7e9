package dev.tidemark.server.session;

import dev.tidemark.base.HeapShare;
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
 * entry: high bits of the OID:22  confidence:2  successor:40
 * </pre>
 */
public final class SuccessorTable {
  static final long NONE = -1;

  private static final int OID_BITS = 40;
  private static final long OID_MASK = (1L << OID_BITS) - 1;

  /** A successor is predicted once it was seen this often. With 2, most predictions are unused. */
  private static final int MAX_CONFIDENCE = 3;

  private static final int TAG_SHIFT = OID_BITS + 2;

  private static final int PAGE_BITS = 10;

  /** An entry has room for the remaining bits of an OID. */
  private static final int MIN_INDEX_BITS = OID_BITS - (Long.SIZE - TAG_SHIFT);

  private final int indexBits;
  private final AtomicReferenceArray<@Nullable AtomicLongArray> pages;

  public SuccessorTable(long heapBytes) {
    long entryCount =
        Math.max(1L << MIN_INDEX_BITS, HeapShare.SUCCESSORS.getBytes(heapBytes) / Long.BYTES);
    indexBits = Long.numberOfTrailingZeros(Long.highestOneBit(entryCount));
    pages = new AtomicReferenceArray<>(1 << (indexBits - PAGE_BITS));
  }

  /** Returns the object that will probably be loaded after {@code oid}, or {@link #NONE}. */
  long findSuccessor(long oid) {
    AtomicLongArray page = pages.get(getPageIndex(oid));
    long entry = page == null ? 0 : page.getOpaque(getSlot(oid));
    return getConfidence(entry) == MAX_CONFIDENCE && entry >>> TAG_SHIFT == oid >>> indexBits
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
    long pair = (oid >>> indexBits) << TAG_SHIFT | successorOid;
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

  private int getPageIndex(long oid) {
    return (int) (oid & ((1 << indexBits) - 1)) >>> PAGE_BITS;
  }

  private static int getSlot(long oid) {
    return (int) oid & ((1 << PAGE_BITS) - 1);
  }
}
