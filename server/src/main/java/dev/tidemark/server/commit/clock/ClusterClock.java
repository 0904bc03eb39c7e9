package dev.tidemark.server.commit.clock;

import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Tids;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The time from which TIDs and commit times are taken. It runs on the monotonic clock, and steps
 * only to a time on which the wall clocks of a majority of the voters agree. It follows this
 * server's wall clock while that stays within {@link #TOLERANCE_MICROS} of it and close to another
 * voter's. A time that the other voters' readings all contradict is not exact, since a time daemon
 * slews the monotonic clock together with the wall clock.
 *
 * <p>The primary learns the voters' wall clocks from their barriers. Its replies synchronize the
 * standbys, so a new primary already has the time. After a start of the whole cluster the time is
 * unknown until a majority agrees.
 *
 * <p>A standalone server has no second wall clock. It accepts its own at the start, and a step of
 * it once that has lasted {@link #STANDALONE_STEP_DELAY_MICROS}. Each commit also records its
 * client's time, which a restore compares with the server's.
 *
 * <p>It outlives terms. The commit scheduler owns it.
 */
public final class ClusterClock {
  static final long TOLERANCE_MICROS = CommitTime.TOLERANCE_MICROS;

  static final long STANDALONE_STEP_DELAY_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** A reading that was in transit for longer would make its clock appear to be behind. */
  private static final long MAX_TRANSIT_MICROS = TOLERANCE_MICROS / 2;

  /** Below the tolerance, so that a drifting wall clock leaves a time that voters still confirm. */
  private static final long MAX_FOLLOWED_DIFFERENCE_MICROS = TOLERANCE_MICROS / 2;

  /** Servers send a barrier at least every second. */
  private static final long READING_LIFETIME_MICROS = TimeUnit.SECONDS.toMicros(3);

  /** Smaller corrections are skipped, so that network jitter does not reorder commit times. */
  private static final long MIN_CORRECTION_MICROS = TOLERANCE_MICROS / 10;

  /** The year 2001. A lower time comes from a clock that was never set, and disputes nothing. */
  private static final long MIN_CLIENT_MICROS = 1_000_000_000_000_000L;

  private static final long MAX_CLIENT_MICROS = 100 * MIN_CLIENT_MICROS;

  /** Another server's wall clock, as an offset from {@link #getUptimeMicros}. */
  private record Reading(long offsetMicros, long receivedMicros) {}

  private final InstantSource wallClock;
  private final LongSupplier monotonicNanos;
  private final long originNanos;
  private final int memberId;
  private final Supplier<List<Integer>> voterIds;
  private final Map<Integer, Reading> readingsByMemberId = new HashMap<>();

  private boolean known;

  /** The cluster's time minus {@link #getUptimeMicros}. */
  private long offsetMicros;

  /** The uptime at which the wall clock last agreed with the cluster's time. */
  private long lastAgreementMicros;

  public ClusterClock(
      InstantSource wallClock,
      LongSupplier monotonicNanos,
      int memberId,
      Supplier<List<Integer>> voterIds) {
    this.wallClock = wallClock;
    this.monotonicNanos = monotonicNanos;
    this.originNanos = monotonicNanos.getAsLong();
    this.memberId = memberId;
    this.voterIds = voterIds;
  }

  public long getWallMicros() {
    return Tids.fromInstant(wallClock.instant());
  }

  /** Returns the cluster's time, or 0 if it is unknown. */
  public long getClusterMicros() {
    return known ? getUptimeMicros() + offsetMicros : 0;
  }

  /** On the primary, returns the time of a commit that is logged now. */
  public CommitTime readCommitTime() {
    long uptimeMicros = getUptimeMicros();
    long wallMicros = getWallMicros();
    long wallOffsetMicros = wallMicros - uptimeMicros;
    if (isStandaloneStepDue(uptimeMicros)) {
      known = true;
      offsetMicros = wallOffsetMicros;
    }
    if (!known) {
      return CommitTime.UNKNOWN;
    }
    List<Long> offsets = listVoterOffsets(uptimeMicros);
    if (isWithinTolerance(wallOffsetMicros, offsetMicros)) {
      lastAgreementMicros = uptimeMicros;
      if (voterIds.get().size() == 1 || hasCloseOffset(offsets, wallOffsetMicros)) {
        offsetMicros = wallOffsetMicros;
        return CommitTime.createExact(wallMicros);
      }
      if (offsets.isEmpty()) {
        return CommitTime.createExact(wallMicros);
      }
    }
    if (countAgreeing(offsets, offsetMicros) > 0) {
      return CommitTime.createExact(uptimeMicros + offsetMicros);
    }
    // Without a second wall clock, a suspended machine and a wrong wall clock look the same.
    offsets.add(wallOffsetMicros);
    return createDisputedTime(uptimeMicros, offsets);
  }

  /**
   * Returns the cluster's time and the farthest of {@code wallOffsets}. The time is unknown if they
   * contradict it in both directions, since two values then cannot bound it.
   */
  private CommitTime createDisputedTime(long uptimeMicros, List<Long> wallOffsets) {
    long minOffsetMicros = Collections.min(wallOffsets);
    long maxOffsetMicros = Collections.max(wallOffsets);
    boolean hasEarlier = minOffsetMicros < offsetMicros - TOLERANCE_MICROS;
    boolean hasLater = maxOffsetMicros > offsetMicros + TOLERANCE_MICROS;
    return hasEarlier && hasLater
        ? CommitTime.UNKNOWN
        : new CommitTime(
            uptimeMicros + offsetMicros,
            uptimeMicros + (hasEarlier ? minOffsetMicros : maxOffsetMicros));
  }

  /**
   * Returns the client's time to record for a commit that is proposed now, or 0 for none. The
   * voters of a replicated cluster check each other's clocks instead.
   *
   * @param clientMicros the client's wall clock in a request that arrived at {@code receivedNanos},
   *     or 0
   */
  public long computeClientMicros(long clientMicros, long receivedNanos) {
    boolean plausible = clientMicros >= MIN_CLIENT_MICROS && clientMicros <= MAX_CLIENT_MICROS;
    return !plausible || voterIds.get().size() > 1
        ? 0
        : clientMicros + TimeUnit.NANOSECONDS.toMicros(monotonicNanos.getAsLong() - receivedNanos);
  }

  /**
   * On the primary, records the clocks that {@code senderId} read when it sent a barrier.
   *
   * @param senderClusterMicros reveals how long the barrier was in transit
   */
  public void recordReading(int senderId, long senderWallMicros, long senderClusterMicros) {
    if (senderId == memberId
        || (known && getClusterMicros() - senderClusterMicros > MAX_TRANSIT_MICROS)) {
      return;
    }
    long uptimeMicros = getUptimeMicros();
    readingsByMemberId.put(senderId, new Reading(senderWallMicros - uptimeMicros, uptimeMicros));
    List<Long> offsets = listVoterOffsets(uptimeMicros);
    offsets.addFirst(getWallMicros() - uptimeMicros);
    int majority = voterIds.get().size() / 2 + 1;
    for (long candidateMicros : offsets) {
      if (majority > 1 && countAgreeing(offsets, candidateMicros) >= majority) {
        if (!known || Math.abs(candidateMicros - offsetMicros) > MIN_CORRECTION_MICROS) {
          offsetMicros = candidateMicros;
        }
        if (!known) {
          // Their transit time was not checked, so they must not confirm a commit's time.
          readingsByMemberId.clear();
        }
        known = true;
        return;
      }
    }
  }

  /** On a standby, adopts the time in the reply to a barrier that was sent at {@code sentNanos}. */
  public void adoptPrimaryTime(long primaryMicros, long sentNanos) {
    long roundTripMicros = TimeUnit.NANOSECONDS.toMicros(monotonicNanos.getAsLong() - sentNanos);
    if (primaryMicros != 0 && roundTripMicros <= MAX_TRANSIT_MICROS) {
      offsetMicros = primaryMicros + roundTripMicros / 2 - getUptimeMicros();
      known = true;
    }
  }

  private boolean isStandaloneStepDue(long uptimeMicros) {
    return (!known || uptimeMicros - lastAgreementMicros > STANDALONE_STEP_DELAY_MICROS)
        && voterIds.get().size() == 1;
  }

  /** Returns the offsets of the other voters' recent readings. */
  private List<Long> listVoterOffsets(long uptimeMicros) {
    List<Long> offsets = new ArrayList<>();
    for (int voterId : voterIds.get()) {
      Reading reading = readingsByMemberId.get(voterId);
      if (reading != null && uptimeMicros - reading.receivedMicros() < READING_LIFETIME_MICROS) {
        offsets.add(reading.offsetMicros());
      }
    }
    return offsets;
  }

  private static boolean hasCloseOffset(List<Long> offsets, long referenceMicros) {
    return offsets.stream()
        .anyMatch(offset -> Math.abs(offset - referenceMicros) <= MAX_FOLLOWED_DIFFERENCE_MICROS);
  }

  private static long countAgreeing(List<Long> offsets, long referenceMicros) {
    return offsets.stream().filter(offset -> isWithinTolerance(offset, referenceMicros)).count();
  }

  private static boolean isWithinTolerance(long firstMicros, long secondMicros) {
    return Math.abs(firstMicros - secondMicros) <= TOLERANCE_MICROS;
  }

  private long getUptimeMicros() {
    return TimeUnit.NANOSECONDS.toMicros(monotonicNanos.getAsLong() - originNanos);
  }
}
