package dev.tidemark.server.state;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.Tids;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Where the data ends from which a new cluster is made, and the margins that the new cluster skips.
 * The old cluster has kept its later OIDs within the margin, by its {@link OidHistory}. Both
 * margins grow with the age of the data, so two clusters made from one backup start at different
 * values too.
 *
 * @param lastSharedTid the last TID of the old history that the new cluster contains
 * @param lastCommitTid the last TID of the new cluster's store
 * @param highestKnownTid the highest TID that the old cluster is known to have issued
 * @param nextOid the lowest OID that the old cluster is not known to have issued
 * @param time the wall-clock time at which {@code highestKnownTid} and {@code nextOid} were read.
 *     An earlier time only widens the margins.
 * @param restoreIndex the number of clusters that are known to have been made from this data before
 */
public record DataEnd(
    long lastSharedTid,
    long lastCommitTid,
    long highestKnownTid,
    long nextOid,
    Instant time,
    int restoreIndex) {
  private static final long MIN_TID_MARGIN = TimeUnit.SECONDS.toMicros(1);
  private static final long MAX_TID_MARGIN = TimeUnit.HOURS.toMicros(1);

  /** Describes data from which no other cluster is known to have been made. */
  public DataEnd(
      long lastSharedTid, long lastCommitTid, long highestKnownTid, long nextOid, Instant time) {
    this(lastSharedTid, lastCommitTid, highestKnownTid, nextOid, time, 0);
  }

  /** Describes the files of a stopped server, which has applied everything in {@code state}. */
  public static DataEnd createFromState(ReplicatedState state, Instant time) {
    return new DataEnd(state.lastTid, state.lastCommitTid, state.lastTid, state.nextOid, time);
  }

  /**
   * Returns the first TID of the successor of {@code parent}. TIDs advance no faster than the clock
   * below 125,000 commits a second. Those that are ahead of the clock are dense, so an old cluster
   * that still commits would soon reach a small margin; the margin therefore grows with that lead.
   */
  long computeStartTid(ClusterIdentity parent, Instant now) {
    long endTid = Math.max(lastCommitTid, highestKnownTid);
    long margin = Math.clamp(endTid - Tids.fromInstant(time), MIN_TID_MARGIN, MAX_TID_MARGIN);
    return TidResidue.chooseForSuccessor(parent, restoreIndex)
        .alignTid(Math.max(Tids.fromInstant(now), endTid + computeAgeMicros(now) + margin));
  }

  /** Returns the new cluster's first OID. */
  long computeFirstOid(Instant now) {
    long ageMillis = TimeUnit.MICROSECONDS.toMillis(computeAgeMicros(now));
    return new OidMargin(nextOid).computeFirstOid(ageMillis, restoreIndex);
  }

  private long computeAgeMicros(Instant now) {
    return Math.max(0, TimeUnit.MICROSECONDS.convert(Duration.between(time, now)));
  }
}
