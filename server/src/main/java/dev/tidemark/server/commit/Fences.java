package dev.tidemark.server.commit;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.ReplicatedState;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Logs the fences of one term's outcome queries, and bounds their number in the replicated state
 * (journal/fence-limit.md). The commit scheduler owns it.
 */
final class Fences {
  /** They take about 3 MiB of heap, and 768 KiB of each checkpoint. */
  private static final int MAX_FENCE_COUNT = 1 << 15;

  /** Above this count, a tick raises the commit floor early, to drop the oldest fences. */
  private static final int RETAINED_FENCE_COUNT = MAX_FENCE_COUNT / 2;

  private static final Refused LIMIT_REFUSAL =
      new Refused(
          ErrorCode.OVERLOADED,
          "The cluster holds the fences of %s outcome queries; a later commit frees some"
              .formatted(MAX_FENCE_COUNT));

  private final Proposer proposer;
  private final Supplier<ReplicatedState> appliedState;
  private int proposedCount;

  Fences(Proposer proposer, Supplier<ReplicatedState> appliedState) {
    this.proposer = proposer;
    this.appliedState = appliedState;
  }

  /** Runs {@code action} once {@code commitId} can no longer be saved, or else replies. */
  void fenceCommit(CommitId commitId, Runnable action, Consumer<PrimaryReply> reply) {
    ReplicatedState state = appliedState.get();
    if (commitId.baseTid() > proposer.getLastAssignedTid()) {
      // No floor would reach its fence. Unless this primary is deposed, another history issued it.
      confirmTerm(() -> reply.accept(new OutcomeUnknown()), reply);
    } else if (!state.acceptsCommit(commitId)) {
      confirmTerm(action, reply);
    } else if (state.getFenceCount() + proposedCount >= MAX_FENCE_COUNT) {
      reply.accept(LIMIT_REFUSAL);
    } else {
      proposedCount++;
      Runnable completion =
          () -> {
            proposedCount--;
            action.run();
          };
      proposer.propose(
          new Command.Fence(commitId), CommitCoordinator.whenApplied(completion, reply));
    }
  }

  /**
   * Returns the commit floor that drops the excess fences, or 0 without any. It refuses neither an
   * open vote nor an ID that a current client creates.
   */
  long computeEarlyFloorTid(LongSupplier oldestVoteBaseTid) {
    ReplicatedState state = appliedState.get();
    long floorTid = state.computeFloorRetainingFences(RETAINED_FENCE_COUNT);
    return floorTid == 0
        ? 0
        : Math.min(floorTid, Math.min(state.getLastTid(), oldestVoteBaseTid.getAsLong()));
  }

  private void confirmTerm(Runnable action, Consumer<PrimaryReply> reply) {
    proposer.propose(Command.Confirm.TERM_ONLY, CommitCoordinator.whenApplied(action, reply));
  }
}
