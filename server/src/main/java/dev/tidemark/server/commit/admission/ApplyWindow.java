package dev.tidemark.server.commit.admission;

import dev.tidemark.protocol.Message.ApplyProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how long a commit that is logged now would wait for the members' apply threads (F2).
 * The commit scheduler owns it, for one term.
 *
 * <p>A commit has an amount of <em>work</em>, in about microseconds of a server with warm caches.
 * Each member reports its position and the time that it has spent applying, which gives its real
 * time for a unit of work. Work counts until it is reported, so a wrong estimate is corrected by
 * the next report, and never accumulates.
 *
 * <p>The slowest of the <em>pacing</em> members decides. A member that is silent, does not serve or
 * has fallen behind the majority is not waited for, but is left a fifth of its time to catch up. A
 * member that is much slower than the majority is ignored (journal/commit-admission.md). Only
 * voters form the majority, so that any number of slow read replicas cannot set the pace.
 */
final class ApplyWindow {
  private static final double INITIAL_NANOS_PER_WORK = 1000;
  private static final double MIN_NANOS_PER_WORK = 100;

  /** Measurements lose the factor e of their weight in this much apply time. */
  private static final double DECAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A report counts as at most this many times its estimate, since it may include a stall. */
  private static final double MAX_SAMPLE_FACTOR = 8;

  private static final double MAX_SLOWDOWN = 3;
  private static final double CATCH_UP_SLOWDOWN = 1.25;
  private static final long MAX_LAG_BEHIND_MAJORITY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_LAG_TO_REJOIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MEMBER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long TRANSIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TRANSIT_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final double SATURATED_UTILIZATION = 0.75;

  /** Enough for a member's first report to name a retained entry. */
  private static final int MIN_RETAINED_ENTRIES = 256;

  private static final int MAX_RETAINED_ENTRIES = 16_384;

  /** A log entry that has work. The entries form a list, in which each member has a position. */
  private static final class LoggedEntry {
    final long sequence;
    final long index;
    final long work;
    final long totalWork;
    final long proposedNanos;
    long majorityAppliedNanos;
    @Nullable LoggedEntry next;

    LoggedEntry(long sequence, long index, long work, long totalWork, long proposedNanos) {
      this.sequence = sequence;
      this.index = index;
      this.work = work;
      this.totalWork = totalWork;
      this.proposedNanos = proposedNanos;
    }
  }

  private final class Member {
    final int id;
    LoggedEntry applied = oldestEntry;

    /** False if it is further behind than {@link #applied}, which is then the oldest entry. */
    boolean tracked;

    boolean serving = true;
    boolean voter = true;

    /** Set from when it stops pacing until it has caught up, so that it brings no backlog. */
    boolean catchingUp;

    long reportNanos;
    long progressNanos;
    long busyNanos;
    double nanosPerWork = medianNanosPerWork;
    double weightedNanos;
    double weightedWork;

    /** From a proposal to its report, without any time in the apply thread. It is no backlog. */
    long transitNanos;

    long intervalStartNanos;
    long intervalBusyNanos;
    long intervalMinTransitNanos = MAX_TRANSIT_NANOS;

    Member(int id, long nowNanos) {
      this.id = id;
      reportNanos = nowNanos;
      progressNanos = nowNanos;
      intervalStartNanos = nowNanos;
    }

    void recordReport(ApplyProgress report, long entryCount, long nowNanos) {
      catchingUp |= !isPacing(nowNanos);
      LoggedEntry previous = applied;
      while (applied.next != null && applied.next.sequence < entryCount) {
        applied = applied.next;
      }
      // The total starts again when the member does.
      long spentNanos = report.busyNanos() - busyNanos;
      if (applied.index > previous.index) {
        progressNanos = nowNanos;
        if (tracked && spentNanos >= 0) {
          measureSpeed(spentNanos, applied.totalWork - previous.totalWork);
          measureTransit(spentNanos, nowNanos);
        }
      }
      tracked = entryCount > applied.sequence;
      busyNanos = report.busyNanos();
      serving = report.serving();
      voter = id == primaryId || isVoter.test(id);
      reportNanos = nowNanos;
      catchingUp &= isBehindMajority(MAX_LAG_TO_REJOIN_NANOS, nowNanos);
    }

    private void measureSpeed(long spentNanos, long work) {
      double nanos = Math.max((double) spentNanos, MIN_NANOS_PER_WORK * work);
      double weight = StrictMath.exp(-nanos / DECAY_NANOS);
      weightedNanos =
          weight * weightedNanos + Math.min(nanos, MAX_SAMPLE_FACTOR * nanosPerWork * work);
      weightedWork = weight * weightedWork + work;
      nanosPerWork = weightedNanos / weightedWork;
    }

