package dev.tidemark.server.replica;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.replication.CopyRequiredException;
import dev.tidemark.server.commit.budget.CommitLimits;
import dev.tidemark.server.commit.validation.CommitCost;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.StateMachine;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member from applying a commit that was admitted for larger heaps than its own: before it
 * joined, or before its heap was reduced. It copies the store instead. The apply thread owns it.
 */
final class ReplayGuard implements StateMachine.CommitGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayGuard.class);

  /** The shortest operations, each in a leaf of its own. */
  private static final int NODE_BYTES_PER_MAP_BYTE = 64;

  /** A tick of a run map. */
  private static final int NODE_BYTES_PER_MAP = 1 << 20;

  private final long heapBytes;
  private final CommitLimits limits;
  private final LongPredicate hasPeerAfterTid;

  /** No peer had applied the commit after this TID. */
  private long uncopyableTid = -1;

  /** {@code hasPeerAfterTid} asks whether another member has applied a later TID, and may block. */
  ReplayGuard(long heapBytes, LongPredicate hasPeerAfterTid) {
    this.heapBytes = heapBytes;
    this.limits = new CommitLimits(heapBytes);
    this.hasPeerAfterTid = hasPeerAfterTid;
  }

  @Override
  public void checkCommit(RequestSize size, ReplicatedState state) {
    long neededBytes = CommitCost.computeHeapBytes(size, List.of());
    long nodeBytes =
        NODE_BYTES_PER_MAP_BYTE * size.mapBytes() + NODE_BYTES_PER_MAP * size.mapCount();
    if (limits.fitsHeap(neededBytes + nodeBytes)
        || state.getLastTid() == uncopyableTid
        || (limits.fitsHeap(neededBytes) && !isBelowRecordedHeaps(state))) {
      return;
    }
    String reason =
        "The commit after TID %s may need more than this server's heap of %s"
            .formatted(state.getLastTid(), Units.formatBytes(heapBytes));
    if (hasPeerAfterTid.test(state.getLastTid())) {
      throw new CopyRequiredException(reason);
    }
    uncopyableTid = state.getLastTid();
    LOGGER.warn(
        "{}, and no member has it for a copy. If the heap does not suffice, start this server once with the -Xmx that the servers had at that commit",
        reason);
  }

  /** Otherwise the vote has counted the commit's nodes for a heap like this one. */
  private boolean isBelowRecordedHeaps(ReplicatedState state) {
    Map<Integer, Long> recorded = state.getHeapBytesByMemberId();
    // Collectors report different sizes for one -Xmx.
    return !recorded.isEmpty() && heapBytes < Collections.min(recorded.values()) / 8 * 7;
  }
}
