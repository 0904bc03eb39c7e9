package dev.tidemark.replication.microraft.peer;

import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.CommitPoint;
import java.util.Map;

/**
 * Raft's messages, with the fields that flow control and the rejoin rule add. A {@code nonce} is
 * the sender's random number for this start, or {@link #VERIFIED}. A {@code generation} counts the
 * restarts of the leader's stream to one follower, so that it can ignore outdated rejections.
 */
public sealed interface PeerMessage
    permits PeerMessage.Append,
        PeerMessage.Manifest,
        PeerMessage.AppendReply,
        PeerMessage.VoteRequest,
        PeerMessage.VoteReply,
        PeerMessage.TimeoutNow,
        DepositMessage {
  long VERIFIED = 0;

  int term();

  /** Tells the follower with {@code nonce} that it is verified once it has {@code index}. */
  record Admission(long nonce, long index) {
    public static final Admission NONE = new Admission(VERIFIED, 0);
  }

  /**
   * What decides whether a server should be the primary.
   *
   * @param cannotUsePrimary whether its confirmations through the primary have stopped completing
   * @param lacksDiskSpace whether it has less free space than commits require
   * @param losesPackets whether its replies to the leader often had to be sent again
   * @param suspect whether it has recently handed over because the others could not reach it well
   * @param writeMicros the duration of the fastest of its last few log writes
   * @param applyMicros its longest recent delay between learning of a commit and applying it
   * @param degraded whether it has lately been much slower than a majority
   */
  record Health(
      boolean cannotUsePrimary,
      boolean lacksDiskSpace,
      boolean losesPackets,
      boolean suspect,
      int writeMicros,
      int applyMicros,
      boolean degraded) {
    public static final Health GOOD = new Health(false, false, false, false, 0, 0, false);
  }

  /**
   * Carries entries, or none as a heartbeat.
   *
   * @param serial counts the messages to one follower, whose echo of it times the link
   * @param degraded whether the follower is much slower than a majority of the voters
   * @param unanimousIndex a committed index that every voter has acknowledged; 0 if there is none
   * @param leaderDurableIndex the entries through it are committed once they are durable on the
   *     follower; 0 if the two are no majority, and from release 0.4
   */
  record Append(
      int term,
      long generation,
      long serial,
      boolean degraded,
      Admission admission,
      Batch batch,
      long unanimousIndex,
      long leaderDurableIndex)
      implements PeerMessage {
    public Append(
        int term,
        long generation,
        long serial,
        boolean degraded,
        Admission admission,
        Batch batch) {
      this(term, generation, serial, degraded, admission, batch, 0, 0);
    }
  }

  /** Asks a follower whose next entry is purged to resume at {@code point}. */
  record Manifest(int term, long generation, CommitPoint point) implements PeerMessage {}

  /**
   * Answers {@link Append} and {@link Manifest}, not necessarily each one.
   *
   * @param index if accepted, the last durable entry that matches the leader's log; else the entry
   *     after which the leader should try next
   * @param serial that of the last {@link Append} that arrived, written or not
   * @param stateIndex the index that the follower's durable state covers
   * @param appliedIndex the last entry that the follower has applied
   */
  record AppendReply(
      int term,
      long generation,
      boolean accepted,
      long index,
      long stateIndex,
      long appliedIndex,
      long nonce,
      long serial,
      Health health)
      implements PeerMessage {}

  /**
   * Asks for a vote or pre-vote.
   *
   * @param sticky false if the leader asked for this election
   * @param loggedNonce the receiver's last nonce in the candidate's log, or 0
   * @param assignedNonce if the election needs every voter, the nonce that a verified one takes;
   *     else 0
   * @param assigneeProcessId the only process that may take it: the one that granted the pre-vote
   * @param unanimousIndex an index that every voter of that time has acknowledged; 0 if the
   *     candidate knows none
   * @param exemptsReplica whether {@code unanimousIndex} does not apply to a receiver whose own log
   *     does not make it a voter
   */
  record VoteRequest(
      int term,
      boolean preVote,
      boolean sticky,
      int lastTerm,
      long lastIndex,
      long loggedNonce,
      long assignedNonce,
      long assigneeProcessId,
      long unanimousIndex,
      boolean exemptsReplica)
      implements PeerMessage {
    public VoteRequest(int term, boolean preVote, boolean sticky, int lastTerm, long lastIndex) {
      this(term, preVote, sticky, lastTerm, lastIndex, 0, 0, 0, 0, false);
    }

    public VoteRequest withNonces(long logged, long assigned, long processId) {
      return new VoteRequest(
          term,
          preVote,
          sticky,
          lastTerm,
          lastIndex,
          logged,
          assigned,
          processId,
          unanimousIndex,
          exemptsReplica);
    }

    public VoteRequest withUnanimousIndex(long index, boolean exempt) {
      return new VoteRequest(
          term,
          preVote,
          sticky,
          lastTerm,
          lastIndex,
          loggedNonce,
          assignedNonce,
          assigneeProcessId,
          index,
          exempt);
    }
  }

  /** {@code processId} is random for each start of the voter. */
  record VoteReply(
      int term,
      boolean preVote,
      boolean granted,
      long nonce,
      long processId,
      boolean emptyLog,
      long unanimousIndex)
      implements PeerMessage {}

  /**
   * Asks a follower whose log ends at the given position to start an election.
   *
   * @param processIdsByMember the processes that the leader knows, which precede that election
   */
  record TimeoutNow(int term, int lastTerm, long lastIndex, Map<Integer, Long> processIdsByMember)
      implements PeerMessage {}
}
