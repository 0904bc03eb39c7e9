package dev.tidemark.server.popularity;

import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.ReadReport;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * For each object, the one that transactions read next. One thread learns it from the clients'
 * reports, and any thread may look it up.
 *
 * <p>It is indexed by the low bits of the dense OIDs, and its pages are allocated on first use.
 *
 * <pre>
 * entry: high bits of the OID:22  confidence:2  successor:40
 * </pre>
 */
public final class SuccessorTable {
  public static final long NONE = -1;

  private static final int OID_BITS = 40;
  private static final long OID_MASK = (1L << OID_BITS) - 1;

  // The confidences. A successor of an object that had none starts as tentative.
  private static final int CONTESTED = 1;
  private static final int TENTATIVE = 2;
  private static final int CONFIRMED = 3;

  /** Tentative successors are predicted while this fraction of them is right. */
  private static final double MIN_ACCURACY = 0.3;

  private static final double ACCURACY_GAIN = 1.0 / 64;

  private static final int TAG_SHIFT = OID_BITS + 2;

  private static final int PAGE_BITS = 10;

  /** An entry has room for the remaining bits of an OID. */
  private static final int MIN_INDEX_BITS = OID_BITS - (Long.SIZE - TAG_SHIFT);

  private final int indexBits;
  private final AtomicReferenceArray<@Nullable AtomicLongArray> pages;
  private double tentativeAccuracy;
  private volatile int minPredictedConfidence = CONFIRMED;

  public SuccessorTable(long heapBytes) {
    long entryCount =
        Math.max(1L << MIN_INDEX_BITS, HeapShare.SUCCESSORS.getBytes(heapBytes) / Long.BYTES);
    indexBits = Long.numberOfTrailingZeros(Long.highestOneBit(entryCount));
    pages = new AtomicReferenceArray<>(1 << (indexBits - PAGE_BITS));
  }

  /** Returns the object that will probably be read after {@code oid}, or {@link #NONE}. */
  public long findSuccessor(long oid) {
    long entry = readEntry(oid);
    return getConfidence(entry) >= minPredictedConfidence ? entry & OID_MASK : NONE;
  }

  /** Learns from the adjacent reads in {@link ReadReport#oids} of which at least one missed. */
  public void recordReads(long[] reads) {
    for (int index = 1; index < reads.length; index++) {
      long oid = ReadReport.getOid(reads[index - 1]);
      long nextOid = ReadReport.getOid(reads[index]);
      boolean missed = ReadReport.isMiss(reads[index - 1]);
      boolean nextMissed = ReadReport.isMiss(reads[index]);
      if ((missed || nextMissed) && isValid(oid) && isValid(nextOid) && oid != nextOid) {
        recordPair(oid, missed, nextOid, nextMissed);
      }
    }
    minPredictedConfidence = tentativeAccuracy >= MIN_ACCURACY ? TENTATIVE : CONFIRMED;
  }

  private void recordPair(long oid, boolean missed, long nextOid, boolean nextMissed) {
    long entry = readEntry(oid);
    int confidence = getConfidence(entry);
    boolean repeated = confidence > 0 && (entry & OID_MASK) == nextOid;
    if (confidence == TENTATIVE && missed) {
      tentativeAccuracy += ACCURACY_GAIN * ((repeated ? 1 : 0) - tentativeAccuracy);
    }
    if (repeated) {
      writeEntry(oid, nextOid, Math.min(confidence + 1, CONFIRMED));
    } else if (confidence > CONTESTED) {
      writeEntry(oid, entry & OID_MASK, confidence - 1);
    } else if (nextMissed) {
      // An object that the client had cached, such as a root, is not worth sending.
      writeEntry(oid, nextOid, confidence == 0 ? TENTATIVE : CONTESTED);
    }
  }

  /** Returns 0 if the slot holds no entry of {@code oid}. */
  private long readEntry(long oid) {
    AtomicLongArray page = pages.get(getPageIndex(oid));
    long entry = page == null ? 0 : page.getOpaque(getSlot(oid));
    return entry >>> TAG_SHIFT == oid >>> indexBits ? entry : 0;
  }

  private void writeEntry(long oid, long successorOid, int confidence) {
    AtomicLongArray page = pages.get(getPageIndex(oid));
    if (page == null) {
      page = new AtomicLongArray(1 << PAGE_BITS);
      pages.set(getPageIndex(oid), page);
    }
    page.setOpaque(
        getSlot(oid),
        (oid >>> indexBits) << TAG_SHIFT | (long) confidence << OID_BITS | successorOid);
  }

  private static boolean isValid(long oid) {
    return oid >= 0 && oid <= Limits.MAX_OID;
  }

  private static int getConfidence(long entry) {
    return (int) (entry >>> OID_BITS) & CONFIRMED;
  }

  private int getPageIndex(long oid) {
    return (int) (oid & ((1 << indexBits) - 1)) >>> PAGE_BITS;
  }

  private static int getSlot(long oid) {
    return (int) oid & ((1 << PAGE_BITS) - 1);
  }
}
