package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.store.HostTime;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a member unverified after it was stopped or paused for {@link LogSettings#markerExpiry}. A
 * forced recovery takes longer than that, so the members that were down during one need every voter
 * afterwards, including the one that it retired. A {@link WitnessSearch} can show that none has
 * run, unless the wall clock has jumped, as it does on a machine that is restored with its memory.
 *
 * <p>It belongs to the Raft thread. {@code models/rejoin.pml} checks the rule.
 */
final class MarkerExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerExpiry.class);
  private static final int RENEWALS_PER_EXPIRY = 64;

  private final RaftContext context;
  private final DiskFence fence;
  private final WitnessSearch witnessSearch;
  private final int selfId;
  private final Duration expiry;
  private final Supplier<HostTime> clock;
  private HostTime lastRunningTime;

  MarkerExpiry(
      RaftContext context,
      DiskFence fence,
      WitnessSearch witnessSearch,
      LogSettings settings,
      Supplier<HostTime> clock) {
    this.context = context;
    this.fence = fence;
    this.witnessSearch = witnessSearch;
    this.clock = clock;
    selfId = settings.memberId();
    expiry = settings.markerExpiry();
    lastRunningTime = context.getLog().getRenewalTime();
  }

  /** Renews the marker now and periodically. */
  void startRenewals() throws IOException {
    checkForPause();
    // Without a witness, the marker must stay expired for the next process too.
    if (!witnessSearch.isPending()) {
      // A new reading of the clock could follow a pause that began after the check.
      context.getLog().renewMarker(lastRunningTime);
    }
    context.schedule(this::startRenewals, expiry.toNanos() / RENEWALS_PER_EXPIRY);
  }

  /** Returns whether the next {@link #checkForPause} will make this member unverified. */
  boolean hasExpired() {
    return clock.get().isAfter(lastRunningTime, expiry);
  }

  /** Must precede whatever counts this member's vote or acknowledgment. */
  void checkForPause() throws IOException {
    HostTime now = clock.get();
    if (now.isAfter(lastRunningTime, expiry)) {
      expireMarker(now.hasWallClockJumpedSince(lastRunningTime));
    }
    lastRunningTime = now;
  }

  private void expireMarker(boolean hasWallClockJumped) throws IOException {
    LOG.warn(
        "The disk marker of member {} has expired: {} at least {} ms",
        selfId,
        hasWallClockJumped ? "its wall clock has advanced by" : "it was stopped or paused for",
        expiry.toMillis());
    Consensus consensus = context.getConsensus();
    // An unverified member needs a new nonce too: an admission may be waiting in its socket.
    long nonce = fence.createNonce();
    if ((context.getGate().isVerified() || witnessSearch.isPending())
        && !hasWallClockJumped
        && consensus.isVoter(selfId)
        && !FourVoterRule.isEnabled(context)) {
      witnessSearch.startSearch(nonce);
    } else {
      witnessSearch.abandonSearch();
      fence.revokeVerification(nonce);
    }
    consensus.stepDown(consensus.getTerm());
  }
}
