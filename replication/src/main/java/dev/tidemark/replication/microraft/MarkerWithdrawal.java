package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalRequest;
import dev.tidemark.replication.microraft.store.Deposit;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the {@link Consensus}, after it has asked the holder of a {@link MarkerDeposit} for the
 * token. Until then the server handles no message of Raft, so with the token it is in the state of
 * a start with a valid marker, which {@link DiskFence} covers. It belongs to the Raft thread.
 */
final class MarkerWithdrawal {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerWithdrawal.class);

  /** The election timeouts for which the holder's reply is preferred to a leader's entries. */
  private static final int REPLY_TIMEOUTS = 5;

  private final RaftContext context;
  private final int selfId;
  private final long processId;
  private final long startNanos;
  private boolean pending = true;
  private boolean holderRemoved;

  MarkerWithdrawal(RaftContext context, int selfId, long processId) {
    this.context = context;
    this.selfId = selfId;
    this.processId = processId;
    startNanos = context.getNanos();
  }

  /** Returns whether the server must still ignore the messages of Raft. */
  boolean isPending() {
    return pending;
  }

  void start() throws IOException {
    Deposit deposit = context.getLog().getStateFile().findDeposit();
    if (deposit != null) {
      LOG.info(
          "Member {} waits for member {}, which holds its disk marker. If that server is gone for good, start an empty server at its address",
          selfId,
          deposit.holderId());
    }
    requestToken();
  }

  /** Repeats itself while the withdrawal is pending. A marker's expiry also ends the deposit. */
  private void requestToken() throws IOException {
    if (!pending) {
      return;
    }
    Deposit deposit = context.getLog().getStateFile().findDeposit();
    if (deposit != null && !holderRemoved) {
      for (Member peer : context.getConsensus().listPeers()) {
        if (peer.id() == deposit.holderId()) {
          context.getNetwork().sendMessage(peer, new WithdrawalRequest(deposit.token(), processId));
          context.schedule(this::requestToken, context.getHeartbeatNanos());
          return;
        }
      }
    }
    endWithdrawal();
  }

  void onReply(Member sender, WithdrawalReply reply) throws IOException {
    Deposit deposit = context.getLog().getStateFile().findDeposit();
    if (pending && deposit != null && deposit.holderId() == sender.id()) {
      LOG.info(
          "Member {} {} the disk marker of member {}",
          sender.id(),
          reply.returned() ? "has returned" : "no longer holds",
          selfId);
      if (reply.returned()) {
        context.getGate().markVerified();
      }
      endWithdrawal();
    }
  }

  /** A disk that was rolled back to its deposit may name a holder that has been removed since. */
  void onNewerMembership(List<Member> committedMembers) {
    Deposit deposit = context.getLog().getStateFile().findDeposit();
    holderRemoved |=
        deposit != null
            && committedMembers.stream().noneMatch(member -> member.id() == deposit.holderId());
  }

  /** A leader that lasts has a majority, which can verify this server without the holder. */
  void onLeaderContact() throws IOException {
    if (context.getNanos() - startNanos >= REPLY_TIMEOUTS * context.getElectionTimeoutNanos()) {
      endWithdrawal();
    }
  }

  private void endWithdrawal() throws IOException {
    pending = false;
    if (context.getLog().getStateFile().findDeposit() != null) {
      // The disk no longer names the token when this server first votes or appends.
      context.getLog().markUnverified();
    }
    context.getConsensus().start();
  }
}
