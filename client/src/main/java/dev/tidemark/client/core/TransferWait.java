package dev.tidemark.client.core;

/**
 * Decides which time one read's timeout excludes: that in which the link delivers its reply, or
 * those that may precede it. Confined to the session's scheduler.
 */
final class TransferWait {
  /** The {@code minAnsweredRequestId} of a tick that completed no bulk reply. */
  static final long NO_REPLY = Long.MAX_VALUE;

  /**
   * The link's last request ID at the first tick after the read's start or renewal; 0 until then. A
   * server answers requests in turn, so replies to later requests are no progress for this read.
   */
  private long lastPrecedingRequestId;

  /** The excluded time of the reply that is still incomplete. */
  private long incompleteTransferNanos;

  private boolean transferDiscarded;

  /**
   * Records a tick, and returns how much of it the timeout excludes.
   *
   * @param tickNanos 0 without a valid lease, when the read may still be unsent
   */
  long recordTick(
      long tickNanos, boolean receivedPartialReply, long minAnsweredRequestId, long lastRequestId) {
    long excludedNanos;
    if (minAnsweredRequestId == NO_REPLY) {
      excludedNanos = receivedPartialReply ? tickNanos : 0;
      incompleteTransferNanos += excludedNanos;
    } else {
      excludedNanos = minAnsweredRequestId <= lastPrecedingRequestId ? tickNanos : 0;
      incompleteTransferNanos = 0;
    }
    if (lastPrecedingRequestId == 0 && tickNanos > 0) {
      lastPrecedingRequestId = lastRequestId;
    }
    return excludedNanos;
  }

  /**
   * Records the loss of the link, and returns the excluded time that now counts. The first
   * discarded transfer stays excluded, so that a long read survives one failover.
   */
  long recordLinkLoss(long minAnsweredRequestId) {
    long discardedNanos = minAnsweredRequestId == NO_REPLY ? incompleteTransferNanos : 0;
    long countedNanos = transferDiscarded ? discardedNanos : 0;
    transferDiscarded |= discardedNanos > 0;
    restartWait();
    return countedNanos;
  }

  /** Called when the read gets a new deadline or loses its link. */
  void restartWait() {
    lastPrecedingRequestId = 0;
    incompleteTransferNanos = 0;
  }
}
