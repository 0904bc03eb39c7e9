package dev.tidemark.replication.microraft.peer;

/**
 * The messages that move a disk marker to a peer and back. The token of a deposit is the ID of the
 * process that made it. They belong to no term.
 */
public sealed interface DepositMessage extends PeerMessage {
  @Override
  default int term() {
    return 0;
  }

  /** Announces a clean shutdown, and asks the receiver to hold {@code token}. */
  record StopNotice(long token) implements DepositMessage {}

  /** {@code stopping} is true if the sender is verified, but is shutting down too. */
  record StopReply(boolean holdsToken, boolean stopping) implements DepositMessage {}

  /** Asks for {@code token} on behalf of the process {@code processId}. */
  record WithdrawalRequest(long token, long processId) implements DepositMessage {}

  /** {@code returned} is true if the sender held the token, and gives it to no other process. */
  record WithdrawalReply(boolean returned) implements DepositMessage {}
}
