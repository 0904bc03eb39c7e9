package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.state.NodeCachingStore;
import org.jspecify.annotations.Nullable;

/** Charges one term's votes to the budgets of heap, disk and OIDs. The commit scheduler owns it. */
final class VoteResources {
  /**
   * A vote is charged a bound on its nodes only if the disk has room for this many times that
   * bound. So the bounds of the commits in flight never use up the disk budget.
   */
  private static final int DISK_BOUND_MARGIN = 8;

  private final CommitContext context;
  private final NodeCachingStore store;
  private final DiskBudget diskBudget;
  private final OidBudget oidBudget;
  private final IndexPageBudget indexPageBudget;
  private final CommitMemory memory;
  private final long[] grantedBytesBySizeClass = new long[CommitMemory.SIZE_CLASS_COUNT];
  private long grantedDiskBytes;
  private long waitingBytes;
  private long largeCommitHeapBytes;
  private long chargedNodeBytes;

  VoteResources(
      CommitContext context,
      DiskBudget diskBudget,
      OidBudget oidBudget,
      IndexPageBudget indexPageBudget,
      CommitMemory memory) {
    this.context = context;
    this.store = context.environment().store();
    this.diskBudget = diskBudget;
    this.oidBudget = oidBudget;
    this.indexPageBudget = indexPageBudget;
    this.memory = memory;
    chargedNodeBytes = store.getWrittenNodeBytes();
  }

  /** {@code hasReservation} is false if the vote names a reservation that has expired. */
  Charge createCharge(Footprint footprint, boolean hasReservation) {
    return new Charge(footprint, hasReservation);
  }

  boolean isHeapOvercommitted() {
    return largeCommitHeapBytes > 0 && !memory.fitsHeap(largeCommitHeapBytes);
  }

  private @Nullable Refused findDiskRefusal(long diskBytes) {
    // Granted votes count too, because a finish is never refused for lack of space.
    return diskBudget.findRefusal(grantedDiskBytes + diskBytes, context.scheduler().getNanos());
  }

  /** What one vote holds of the budgets. */
  final class Charge {
    private final Footprint footprint;
    private final boolean hasReservation;
    private final long voteCostBytes;
    private final int sizeClass;
    private final CommitCost costWithoutNodes;
    private long diskBytes;
    private long largeHeapBytes;
    private int indexPageCount;
    private boolean waiting;

    private Charge(Footprint footprint, boolean hasReservation) {
      this.hasReservation = hasReservation;
      this.footprint = footprint;
      voteCostBytes = ReceivedRequest.computeCostBytes(footprint.vote());
      sizeClass = memory.getSizeClass(voteCostBytes);
      costWithoutNodes =
          CommitCost.createFromVote(footprint.vote(), voteCostBytes, footprint.maps());
    }

    CommitCost getCostWithoutNodes() {
      return costWithoutNodes;
    }

    /** Returns a bound on the whole cost that fits, or null if the nodes must be counted. */
    @Nullable CommitCost findAdmissibleBound() {
      if (footprint.maps().isEmpty()) {
        return costWithoutNodes;
      }
      CommitCost bound = costWithoutNodes.addNodeBound(footprint.maps());
      return bound != null
              && memory.fitsHeap(bound.heapBytes())
              && findDiskRefusal(DISK_BOUND_MARGIN * bound.diskBytes()) == null
          ? bound
          : null;
    }

    /**
     * Counts the vote at {@code heapBytes}, or returns its refusal. Large commits must fit the heap
     * together. The pools bound the others, which therefore pass. So does a vote with a
     * reservation, because the counted votes may be waiting for its locks.
     */
    @Nullable Refused admitHeap(long heapBytes) {
      if (heapBytes <= 2 * memory.getPoolBytes()) {
        return null;
      }
      long otherBytes = largeCommitHeapBytes - largeHeapBytes;
      if (otherBytes > 0 && !hasReservation && !memory.fitsHeap(otherBytes + heapBytes)) {
        return createHeapRefusal();
      }
      largeHeapBytes = heapBytes;
      largeCommitHeapBytes = otherBytes + heapBytes;
      return null;
    }

