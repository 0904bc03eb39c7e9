package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.peer.PeerMessage.TimeoutNow;
import dev.tidemark.replication.microraft.peer.PeerNetwork;
import java.util.concurrent.CompletableFuture;

/**
 * Has one follower start an election as soon as it holds the whole log; the leader appends nothing
 * meanwhile. The library's own transfer gives up after one election timeout, which is too short for
 * the slow leaders that need it most. It belongs to the Raft thread.
 */
final class LeadershipTransfer {
  /**
   * The election timeouts for which the higher of the commit index and the target's acknowledged
   * index may stay unchanged. A target that merely follows the commit index gets no more time: a
   * majority is faster.
   */
  private static final int IDLE_TIMEOUTS = 3;

  private final RaftContext context;
  private final FollowerStream target;
  private final CompletableFuture<Void> result;
  private final int term;
  private final long timeoutNanos;
  private long progressIndex;
  private long progressNanos;
  private boolean triggered;

  LeadershipTransfer(RaftContext context, FollowerStream target, CompletableFuture<Void> result) {
    this.context = context;
    this.target = target;
    this.result = result;
    term = context.getConsensus().getTerm();
    timeoutNanos = IDLE_TIMEOUTS * context.getElectionTimeoutNanos();
    progressNanos = context.getNanos();
  }

  /** Returns false if the transfer has failed, so that the leader must append again. */
  boolean advanceTransfer() {
    long acknowledgedIndex = target.getAcknowledgedIndex();
    long leadingIndex = Math.max(acknowledgedIndex, context.getConsensus().getCommitIndex());
    if (leadingIndex > progressIndex) {
      progressIndex = leadingIndex;
      progressNanos = context.getNanos();
    }
    long lastIndex = context.getConsensus().getLastIndex();
    if (!triggered && acknowledgedIndex == lastIndex) {
      triggered = true;
      progressNanos = context.getNanos();
      int lastTerm = context.getLog().getTail().getTerm(lastIndex);
      PeerNetwork network = context.getNetwork();
      network.sendMessage(
          target.getFollower(), new TimeoutNow(term, lastTerm, lastIndex, network.getProcessIds()));
    }
    if (context.getNanos() - progressNanos < timeoutNanos && (triggered || target.isCaughtUp())) {
      return true;
    }
    fail("Member " + target.getFollower().id() + " did not take over in time");
    return false;
  }

  void onLeadershipEnded() {
    if (triggered && context.getConsensus().getTerm() > term) {
      result.complete(null);
    } else {
      fail("This server lost its leadership before the transfer");
    }
  }

  private void fail(String reason) {
    result.completeExceptionally(new IllegalStateException(reason));
  }
}
