package dev.tidemark.client.blocking;

import static dev.tidemark.protocol.CommitTime.TOLERANCE_MICROS;

import dev.tidemark.client.AmbiguousTimeException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.protocol.BackwardStep;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.StoreAccessPolicy;
import dev.tidemark.protocol.Tids;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One search of the change log for the snapshot at a time. A binary search assumes that the times
 * ascend, so a time within a {@link BackwardStep} is refused. Servers record those only from format
 * level 4 on, so the result is also checked against the commits around it and at the end of the
 * log.
 */
final class TimeSearch {
  /** The commits that one check reads. The size limit of a page may lower it. */
  private static final int MAX_CHECKED_COUNT = 1000;

  private static final int WINDOW_GROWTH_FACTOR = 16;

  private final CommitReader reader;
  private final long lastTid;
  private final Instant time;
  private final long targetMicros;

  /** The commits up to it are not retained. A page may raise it. */
  private long floorTid;

  TimeSearch(CommitReader reader, long lastTid, Instant time) {
    this.reader = reader;
    this.lastTid = lastTid;
    this.time = time;
    this.targetMicros = convertToMicros(time);
  }

  /** See {@code CommitHistory.findTidAt}. */
  long findTid() {
    CommitList emptyPage = reader.fetchPage(lastTid, lastTid, 1, CommitFilter.ALL);
    floorTid = emptyPage.floorTid();
    // No commit's time by the cluster's clock exceeds its TID.
    long timeTid = Math.min(targetMicros, lastTid);
    LoggedCommit lastBefore =
        findLastMatch(findWindowStartTid(timeTid), commit -> getMicros(commit) <= targetMicros);
    if (lastBefore == null && timeTid < floorTid) {
      throw new SnapshotTooOldException("The change log does not reach back to " + time);
    }
    long resultTid = lastBefore == null ? timeTid : Math.max(timeTid, lastBefore.getTid());
    if (lastBefore != null && !isCertainlyBefore(getTime(lastBefore))) {
      throw createRefusal(lastBefore);
    }
    if (lastBefore != null) {
      checkClientTime(
          List.of(lastBefore), () -> reader.streamBackward(lastBefore.getTid(), CommitFilter.ALL));
    }
    for (LoggedCommit commit : fetchCommits(timeTid, resultTid, MAX_CHECKED_COUNT)) {
      if (isCertainlyAfter(getTime(commit))) {
        throw createRefusal(commit);
      }
    }
    checkFollowingCommits(resultTid);
    checkLeadingTids(resultTid);
    emptyPage.backwardSteps().forEach(this::checkStep);
    return resultTid;
  }

  /** A step no longer counts once the commits before it have expired. */
  private void checkStep(BackwardStep step) {
    if (step.lastTid() > floorTid && step.containsTime(targetMicros)) {
      throw createRefusal(
          step.lastTid(),
          "ends the commits up to %s, and later ones are dated from %s"
              .formatted(Tids.toInstant(step.fromMicros()), Tids.toInstant(step.toMicros())));
    }
  }

  /** Checks the nearest commit of a client, since the server's own ones have no client's time. */
  private void checkClientTime(
      List<LoggedCommit> nearestCommits, Supplier<Stream<LoggedCommit>> fartherCommits) {
    try {
      nearestCommits.stream()
          .filter(TimeSearch::isFromClient)
          .findFirst()
          .or(() -> fartherCommits.get().filter(TimeSearch::isFromClient).findFirst())
          .ifPresent(this::checkClientTime);
    } catch (SnapshotTooOldException _) {
      // No retained commit on that side has a client's time.
    }
  }

  /** A commit of release 0.1 counts, because it has no record that could tell. */
  private static boolean isFromClient(LoggedCommit commit) {
    CommitRecord record = commit.record();
    return record.getClientMicros() != 0
        || record.getTime() == null
        || !(record.getClientName().isEmpty() || record.getLabel().equals(StoreAccessPolicy.LABEL));
  }

  /**
   * Only the clients' clocks show that a standalone server has started with a wrong one. That
   * affects the commits next to the result, so a client's own error matters only there.
   */
  private void checkClientTime(LoggedCommit commit) {
    CommitTime commitTime = getTime(commit);
    long clientMicros = commit.record().getClientMicros();
    if (commitTime.differsFromClient(clientMicros)
        && (clientMicros > targetMicros) != isCertainlyAfter(commitTime)) {
      throw createRefusal(
          commit.getTid(),
          "is dated %s by the server and %s by its client"
              .formatted(Tids.toInstant(commitTime.micros()), Tids.toInstant(clientMicros)));
    }
  }

