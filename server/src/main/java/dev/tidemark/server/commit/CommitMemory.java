package dev.tidemark.server.commit;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.Units;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.VoteCost;
import dev.tidemark.replication.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shares of the heap that commits may take. A cost is a {@link VoteCost}. Every server applies
 * every commit, so the smallest heap that a member has reported counts. The commit scheduler
 * records reports, and any thread reads the shares.
 */
final class CommitMemory {
  static final int SIZE_CLASS_COUNT = 3;

  /** A commit is reassembled, decoded, logged and staged while others wait for their turn. */
  private static final int HEAP_BYTES_PER_COMMIT_BYTE = 7;

  /** The caps of the other shares leave commits this part of a large heap. */
  private static final int MIN_SHARE_DIVISOR = 4;

  private static final long MAX_LEAF_BYTES = 2L * Limits.MAX_COMMIT_BYTES;
  private static final int HEAP_BYTES_PER_LEAF_BYTE = 5;
  private static final int HEAP_BYTES_PER_POOL_BYTE = 32;
  private static final long MAX_POOL_BYTES = 128L << 20;

  /** An index page retains about 380 bytes of heap, and at least 4 KiB of native memory. */
  private static final int HEAP_BYTES_PER_INDEX_PAGE = 16 << 10;

  private final long ownHeapBytes;
  private final Map<Integer, Long> heapBytesByMemberId = new HashMap<>();
  private volatile long heapBytes;

  CommitMemory(long ownHeapBytes) {
    this.ownHeapBytes = ownHeapBytes;
    this.heapBytes = ownHeapBytes;
  }

  /** A report holds while its server is a member, also if it is down, since it will catch up. */
  void recordHeap(int memberId, long reportedBytes, List<Member> members) {
    heapBytesByMemberId.put(memberId, reportedBytes);
    long minBytes = ownHeapBytes;
    for (Member member : members) {
      minBytes = Math.min(minBytes, heapBytesByMemberId.getOrDefault(member.id(), minBytes));
    }
    heapBytes = minBytes;
  }

  /** Returns what the open votes of one class may cost together. */
  long getPoolBytes() {
    return Math.min(MAX_POOL_BYTES, heapBytes / HEAP_BYTES_PER_POOL_BYTE);
  }

  /** Returns what the granted reservations may take together. */
  long getReservationBytes() {
    return HeapShare.RESERVATIONS.getBytes(heapBytes);
  }

  /** Returns the part that is open to large reservations, which so cannot exclude small ones. */
  long getLargeReservationBytes() {
    return getReservationBytes() / 8 * 7;
  }

  /** Returns 0 for a small vote, 1 for an announced one, and 2 for one that exceeds the pool. */
  int getSizeClass(long costBytes) {
    return costBytes > getPoolBytes() ? 2 : costBytes >= VoteCost.MIN_ANNOUNCED_BYTES ? 1 : 0;
  }

  long getMaxCostBytes() {
    return heapBytes / HEAP_BYTES_PER_COMMIT_BYTE;
  }

  /** Returns the permanent refusal of a commit that costs {@code costBytes}, or null if it fits. */
  @Nullable Refused findRefusal(long costBytes) {
    long maxCostBytes = getMaxCostBytes();
    return costBytes <= maxCostBytes
        ? null
        : createRefusal(costBytes, maxCostBytes, costBytes * HEAP_BYTES_PER_COMMIT_BYTE);
  }

  /** Returns the permanent refusal of a commit whose application takes {@code cost}, or null. */
  @Nullable Refused findRefusal(CommitCost cost) {
    if (cost.leafBytes() > MAX_LEAF_BYTES) {
      return new Refused(
          ErrorCode.INVALID_REQUEST,
          "The commit changes %s of leaves; the limit is %s. Use several commits"
              .formatted(Units.formatBytes(cost.leafBytes()), Units.formatBytes(MAX_LEAF_BYTES)));
    }
    return findHeapRefusal(cost.heapBytes(), cost.leafBytes());
  }

  /** Returns the permanent refusal of a request that takes {@code usedBytes} of heap, or null. */
  @Nullable Refused findHeapRefusal(long usedBytes) {
    return findHeapRefusal(usedBytes, 0);
  }

  private @Nullable Refused findHeapRefusal(long usedBytes, long leafBytes) {
    long limitBytes = getSingleCommitBytes(heapBytes, leafBytes);
    if (usedBytes <= limitBytes) {
      return null;
    }
    long requiredHeapBytes = heapBytes;
    while (usedBytes > getSingleCommitBytes(requiredHeapBytes, leafBytes)) {
      requiredHeapBytes += Math.ceilDiv(requiredHeapBytes, 64);
    }
    return createRefusal(usedBytes, limitBytes, requiredHeapBytes);
  }

  long getMaxIndexPageCount() {
    return heapBytes / HEAP_BYTES_PER_INDEX_PAGE;
  }

  /**
   * Returns the permanent refusal of a request with which the index has {@code pageCount} pages, or
   * null.
   */
  @Nullable Refused findIndexRefusal(long pageCount) {
    return pageCount <= getMaxIndexPageCount()
        ? null
        : new Refused(
            ErrorCode.INVALID_REQUEST,
            "The OIDs are too scattered: the store's index needs %s pages; the limit is %s, because a server has a heap of %s. Use allocated OIDs, or start every server with -Xmx%sm or more"
                .formatted(
                    pageCount,
                    getMaxIndexPageCount(),
                    Units.formatBytes(heapBytes),
                    computeXmxMebibytes(pageCount * HEAP_BYTES_PER_INDEX_PAGE)));
  }

  /** Returns whether commits that take {@code usedBytes} together fit their share. */
  boolean fitsHeap(long usedBytes) {
    return usedBytes <= getShareBytes(heapBytes);
  }

  /**
   * Returns what a commit may take while no other large one runs. Its upload has ended, and the
   * estimate of its request is generous, so it may borrow the share of uploads. The estimate of
   * leaves has no such margin.
   */
  private static long getSingleCommitBytes(long heapBytes, long leafBytes) {
    boolean mayBorrow = leafBytes <= heapBytes / HEAP_BYTES_PER_LEAF_BYTE;
    return getShareBytes(heapBytes) + (mayBorrow ? HeapShare.UPLOADS.getBytes(heapBytes) : 0);
  }

  private static long getShareBytes(long heapBytes) {
    return Math.max(HeapShare.COMMITS.getBytes(heapBytes), heapBytes / MIN_SHARE_DIVISOR);
  }

  private Refused createRefusal(long neededBytes, long limitBytes, long requiredHeapBytes) {
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        "The commit needs %s of memory; the limit is %s, because a server has a heap of %s. Use several commits, or start every server with -Xmx%sm or more"
            .formatted(
                Units.formatBytes(neededBytes),
                Units.formatBytes(limitBytes),
                Units.formatBytes(heapBytes),
                computeXmxMebibytes(requiredHeapBytes)));
  }

  /** Some collectors report a little less than -Xmx. */
  private static long computeXmxMebibytes(long requiredHeapBytes) {
    return Math.ceilDiv(requiredHeapBytes, 7 << 20) * 8;
  }
}
