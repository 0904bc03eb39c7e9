package dev.tidemark.server.commit.budget;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.Units;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.replication.Member;
import dev.tidemark.server.commit.validation.CommitCost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the members' heaps allow a commit. Every server applies every commit, so the smallest heap
 * that a member has reported counts. The commit scheduler owns it.
 */
public final class CommitLimits {
  /** The largest commit leaves this part of the pool to those that pass it. */
  private static final int SPARE_POOL_DIVISOR = 26;

  /** The pool has at least this part of a heap that is so large that its share is capped. */
  private static final int MIN_POOL_DIVISOR = 4;

  /** Bounds the time for which one commit occupies the apply thread. */
  private static final long MAX_LEAF_BYTES = 2L * Limits.MAX_COMMIT_BYTES;

  /** An index page retains about 480 bytes of heap, and at least 4 KiB of native memory. */
  private static final int HEAP_BYTES_PER_INDEX_PAGE = 16 << 10;

  private final long ownHeapBytes;
  private final Map<Integer, Long> heapBytesByMemberId = new HashMap<>();
  private long heapBytes;
  private long poolBytes;

  public CommitLimits(long ownHeapBytes) {
    this.ownHeapBytes = ownHeapBytes;
    this.heapBytes = ownHeapBytes;
    this.poolBytes = computePoolBytes(heapBytes);
  }

  /** A report holds while its server is a member, also if it is down, since it will catch up. */
  public void recordHeap(int memberId, long reportedBytes, List<Member> members) {
    heapBytesByMemberId.put(memberId, reportedBytes);
    heapBytes = ownHeapBytes;
    for (Member member : members) {
      heapBytes = Math.min(heapBytes, heapBytesByMemberId.getOrDefault(member.id(), heapBytes));
    }
    poolBytes = computePoolBytes(heapBytes);
  }

  /** Returns the heap that the active requests may take together. */
  public long getPoolBytes() {
    return poolBytes;
  }

  public boolean fitsHeap(long neededBytes) {
    return neededBytes <= computeCommitBytes(poolBytes);
  }

  /** Returns the permanent refusal of a request that takes {@code neededBytes} of heap, or null. */
  public @Nullable Refused findHeapRefusal(long neededBytes) {
    long limitBytes = computeCommitBytes(poolBytes);
    if (fitsHeap(neededBytes)) {
      return null;
    }
    long requiredHeapBytes = heapBytes;
    while (neededBytes > computeCommitBytes(computePoolBytes(requiredHeapBytes))) {
      requiredHeapBytes += Math.ceilDiv(requiredHeapBytes, 64);
    }
    return new Refused(
        ErrorCode.INVALID_REQUEST,
        "The commit needs %s of memory; the limit is %s, because a server has a heap of %s. Use several commits, or start every server with -Xmx%sm or more"
            .formatted(
                Units.formatBytes(neededBytes),
                Units.formatBytes(limitBytes),
                Units.formatBytes(heapBytes),
                computeXmxMebibytes(requiredHeapBytes)));
  }

  /** Returns the permanent refusal of a commit that takes {@code cost}, or null. */
  public @Nullable Refused findRefusal(CommitCost cost) {
    if (exceedsLeafLimit(cost)) {
      return new Refused(
          ErrorCode.INVALID_REQUEST,
          "The commit changes %s of leaves; the limit is %s. Use several commits"
              .formatted(Units.formatBytes(cost.leafBytes()), Units.formatBytes(MAX_LEAF_BYTES)));
    }
    return findHeapRefusal(cost.heapBytes());
  }

  public boolean exceedsLeafLimit(CommitCost cost) {
    return cost.leafBytes() > MAX_LEAF_BYTES;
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

  private static long computePoolBytes(long heapBytes) {
    return Math.max(HeapShare.COMMITS.getBytes(heapBytes), heapBytes / MIN_POOL_DIVISOR);
  }

  private static long computeCommitBytes(long poolBytes) {
    return poolBytes - poolBytes / SPARE_POOL_DIVISOR;
  }

  /** Some collectors report a little less than -Xmx. */
  private static long computeXmxMebibytes(long requiredHeapBytes) {
    return Math.ceilDiv(requiredHeapBytes, 7 << 20) * 8;
  }
}