  /** Refuses if a commit above {@code resultTid} may be dated up to the target. */
  private void checkFollowingCommits(long resultTid) {
    List<LoggedCommit> commits = fetchCommits(resultTid, lastTid, MAX_CHECKED_COUNT);
    if (!commits.isEmpty() && !isCertainlyAfter(getTime(commits.getFirst()))) {
      throw createRefusal(commits.getFirst());
    }
    if (!commits.isEmpty()) {
      checkClientTime(
          commits,
          () -> reader.streamForward(commits.getLast().getTid(), lastTid, CommitFilter.ALL));
    }
    LoggedCommit disputed = null;
    for (LoggedCommit commit : commits) {
      CommitTime commitTime = getTime(commit);
      if (isCertainlyBefore(commitTime)) {
        throw createRefusal(commit);
      } else if (commitTime.isKnown() && !isCertainlyAfter(commitTime)) {
        disputed = commit;
      } else if (disputed != null
          && !commitTime.isDisputed()
          && commitTime.micros() >= getTime(disputed).getLatestMicros() - TOLERANCE_MICROS) {
        disputed = null; // The clocks agree again, on the later of the two times.
      }
    }
    if (disputed != null) {
      throw createRefusal(disputed);
    }
  }

  /**
   * After a backward step of the clock, TIDs lead the times until the clock has caught up. Such
   * TIDs are dense, so the first search misses them. This one finds them at the end of the log.
   */
  private void checkLeadingTids(long resultTid) {
    List<LoggedCommit> last = fetchCommits(Math.max(resultTid, lastTid - 1), lastTid, 1);
    if (!last.isEmpty() && !hasLeadingTid(last.getFirst())) {
      return;
    }
    LoggedCommit match =
        findLastMatch(
            resultTid, commit -> getMicros(commit) <= targetMicros || !hasLeadingTid(commit));
    if (match != null && getMicros(match) <= targetMicros) {
      throw createRefusal(match);
    }
  }

  /** Returns a TID below the last retained commit up to {@code maxTid}, or the floor. */
  private long findWindowStartTid(long maxTid) {
    long startTid = maxTid;
    for (long widthMicros = TOLERANCE_MICROS;
        startTid > floorTid && fetchCommits(startTid, maxTid, 1).isEmpty();
        widthMicros *= WINDOW_GROWTH_FACTOR) {
      startTid = maxTid - widthMicros;
    }
    return Math.max(startTid, floorTid);
  }

  /** Bisects the commits above {@code afterTid}, of which a prefix must meet {@code condition}. */
  private @Nullable LoggedCommit findLastMatch(long afterTid, Predicate<LoggedCommit> condition) {
    LoggedCommit match = null;
    for (long lowTid = afterTid, highTid = lastTid; lowTid < highTid; ) {
      long middleTid = lowTid + (highTid - lowTid) / 2;
      List<LoggedCommit> next = fetchCommits(middleTid, highTid, 1);
      if (floorTid > middleTid) {
        lowTid = floorTid;
        match = null;
      } else if (!next.isEmpty() && condition.test(next.getFirst())) {
        match = next.getFirst();
        lowTid = match.getTid();
      } else {
        highTid = middleTid;
      }
    }
    return match;
  }

  private List<LoggedCommit> fetchCommits(long afterTid, long maxTid, int maxCount) {
    if (afterTid >= maxTid) {
      return List.of();
    }
    CommitList page = reader.fetchPage(afterTid, maxTid, maxCount, CommitFilter.ALL);
    if (page.floorTid() > afterTid) {
      floorTid = Math.max(floorTid, page.floorTid());
    }
    return page.commits();
  }

  private boolean isCertainlyBefore(CommitTime commitTime) {
    return commitTime.isKnown() && commitTime.getLatestMicros() <= targetMicros;
  }

  private boolean isCertainlyAfter(CommitTime commitTime) {
    return commitTime.getEarliestMicros() > targetMicros;
  }

  private AmbiguousTimeException createRefusal(LoggedCommit commit) {
    CommitTime commitTime = getTime(commit);
    String reason;
    if (!commitTime.isKnown()) {
      reason = "has no time";
    } else if (commitTime.isDisputed()) {
      reason =
          "is dated both %s and %s"
              .formatted(
                  Tids.toInstant(commitTime.micros()),
                  Tids.toInstant(commitTime.alternativeMicros()));
    } else {
      reason = "is dated %s, out of TID order".formatted(Tids.toInstant(commitTime.micros()));
    }
    return createRefusal(commit.getTid(), reason);
  }

  private AmbiguousTimeException createRefusal(long tid, String reason) {
    return new AmbiguousTimeException(
        "The commits up to %s cannot be determined, because a clock was wrong: TID %s %s. Select by TID, or choose another time"
            .formatted(time, tid, reason));
  }

  private static boolean hasLeadingTid(LoggedCommit commit) {
    return commit.getTid() - getMicros(commit) > TOLERANCE_MICROS;
  }

  /** Returns the time by the cluster's clock, or the TID if that was unknown. */
  private static long getMicros(LoggedCommit commit) {
    CommitTime commitTime = getTime(commit);
    return commitTime.isKnown() ? commitTime.micros() : commit.getTid();
  }

  /** A commit of release 0.1 is dated by its TID. */
  private static CommitTime getTime(LoggedCommit commit) {
    return Objects.requireNonNullElse(
        commit.record().getTime(), CommitTime.createExact(commit.getTid()));
  }

  private static long convertToMicros(Instant time) {
    if (time.isBefore(Instant.EPOCH)) {
      return 0;
    }
    return time.isBefore(Tids.toInstant(Long.MAX_VALUE)) ? Tids.fromInstant(time) : Long.MAX_VALUE;
  }
}
