package dev.tidemark.agent;

import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.CommitId;
import org.jspecify.annotations.Nullable;

/** The vote that one connection holds. The connection's thread owns it. */
final class WorkerVote implements AutoCloseable {
  private final WorkerSnapshot snapshot;
  private final IssuedOids issuedOids;
  private @Nullable Transaction voted;
  private volatile CommitId commitId = new CommitId(0, 0, 0);

  WorkerVote(WorkerSnapshot snapshot, IssuedOids issuedOids) {
    this.snapshot = snapshot;
    this.issuedOids = issuedOids;
  }

  /** Votes, and returns the ID under which {@link #finish} commits. */
  CommitId vote(VoteRequest request) {
    close();
    SnapshotToken token = request.snapshot();
    Transaction transaction = snapshot.beginAfter(token);
    try {
      if (token != null) {
        snapshot.checkContinuation(token, transaction);
      }
      request.addTo(transaction);
      issuedOids.claimOids(request.findHighestCreatedOid());
      transaction.observeCommitIds(id -> commitId = id).vote();
    } catch (RuntimeException e) {
      transaction.close();
      throw e;
    }
    voted = transaction;
    return commitId;
  }

  long finish() {
    if (voted == null) {
      throw new IllegalStateException("FINISH needs a successful VOTE");
    }
    try {
      return voted.finish();
    } finally {
      close();
    }
  }

  boolean isHeld() {
    return voted != null;
  }

  /** Aborts an unfinished vote. */
  @Override
  public void close() {
    if (voted != null) {
      voted.close();
      voted = null;
    }
  }
}
