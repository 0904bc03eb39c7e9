package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.budget.DiskBudget;
import dev.tidemark.server.commit.budget.IndexPageBudget;
import dev.tidemark.server.commit.budget.OidBudget;
import dev.tidemark.server.commit.validation.CommitCost;
import dev.tidemark.server.commit.validation.Footprint;
import dev.tidemark.server.state.NodeCachingStore;
import org.jspecify.annotations.Nullable;

/**
 * Charges one term's votes to what commits use up for good: disk space, OIDs and the pages of the
 * store's index. The commit scheduler owns it.
 */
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

  /**
   * Of the validated votes that are not logged yet. A finish is never refused for lack of space.
   */
  private long promisedDiskBytes;

  private long chargedNodeBytes;

  VoteResources(
      CommitContext context,
      DiskBudget diskBudget,
      OidBudget oidBudget,
      IndexPageBudget indexPageBudget) {
    this.context = context;
    this.store = context.environment().store();
    this.diskBudget = diskBudget;
    this.oidBudget = oidBudget;
    this.indexPageBudget = indexPageBudget;
    chargedNodeBytes = store.getWrittenNodeBytes();
  }

  Charge createCharge() {
    return new Charge();
  }

  boolean hasRoomForBound(CommitCost bound) {
    return findDiskRefusal(DISK_BOUND_MARGIN * bound.diskBytes() + bound.mergeDiskBytes()) == null;
  }

  private @Nullable Refused findDiskRefusal(long diskBytes) {
    return diskBudget.findRefusal(promisedDiskBytes + diskBytes, context.scheduler().getNanos());
  }

  /** What one vote holds of the budgets. */
  final class Charge {
    private long promisedBytes;
    private long diskBytes;
    private long requestDiskBytes;
    private int indexPageCount;

    /**
     * Charges a validated vote, or returns its refusal.
     *
     * @param requestCost the part of {@code cost} that is not for the nodes of maps
     */
    @Nullable Refused admitCost(Footprint footprint, CommitCost cost, CommitCost requestCost) {
      diskBytes = cost.diskBytes();
      requestDiskBytes = requestCost.diskBytes();
      Refused refusal =
          footprint.loggedWrites().isEmpty()
              ? null
              : findDiskRefusal(diskBytes + cost.mergeDiskBytes());
      if (refusal != null) {
        return refusal;
      }
      promisedBytes = diskBytes;
      promisedDiskBytes += promisedBytes;
      int pageCount = store.countMissingIndexPages(footprint.objectWrites(), Long.MAX_VALUE);
      refusal =
          pageCount == 0 ? null : indexPageBudget.acquirePages(footprint.objectWrites(), pageCount);
      indexPageCount = refusal == null ? pageCount : 0;
      return refusal;
    }

    void recordLogged(Footprint footprint) {
      releasePromisedBytes();
      diskBudget.recordAdmitted(diskBytes);
      int createdCount = 0;
      for (Write write : footprint.objectWrites()) {
        createdCount += write.readTid() <= 0 && store.getCurrentTid(write.oid()) == 0 ? 1 : 0;
      }
      oidBudget.recordCreatedObjects(createdCount);
    }

    /** Apply may be ahead, and then this commit is charged the nodes of later ones too. */
    void recordApplied() {
      long nodeBytes = store.getWrittenNodeBytes() - chargedNodeBytes;
      chargedNodeBytes += nodeBytes;
      diskBudget.recordApplied(diskBytes, requestDiskBytes + nodeBytes);
    }

    void release() {
      releasePromisedBytes();
      indexPageBudget.releasePages(indexPageCount);
      indexPageCount = 0;
    }

    private void releasePromisedBytes() {
      promisedDiskBytes -= promisedBytes;
      promisedBytes = 0;
    }
  }
}