    /** Samples of a saturated member include its queue, so the estimate then shrinks instead. */
    private void measureTransit(long spentNanos, long nowNanos) {
      long sampleNanos = nowNanos - applied.proposedNanos - spentNanos;
      intervalMinTransitNanos = Math.clamp(sampleNanos, 0, intervalMinTransitNanos);
      intervalBusyNanos += spentNanos;
      long intervalNanos = nowNanos - intervalStartNanos;
      if (intervalNanos >= TRANSIT_INTERVAL_NANOS) {
        boolean saturated = intervalBusyNanos >= SATURATED_UTILIZATION * intervalNanos;
        transitNanos =
            Math.min(
                intervalMinTransitNanos,
                saturated ? transitNanos / 8 * 7 : 2 * transitNanos + TRANSIT_STEP_NANOS);
        intervalStartNanos = nowNanos;
        intervalBusyNanos = 0;
        intervalMinTransitNanos = MAX_TRANSIT_NANOS;
      }
    }

    boolean isResponsive(long nowNanos) {
      LoggedEntry next = applied.next;
      return id == primaryId
          || (serving
              && tracked
              && (next == null
                  || Math.min(nowNanos - reportNanos, nowNanos - next.proposedNanos)
                      <= MAX_SILENCE_NANOS + transitNanos));
    }

    boolean isIgnored() {
      return id != primaryId && nanosPerWork > MAX_SLOWDOWN * medianNanosPerWork;
    }

    boolean isPacing(long nowNanos) {
      return id == primaryId
          || (!catchingUp
              && !isBehindMajority(MAX_LAG_BEHIND_MAJORITY_NANOS, nowNanos)
              && !isIgnored()
              && isResponsive(nowNanos));
    }

    private boolean isBehindMajority(long maxLagNanos, long nowNanos) {
      LoggedEntry next = applied.next;
      return next != null
          && next.index <= majorityEntry.index
          && nowNanos - next.majorityAppliedNanos > maxLagNanos + transitNanos;
    }

    /** Time passing counts only for the entry that is being applied. Reports count for the rest. */
    long getBacklogNanos(long nowNanos) {
      long backlogNanos = (long) (nanosPerWork * (getTotalWork() - applied.totalWork));
      LoggedEntry next = applied.next;
      if (next == null) {
        return backlogNanos;
      }
      long elapsedNanos =
          Math.min(nowNanos - progressNanos + transitNanos, nowNanos - next.proposedNanos);
      return backlogNanos
          - Math.min(elapsedNanos, (long) (nanosPerWork * next.work) + transitNanos);
    }

    long getLagNanos(long nowNanos) {
      return applied.next == null ? 0 : nowNanos - applied.next.proposedNanos - transitNanos;
    }
  }

  private final long term;
  private final int primaryId;
  private final IntPredicate isVoter;
  private final List<Member> members = new ArrayList<>();
  private LoggedEntry oldestEntry = new LoggedEntry(-1, 0, 0, 0, 0);
  private LoggedEntry majorityEntry = oldestEntry;
  private LoggedEntry newestEntry = oldestEntry;
  private double medianNanosPerWork = INITIAL_NANOS_PER_WORK;

  /** The work of the entry that is being built. */
  private long openWork;

  /** Until when the members that catch up are busy with new work or entitled to a pause. */
  private long catchUpEndNanos;

  ApplyWindow(long term, int primaryId, IntPredicate isVoter, long nowNanos) {
    this.term = term;
    this.primaryId = primaryId;
    this.isVoter = isVoter;
    this.catchUpEndNanos = nowNanos;
    Member primary = new Member(primaryId, nowNanos);
    members.add(primary);
  }

  /** Adds {@code work} to the entry that is being built. */
  void addWork(long work, long nowNanos) {
    openWork += work;
    double nanosPerWork = 0;
    for (Member member : members) {
      if (!member.isPacing(nowNanos) && !member.isIgnored()) {
        nanosPerWork = Math.max(nanosPerWork, CATCH_UP_SLOWDOWN * member.nanosPerWork);
      }
    }
    catchUpEndNanos =
        nowNanos + Math.max(0, catchUpEndNanos - nowNanos) + (long) (nanosPerWork * work);
  }

  /** Ends the entry that is being built. */
  void recordEntry(long sequence, long nowNanos) {
    if (openWork > 0) {
      LoggedEntry entry =
          new LoggedEntry(
              sequence,
              newestEntry.index + 1,
              openWork,
              newestEntry.totalWork + openWork,
              nowNanos);
      newestEntry.next = entry;
      newestEntry = entry;
      openWork = 0;
    }
  }

