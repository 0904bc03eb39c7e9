package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage.Admission;
import dev.tidemark.replication.microraft.peer.PeerMessage.Append;
import dev.tidemark.replication.microraft.peer.PeerMessage.AppendReply;
import dev.tidemark.replication.microraft.store.LogTail;
import org.jspecify.annotations.Nullable;

/**
 * A follower's replies to its leader. MicroRaft accepts entries before they are durable; this class
 * acknowledges only those that are, and answers heartbeats while the disk is busy. It belongs to
 * the Raft thread.
 */
final class Acknowledger {
  private final RaftContext context;
  private final Applier applier;
  private @Nullable Member leader;
  private int term;
  private long generation;
  private long serial;

  /** The log matches the leader's up to here. Within a term that stays true. */
  private long matchedIndex;

  private long acknowledgedIndex;
  private long lastReplyNanos;
  private boolean replyDue;
  private long repliedNonce;

  Acknowledger(RaftContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
  }

  /** Precedes the handling of {@code append}, so that a reply to it has its serial. */
  void recordSerial(Append append) {
    if (append.term() >= context.getConsensus().getTerm()) {
      serial = append.serial();
    }
  }

  void onAccepted(Member sender, int senderTerm, long senderGeneration, long index) {
    if (senderTerm != term) {
      term = senderTerm;
      generation = -1;
      matchedIndex = 0;
      acknowledgedIndex = 0;
    }
    replyDue |=
        senderGeneration != generation
            || context.getNanos() - lastReplyNanos >= context.getHeartbeatNanos() / 2;
    leader = sender;
    generation = senderGeneration;
    matchedIndex = Math.max(matchedIndex, index);
  }

  /**
   * Returns a heartbeat that stands for the bytes of a message that {@code sender} is transmitting,
   * or null if it is not the leader or no reply is due. It is true for any log.
   */
  @Nullable Append findImpliedHeartbeat(Member sender) {
    Member current = context.getConsensus().findLeader();
    return current != null
            && current.id() == sender.id()
            && term == context.getConsensus().getTerm()
            && context.getNanos() - lastReplyNanos >= context.getHeartbeatNanos()
        ? new Append(term, generation, serial, false, Admission.NONE, FollowerStream.EMPTY_BATCH)
        : null;
  }

  /** Tells {@code sender} where to try after the log did not match at {@code previousIndex}. */
  void sendRejection(Member sender, int currentTerm, long senderGeneration, long previousIndex) {
    LogTail tail = context.getLog().getTail();
    long hint =
        previousIndex > tail.getLastIndex() ? tail.getLastIndex() : tail.getCommitPoint().index();
    sendReply(sender, currentTerm, senderGeneration, false, hint);
  }

  /** Returns the last durable entry that is known to match the current leader's log, or 0. */
  long getDurableMatch() {
    return term == context.getConsensus().getTerm()
        ? Math.min(matchedIndex, context.getLog().getDurableIndex())
        : 0;
  }

  void sendAcknowledgment() {
    if (leader == null || term != context.getConsensus().getTerm()) {
      return;
    }
    long index = isApplierOverloaded() ? acknowledgedIndex : getDurableMatch();
    if (replyDue || index > acknowledgedIndex || repliedNonce != context.getGate().getNonce()) {
      acknowledgedIndex = index;
      replyDue = false;
      repliedNonce = context.getGate().getNonce();
      lastReplyNanos = context.getNanos();
      sendReply(leader, term, generation, true, index);
    }
  }

  /** Withheld acknowledgments close the leader's window until the state machine catches up. */
  boolean isApplierOverloaded() {
    LogTail tail = context.getLog().getTail();
    return (tail.exceedsBacklogLimit() || context.getLog().isOutOfFiles())
        && applier.getAppliedIndex() < tail.getCommitPoint().index();
  }

  private void sendReply(
      Member target, int replyTerm, long replyGeneration, boolean accepted, long index) {
    long nonce = context.getGate().getNonce();
    context
        .getNetwork()
        .sendMessage(
            target,
            new AppendReply(
                replyTerm,
                replyGeneration,
                accepted,
                index,
                applier.getStateIndex(),
                applier.getAppliedIndex(),
                nonce,
                serial,
                context.getHealth()));
  }
}
