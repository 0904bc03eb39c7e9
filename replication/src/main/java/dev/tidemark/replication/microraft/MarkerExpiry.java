package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.store.HostTime;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a member unverified after it was stopped or paused for {@link LogSettings#markerExpiry}, as
 * a reboot would. A forced recovery takes longer than that, so the members that were down during
 * one need every voter afterwards, including the one that it retired.
 *
 * <p>It belongs to the Raft thread. {@code models/rejoin.pml} checks the rule.
 */
final class MarkerExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerExpiry.class);
  private static final int RENEWALS_PER_EXPIRY = 64;

  private final RaftContext context;
  private final DiskFence fence;
  private final int selfId;
  private final Duration expiry;
  private final Supplier<HostTime> clock;
  private HostTime lastRunningTime;

  MarkerExpiry(
      RaftContext context, DiskFence fence, LogSettings settings, Supplier<HostTime> clock) {
    this.context = context;
    this.fence = fence;
    this.clock = clock;
    selfId = settings.memberId();
    expiry = settings.markerExpiry();
    lastRunningTime = context.getLog().getRenewalTime();
  }

  /** Renews the marker now and periodically. */
  void startRenewals() throws IOException {
    checkForPause();
    // A new reading of the clock could follow a pause that began after the check.
    context.getLog().renewMarker(lastRunningTime);
    context.schedule(this::startRenewals, expiry.toNanos() / RENEWALS_PER_EXPIRY);
  }

  /** Must precede whatever counts this member's vote or acknowledgment. */
  void checkForPause() {
    HostTime now = clock.get();
    if (now.isAfter(lastRunningTime, expiry)) {
      LOG.warn(
          "Member {} was paused for at least {} ms, or its wall clock has advanced by as much."
              + " It is unverified until it has rejoined the cluster",
          selfId,
          expiry.toMillis());
      // An unverified member needs a new nonce too: an admission may be waiting in its socket.
      fence.revokeVerification(fence.createNonce());
      context.getConsensus().stepDown(context.getConsensus().getTerm());
    }
    lastRunningTime = now;
  }
}
