package dev.tidemark.testkit.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Tells which commits had provably been acknowledged by a given time on one clock. Immutable.
 *
 * <p>Another clock's times are translated by causality alone. If a commit left at time {@code a} on
 * clock A, and a snapshot that includes it existed at time {@code b} on clock B, then B is at most
 * {@code b - a} ahead of A. The lowest such bound is used, plus an allowance for the clocks' rates.
 */
final class SavedTimeline {
  /** Two clocks that NTP slews by 500 ppm in opposite directions drift apart by 1 in 1,000. */
  private static final long DRIFT_DIVISOR = 1000;

  private record Source(RunningMaximum tidByAcknowledgment, long maxOffsetNanos) {}

  private final List<Source> sources = new ArrayList<>();

  private SavedTimeline() {}

  /** Returns a timeline for each clock ID. */
  static Map<String, SavedTimeline> buildAll(List<HistorySummary> summaries) {
    Map<String, List<HistorySummary>> byClock =
        summaries.stream().collect(Collectors.groupingBy(each -> each.history().getClockId()));
    Map<String, SavedTimeline> timelines = new HashMap<>();
    byClock.keySet().forEach(clockId -> timelines.put(clockId, new SavedTimeline()));
    byClock.forEach(
        (sourceClockId, sourceSummaries) -> {
          List<CommitAttempt> saved =
              sourceSummaries.stream().flatMap(HistorySummary::streamSaved).toList();
          RunningMaximum tids =
              new RunningMaximum(saved.stream(), each -> each.acknowledgedNanos, each -> each.tid);
          RunningMaximum sendTimes =
              new RunningMaximum(saved.stream(), each -> each.tid, each -> each.sendNanos);
          timelines.forEach(
              (clockId, timeline) -> {
                if (clockId.equals(sourceClockId)) {
                  timeline.sources.add(new Source(tids, 0));
                } else {
                  findMaxOffsetNanos(saved, sendTimes, byClock.getOrDefault(clockId, List.of()))
                      .ifPresent(offset -> timeline.sources.add(new Source(tids, offset)));
                }
              });
        });
    return timelines;
  }

  long getHighestTidBefore(long nanos) {
    long tid = RunningMaximum.NONE;
    for (Source source : sources) {
      tid =
          Math.max(tid, source.tidByAcknowledgment.getMaximumBelow(nanos - source.maxOffsetNanos));
    }
    return tid;
  }

  private static Optional<Long> findMaxOffsetNanos(
      List<CommitAttempt> saved, RunningMaximum sendTimes, List<HistorySummary> observers) {
    LongSummaryStatistics span =
        saved.stream().mapToLong(each -> each.sendNanos).summaryStatistics();
    return observers.stream()
        .flatMap(summary -> summary.attempts().stream())
        .filter(each -> sendTimes.getMaximumBelow(each.snapshotTid + 1) != RunningMaximum.NONE)
        .map(each -> each.sendNanos - sendTimes.getMaximumBelow(each.snapshotTid + 1))
        .min(Comparator.naturalOrder())
        .map(offset -> offset + (span.getMax() - span.getMin()) / DRIFT_DIVISOR);
  }
}