  void recordProgress(ApplyProgress report, long nowNanos) {
    members.removeIf(
        member -> member.id != primaryId && nowNanos - member.reportNanos > MEMBER_TIMEOUT_NANOS);
    getMember(report.memberId(), nowNanos)
        .recordReport(report, report.term() == term ? report.entryCount() : 0, nowNanos);
    updateMedians(nowNanos);
    limitCatchUpPause(nowNanos);
    dropOldEntries();
  }

  /** Returns the work of this term so far, including that of the entry that is being built. */
  long getTotalWork() {
    return newestEntry.totalWork + openWork;
  }

  /** Returns the part of {@link #getTotalWork} that a majority of the voters has applied. */
  long getAppliedWork() {
    return majorityEntry.totalWork;
  }

  /** Returns the estimated time for which a commit that is logged now waits to be applied. */
  long getBacklogNanos(long nowNanos) {
    long backlogNanos = Math.max(0, catchUpEndNanos - nowNanos);
    for (Member member : members) {
      if (member.isPacing(nowNanos)) {
        backlogNanos = Math.max(backlogNanos, member.getBacklogNanos(nowNanos));
      }
    }
    return backlogNanos;
  }

  /** Returns for how long a pacing member has had an entry to apply. It needs no estimate. */
  long getLagNanos(long nowNanos) {
    long lagNanos = 0;
    for (Member member : members) {
      if (member.isPacing(nowNanos)) {
        lagNanos = Math.max(lagNanos, member.getLagNanos(nowNanos));
      }
    }
    return lagNanos;
  }

  /** Returns the time that a majority of the voters needs for {@code work}. */
  long estimateNanos(long work) {
    return (long) (medianNanosPerWork * work);
  }

  private Member getMember(int memberId, long nowNanos) {
    for (Member member : members) {
      if (member.id == memberId) {
        return member;
      }
    }
    members.add(new Member(memberId, nowNanos));
    return members.getLast();
  }

  /** Finds the best speed and the newest entry that more than half of the voters reach. */
  private void updateMedians(long nowNanos) {
    medianNanosPerWork = Double.MAX_VALUE;
    long majorityIndex = 0;
    for (Member candidate : members) {
      int speedVotes = 0;
      int positionVotes = 0;
      for (Member other : members) {
        if (!other.voter) {
          continue;
        }
        speedVotes += other.nanosPerWork <= candidate.nanosPerWork ? 1 : -1;
        if (other.isResponsive(nowNanos)) {
          positionVotes += other.applied.index >= candidate.applied.index ? 1 : -1;
        }
      }
      if (speedVotes > 0) {
        medianNanosPerWork = Math.min(medianNanosPerWork, candidate.nanosPerWork);
      }
      if (positionVotes > 0) {
        majorityIndex = Math.max(majorityIndex, candidate.applied.index);
      }
    }
    while (majorityEntry.next != null && majorityEntry.index < majorityIndex) {
      majorityEntry = majorityEntry.next;
      majorityEntry.majorityAppliedNanos = nowNanos;
    }
  }

  /**
   * The pause rests on an estimate. Once the majority has applied everything, the real duration of
   * the newest entry bounds it, since a member that is much slower than the majority is ignored.
   */
  private void limitCatchUpPause(long nowNanos) {
    if (getAppliedWork() == getTotalWork()) {
      long durationNanos = majorityEntry.majorityAppliedNanos - majorityEntry.proposedNanos;
      long maxPauseNanos =
          MAX_LAG_BEHIND_MAJORITY_NANOS + (long) (CATCH_UP_SLOWDOWN * MAX_SLOWDOWN * durationNanos);
      catchUpEndNanos = nowNanos + Math.min(catchUpEndNanos - nowNanos, maxPauseNanos);
    }
  }

  private void dropOldEntries() {
    long neededIndex = majorityEntry.index - MIN_RETAINED_ENTRIES;
    for (Member member : members) {
      neededIndex = Math.min(neededIndex, member.applied.index);
    }
    neededIndex = Math.max(neededIndex, majorityEntry.index - MAX_RETAINED_ENTRIES);
    while (oldestEntry.next != null && oldestEntry.index < neededIndex) {
      oldestEntry = oldestEntry.next;
    }
    for (Member member : members) {
      if (member.applied.index < oldestEntry.index) {
        member.applied = oldestEntry;
        member.tracked = false;
      }
    }
  }
}
