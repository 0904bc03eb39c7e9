package dev.tidemark.operations.backup;

import dev.tidemark.operations.backup.ClockReadings.Reading;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the TID to which a time restores. That is the time itself, unless the {@link ClockReadings}
 * show that the TIDs near it were assigned by a wrong clock. The readings then decide, if two
 * clocks confirm them and they are close enough to the time.
 */
final class TimeTarget {
  /** The difference up to which two clocks agree, and so the precision of the result. */
  static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);

  private final long timeMicros;
  private @Nullable Reading lastRun;

  // Whether the nearest TIDs on each side of the time are wrong, or a lower one was assigned later.
  private boolean wrongBelow;
  private boolean wrongAbove;
  private boolean foundAbove;
  private boolean assignedLater;

  // By the confirmed readings: what was saved by the time, and beyond what nothing was.
  private long savedTid;
  private long limitTid = Long.MAX_VALUE;

  TimeTarget(long timeMicros) {
    this.timeMicros = timeMicros;
  }

  /** Takes the readings, oldest first. */
  void addReading(Reading reading) {
    boolean ahead = reading.tid() > reading.latestMicros() + TOLERANCE_MICROS;
    boolean behind =
        lastRun != null
            && reading.tid() > lastRun.tid()
            && reading.tid() < lastRun.earliestMicros() - TOLERANCE_MICROS;
    if (reading.tid() <= timeMicros) {
      wrongBelow = ahead;
      assignedLater |= behind && reading.latestMicros() > timeMicros;
    } else if (!foundAbove) {
      foundAbove = true;
      wrongAbove = ahead || behind;
    }
    if (reading.confirmed() && reading.latestMicros() <= timeMicros) {
      savedTid = Math.max(savedTid, reading.tid());
    }
    if (reading.confirmed() && reading.earliestMicros() >= timeMicros - TOLERANCE_MICROS) {
      limitTid = Math.min(limitTid, reading.tid());
    }
    if (reading.earliestMicros() != 0) {
      lastRun = reading;
    }
  }

  /** Returns the last TID to restore, or throws if the readings leave it ambiguous. */
  long findTid() {
    if (!wrongBelow && !wrongAbove && !assignedLater) {
      return timeMicros;
    }
    if (limitTid <= savedTid) {
      return savedTid;
    }
    throw new CommandException(
        ExitCode.USAGE,
        "--to: around %s the TIDs disagree with the backup's clock, because a primary's clock or the backup's was wrong. Give a TID instead%s%s"
            .formatted(
                Tids.toInstant(timeMicros),
                savedTid == 0 ? "" : "; TID " + savedTid + " was saved before that time",
                limitTid == Long.MAX_VALUE
                    ? ""
                    : "; those above " + limitTid + " were saved after it"));
  }
}
