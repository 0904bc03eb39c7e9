package dev.tidemark.replication.microraft.peer;

/**
 * The messages that move a disk marker to a peer and back, or renew one that has expired. The token
 * of a deposit is the ID of the process that made it. They belong to no term.
 */
public sealed interface DepositMessage extends PeerMessage {
  @Override
  default int term() {
    return 0;
  }

  /** Announces a clean shutdown, and asks the receiver to hold {@code token}. */
  record StopNotice(long token) implements DepositMessage {}

  /**
   * Answers a {@link StopNotice}.
   *
   * @param stopping whether the sender is verified, but is shutting down too
   * @param stalled whether the sender cannot acknowledge entries, or is about to stop doing so
   */
  record StopReply(boolean holdsToken, boolean stopping, boolean stalled)
      implements DepositMessage {}

  /** Asks for {@code token} on behalf of the process {@code processId}. */
  record WithdrawalRequest(long token, long processId) implements DepositMessage {}

  /** {@code returned} is true if the sender held the token, and gives it to no other process. */
  record WithdrawalReply(boolean returned) implements DepositMessage {}

  /**
   * Asks whether the receiver runs, and is a verified voter. {@code nonce} is that of the sender.
   */
  record WitnessRequest(long nonce) implements DepositMessage {}

  /** {@code nonce} is that of the request. */
  record WitnessReply(long nonce, boolean verifiedVoter) implements DepositMessage {}
}
