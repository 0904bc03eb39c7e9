package dev.tidemark.server.commit;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.collection.Committer;
import dev.tidemark.server.commit.validation.Footprint;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Sends the primary's own commits through {@link Votes}. The commit scheduler owns it. */
final class OwnCommits implements Committer {
  private final CommitContext context;
  private final Votes votes;
  private final long clientId;
  private final Set<CommitId> openCommitIds = new LinkedHashSet<>();
  private long sequence;

  OwnCommits(CommitContext context, Votes votes) {
    this.context = context;
    this.votes = votes;
    this.clientId = context.environment().random().nextLong();
  }

  @Override
  public void commitWrites(
      String label, byte[] metadata, List<Write> writes, Consumer<PrimaryReply> reply) {
    commitWrites(label, metadata, "", writes, reply);
  }

  /** The commit's record names {@code operatorName} as its client. No grant limits it. */
  void commitWrites(
      String label, String operatorName, List<Write> writes, Consumer<PrimaryReply> reply) {
    commitWrites(label, new byte[0], operatorName, writes, reply);
  }

  private void commitWrites(
      String label,
      byte[] metadata,
      String operatorName,
      List<Write> writes,
      Consumer<PrimaryReply> reply) {
    long lastTid = context.state().get().getLastTid();
    CommitId commitId = new CommitId(lastTid, clientId, ++sequence);
    long[] none = AddedReferences.NONE;
    Vote vote =
        new Vote(
            commitId,
            lastTid,
            writes,
            none,
            none,
            none,
            false,
            none,
            operatorName,
            label,
            metadata,
            0,
            true,
            true,
            none,
            0,
            "");
    openCommitIds.add(commitId);
    votes.voteAsPrimary(
        Footprint.createFromOwnVote(vote),
        outcome -> {
          openCommitIds.remove(commitId);
          reply.accept(outcome);
        });
  }

  /** Keeps the waiting votes from being withdrawn. Call it once a second. */
  void renewVotes() {
    openCommitIds.forEach(commitId -> votes.renew(commitId, _ -> {}));
  }
}
