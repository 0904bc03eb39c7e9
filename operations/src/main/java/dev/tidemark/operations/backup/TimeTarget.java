package dev.tidemark.operations.backup;

import dev.tidemark.operations.backup.Increment.DatedCommit;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last commit at or before a time. The recorded times decide it only if one commit is
 * certainly not after the time, the next one certainly is, and no later one contradicts that.
 *
 * <p>A recorded time is not trusted if it lies in the future, or well before that of an earlier
 * commit. This machine's clock never overrules a client's, because it may be the server's clock. A
 * target between a commit's time and its client's is undecidable, since later commits may come from
 * clients that share a wrong clock with the server.
 */
final class TimeTarget {
  /** Twice the difference that the servers tolerate between their clocks. */
  static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);

  /** This machine may have the server's wrong clock, so only a larger lead settles a dispute. */
  private static final long MAX_DISPUTED_LEAD_MICROS = TimeUnit.DAYS.toMicros(1);

  private final long targetMicros;
  private final long nowMicros;

  /** The highest undisputed time so far. */
  private long highestMicros;

  private long lastBeforeTid;
  private long firstAfterTid;

  /** Whether a commit between those two may lie on either side of the target. */
  private boolean undecided;

  /** Whether a commit above {@code firstAfterTid} is dated at or before the target. */
  private boolean contradicted;

  /**
   * The later of the two times of a disputed commit whose earlier time would be a contradiction, or
   * 0. An undisputed commit at or after it settles the dispute.
   */
  private long openDisputeMicros;

  /** The first commit that its server and its client date on different sides of the target. */
  private @Nullable String clientDispute;

  /** The last commit that its server dates at or before the target, or 0. */
  private long lastBeforeByServerTid;

  TimeTarget(long targetMicros, long nowMicros) {
    this.targetMicros = targetMicros;
    this.nowMicros = nowMicros;
  }

  /**
   * Takes the commits in TID order. {@code clientMicros} is 0 if the commit has no client's time.
   */
  void addCommit(long tid, CommitTime time, long clientMicros) {
    long earlierMicros = Math.min(time.micros(), time.alternativeMicros());
    boolean clientDiffers = time.differsFromClient(clientMicros);
    if (time.isKnown() && time.micros() <= targetMicros) {
      lastBeforeByServerTid = tid;
    }
    if (clientDiffers
        && clientDispute == null
        && (clientMicros > targetMicros) != (earlierMicros > targetMicros)) {
      clientDispute =
          "TID %s is dated %s by the server and %s by its client"
              .formatted(tid, Tids.toInstant(earlierMicros), Tids.toInstant(clientMicros));
    }
    long maxMicros = nowMicros + (time.isDisputed() ? MAX_DISPUTED_LEAD_MICROS : TOLERANCE_MICROS);
    long[] candidates =
        LongStream.of(
                time.micros(),
                time.alternativeMicros(),
                clientDiffers ? clientMicros : time.micros())
            .filter(
                micros ->
                    time.isKnown()
                        && (clientDiffers || time.disputedByClient() || micros <= maxMicros))
            .toArray();
    if (candidates.length == 0) {
      undecided |= firstAfterTid == 0;
      return;
    }
    long earliestMicros = Arrays.stream(candidates).min().orElseThrow();
    long latestMicros = Arrays.stream(candidates).max().orElseThrow();
    boolean disputed = earliestMicros != latestMicros;
    if (firstAfterTid != 0) {
      if (latestMicros <= targetMicros) {
        contradicted = true;
      } else if (earliestMicros <= targetMicros) {
        openDisputeMicros = latestMicros;
      } else if (!disputed && latestMicros >= openDisputeMicros - TOLERANCE_MICROS) {
        openDisputeMicros = 0;
      }
    } else if (earliestMicros > targetMicros) {
      firstAfterTid = tid;
    } else {
      undecided = latestMicros > targetMicros || latestMicros < highestMicros - TOLERANCE_MICROS;
      lastBeforeTid = undecided ? lastBeforeTid : tid;
      highestMicros = disputed ? highestMicros : Math.max(highestMicros, latestMicros);
    }
  }

  /** Returns whether no clock contradicts {@code time}. */
  static boolean isUndisputed(CommitTime time, long clientMicros) {
    return time.isKnown()
        && !time.isDisputed()
        && !time.disputedByClient()
        && !time.differsFromClient(clientMicros);
  }

  /**
   * Takes a run of commits with undisputed times that never decrease, if its two ends decide as all
   * its commits would.
   *
   * @return false if the caller must add each commit
   */
  boolean tryAddRange(DatedCommit first, DatedCommit last) {
    if (last.micros() > nowMicros
        || (first.micros() <= targetMicros && targetMicros < last.micros())) {
      return false;
    }
    addCommit(first.commitTid(), CommitTime.createExact(first.micros()), 0);
    addCommit(last.commitTid(), CommitTime.createExact(last.micros()), 0);
    return true;
  }

  /** Returns the TID of the first commit after the target, or 0. */
  long getFirstAfterTid() {
    return firstAfterTid;
  }

  /** Returns the TID of the last commit at or before the target, or throws if that is undecided. */
  long findTid() {
    if (clientDispute != null) {
      throw createRefusal(
          clientDispute
              + ", so a clock was wrong or the request took that long to arrive"
              + (lastBeforeByServerTid == 0
                  ? ""
                  : ". The server's clock alone would select TID " + lastBeforeByServerTid));
    }
    if (undecided || contradicted || openDisputeMicros != 0) {
      throw createRefusal(
          "the commit times near it are missing or disagree, because a clock was wrong or the backup has only the two ends of that period");
    }
    if (lastBeforeTid == 0) {
      throw createRefusal("the backup has no commit at or before it");
    }
    if (firstAfterTid == 0 && targetMicros > highestMicros) {
      throw createRefusal(
          "the backup's last commit is at %s, and it may lack later ones. Omit --to for its end"
              .formatted(Tids.toInstant(highestMicros)));
    }
    return lastBeforeTid;
  }

  CommandException createRefusal(String reason) {
    return new CommandException(
        ExitCode.USAGE,
        "--to: cannot restore to %s: %s. A TID can be given instead%s%s"
            .formatted(
                Tids.toInstant(targetMicros),
                reason,
                lastBeforeTid == 0 ? "" : "; TID " + lastBeforeTid + " is dated before that time",
                firstAfterTid == 0 ? "" : "; TID " + firstAfterTid + " is dated after it"));
  }
}
