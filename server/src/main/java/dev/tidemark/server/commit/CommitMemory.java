package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Units;
import dev.tidemark.protocol.VoteCost;
import dev.tidemark.replication.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shares of the heap that commits may take, in the units of {@link VoteCost}. Every server
 * applies every commit, so the smallest heap that a member has reported counts. The commit
 * scheduler records reports, and any thread reads the shares.
 */
final class CommitMemory {
  /** A commit is reassembled, decoded, logged and staged while others wait for their turn. */
  private static final int HEAP_BYTES_PER_COMMIT_BYTE = 7;

  private static final int HEAP_BYTES_PER_LEAF_BYTE = 5;
  private static final int HEAP_BYTES_PER_POOL_BYTE = 32;
  private static final long MAX_POOL_BYTES = 128L << 20;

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

  /** Returns the size of the leaves that one commit may change, which apply holds all at once. */
  long getMaxLeafBytes() {
    return Math.min(2L * Limits.MAX_COMMIT_BYTES, heapBytes / HEAP_BYTES_PER_LEAF_BYTE);
  }

  /** Returns the permanent refusal of a commit that costs {@code costBytes}, or null if it fits. */
  @Nullable Refused findRefusal(long costBytes) {
    long minHeapBytes = heapBytes;
    long maxCostBytes = minHeapBytes / HEAP_BYTES_PER_COMMIT_BYTE;
    return costBytes <= maxCostBytes
        ? null
        : new Refused(
            ErrorCode.INVALID_REQUEST,
            "The commit needs %s of memory; the limit is %s, because a server has a heap of %s. Use several commits, or start every server with -Xmx%sm or more"
                .formatted(
                    Units.formatBytes(costBytes),
                    Units.formatBytes(maxCostBytes),
                    Units.formatBytes(minHeapBytes),
                    // Some collectors report a little less than -Xmx.
                    Math.ceilDiv(costBytes, 1 << 20) * (HEAP_BYTES_PER_COMMIT_BYTE + 1)));
  }
}
