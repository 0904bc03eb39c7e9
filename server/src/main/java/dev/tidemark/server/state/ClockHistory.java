package dev.tidemark.server.state;

import dev.tidemark.protocol.BackwardStep;
import dev.tidemark.protocol.CommitTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the times of commits ran backward. The TIDs after such a step are dense, so no search of
 * the change log by TID finds it. Immutable.
 *
 * @param maxMicros the latest time by the cluster's clock since the last step
 * @param disputedMicros the earliest alternative time since the clocks last agreed, or {@link
 *     #UNDISPUTED}
 * @param steps oldest first
 */
record ClockHistory(long maxMicros, long disputedMicros, List<BackwardStep> steps) {
  static final long UNDISPUTED = Long.MAX_VALUE;
  static final ClockHistory EMPTY = new ClockHistory(0, UNDISPUTED, List.of());

  /** Beyond it, the two oldest steps become one that covers both. */
  static final int MAX_STEP_COUNT = 256;

  /** Returns the history after a commit at {@code time}, which follows {@code previousTid}. */
  ClockHistory addCommit(long previousTid, @Nullable CommitTime time) {
    if (time == null || !time.isKnown()) {
      return this;
    }
    long alternativeMicros =
        time.alternativeMicros() < time.micros() ? time.alternativeMicros() : UNDISPUTED;
    if (time.micros() < maxMicros - CommitTime.TOLERANCE_MICROS) {
      BackwardStep step =
          new BackwardStep(previousTid, maxMicros, Math.min(time.micros(), disputedMicros));
      return new ClockHistory(time.micros(), alternativeMicros, appendStep(step));
    }
    // If the clocks agree again without a step, the earlier alternatives were wrong.
    return new ClockHistory(
        Math.max(maxMicros, time.micros()),
        time.isDisputed() ? Math.min(disputedMicros, alternativeMicros) : UNDISPUTED,
        steps);
  }

  /** Includes the step that an undecided dispute of the commit {@code lastCommitTid} may become. */
  List<BackwardStep> listSteps(long lastCommitTid) {
    return disputedMicros == UNDISPUTED
        ? steps
        : appendStep(new BackwardStep(lastCommitTid, maxMicros, disputedMicros));
  }

  private List<BackwardStep> appendStep(BackwardStep step) {
    List<BackwardStep> extended = new ArrayList<>(steps);
    extended.add(step);
    if (extended.size() > MAX_STEP_COUNT) {
      BackwardStep first = extended.removeFirst();
      BackwardStep second = extended.getFirst();
      extended.set(
          0,
          new BackwardStep(
              second.lastTid(),
              Math.max(first.fromMicros(), second.fromMicros()),
              Math.min(first.toMicros(), second.toMicros())));
    }
    return List.copyOf(extended);
  }
}