    /** Sets the cost of the validated vote. Returns its refusal, or null if it fits. */
    @Nullable Refused admitCost(CommitCost cost, boolean nodesCounted) {
      diskBytes = cost.diskBytes();
      Refused refusal = memory.findRefusal(cost);
      if (refusal == null && !footprint.loggedWrites().isEmpty()) {
        refusal = findDiskRefusal(diskBytes);
      }
      if (refusal == null && nodesCounted) {
        refusal = admitHeap(cost.heapBytes());
      }
      // A vote with a reservation may exceed the share beside others, but at most twice.
      if (refusal == null && largeHeapBytes > 0 && !memory.fitsHeap(largeCommitHeapBytes / 2)) {
        refusal = createHeapRefusal();
      }
      return refusal != null ? refusal : admitIndexPages();
    }

    private @Nullable Refused admitIndexPages() {
      int pageCount = store.countMissingIndexPages(footprint.objectWrites(), Long.MAX_VALUE);
      Refused refusal =
          pageCount == 0 ? null : indexPageBudget.acquirePages(footprint.objectWrites(), pageCount);
      indexPageCount = refusal == null ? pageCount : 0;
      return refusal;
    }

    /** Returns a refusal if it is one of the large commits, and they exceed the budget. */
    @Nullable Refused findExcessRefusal() {
      return largeHeapBytes > 0 && isHeapOvercommitted() ? createHeapRefusal() : null;
    }

    /** Returns whether a vote with a reservation may be waiting for its upload permit. */
    boolean isOversizedWithoutReservation() {
      return voteCostBytes > memory.getPoolBytes() && !hasReservation;
    }

    /** Returns whether its upload permit is a reserved one, even if its reservation has expired. */
    boolean hasReservedPermit() {
      return sizeClass > 0 && footprint.vote().reservationId() != 0;
    }

    private Refused createHeapRefusal() {
      context.counters().overloadRefusals.increment();
      return new Refused(
          ErrorCode.OVERLOADED,
          "Other large commits take %s bytes of the heap"
              .formatted(largeCommitHeapBytes - largeHeapBytes));
    }

    void releaseMemory() {
      endWait();
      largeCommitHeapBytes -= largeHeapBytes;
      largeHeapBytes = 0;
      indexPageBudget.releasePages(indexPageCount);
      indexPageCount = 0;
    }

    /**
     * Counts a vote that waits for locks, or returns its refusal. Such votes leave a quarter of the
     * {@link RequestAdmission}'s pool for small votes to those that need not wait.
     */
    @Nullable Refused startWait() {
      if (waiting || sizeClass > 0 || hasReservation) {
        return null;
      }
      if (waitingBytes + getHeldBytes() > memory.getPoolBytes() / 4 * 3) {
        context.counters().overloadRefusals.increment();
        return new Refused(
            ErrorCode.OVERLOADED, "Votes that wait for locks hold " + waitingBytes + " bytes");
      }
      waiting = true;
      waitingBytes += getHeldBytes();
      return null;
    }

    void endWait() {
      waitingBytes -= waiting ? getHeldBytes() : 0;
      waiting = false;
    }

    /** A granted vote has no open request, so the {@link RequestAdmission} no longer counts it. */
    @Nullable Refused findGrantRefusal() {
      long grantedBytes = grantedBytesBySizeClass[sizeClass];
      return grantedBytes > memory.getPoolBytes()
          ? new Refused(ErrorCode.OVERLOADED, "Unfinished votes hold " + grantedBytes + " bytes")
          : null;
    }

    void startGrant() {
      grantedBytesBySizeClass[sizeClass] += voteCostBytes;
      grantedDiskBytes += diskBytes;
    }

    void endGrant() {
      grantedBytesBySizeClass[sizeClass] -= voteCostBytes;
      grantedDiskBytes -= diskBytes;
    }

    void recordProposed() {
      diskBudget.recordAdmitted(diskBytes);
      int createdCount = 0;
      for (Write write : footprint.objectWrites()) {
        createdCount += write.readTid() <= 0 && store.getCurrentTid(write.oid()) == 0 ? 1 : 0;
      }
      oidBudget.recordCreatedObjects(createdCount);
    }

    void recordShed() {
      diskBudget.recordApplied(diskBytes, 0);
    }

    /** Apply may be ahead, and then this commit is charged the nodes of later ones too. */
    void recordApplied() {
      long nodeBytes = store.getWrittenNodeBytes() - chargedNodeBytes;
      chargedNodeBytes += nodeBytes;
      diskBudget.recordApplied(diskBytes, costWithoutNodes.diskBytes() + nodeBytes);
    }

    private long getHeldBytes() {
      return ReceivedRequest.OVERHEAD_BYTES + voteCostBytes;
    }
  }
}
