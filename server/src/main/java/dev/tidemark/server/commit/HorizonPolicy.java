package dev.tidemark.server.commit;

import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides how much history a primary keeps. Under disk pressure it gives up the oldest history
 * gradually, so that it stops as soon as enough space is reclaimed. The commit scheduler owns it.
 */
final class HorizonPolicy {
  /** Servers report every second. One that has stopped is no help to a majority. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Duration MIN_RETENTION = Duration.ofSeconds(10);

  /** Each tick under disk pressure drops this fraction of the history: half of it in 140 s. */
  private static final int SHORTENING_DIVISOR = 200;

  private record Pin(long reportNanos, long tid) {}

  private record SpaceReport(long reportNanos, boolean needsShorterHistory) {}

  private final ServerSettings settings;
  private final Map<Integer, SpaceReport> reportsByMemberId = new HashMap<>();

  /** Stands for a voter that has not reported in this term. */
  private final SpaceReport initialReport;

  /** A sliding minimum: both the times and the TIDs ascend. */
  private final Deque<Pin> pins = new ArrayDeque<>();

  /** Null unless the disk is under pressure. */
  private @Nullable Duration shortenedRetention;

  /** A new primary knows no pins, so it holds everything until the servers have reported. */
  HorizonPolicy(ServerSettings settings, long nowNanos) {
    this.settings = settings;
    initialReport = new SpaceReport(nowNanos, false);
    pin(0, nowNanos);
  }

  void recordSpaceReport(int memberId, boolean needsShorterHistory, long nowNanos) {
    reportsByMemberId.put(memberId, new SpaceReport(nowNanos, needsShorterHistory));
  }

  /**
   * Returns whether every majority of the running voters has one that needs a shorter history. Any
   * other member that is full falls behind instead, so that one small disk costs no history.
   */
  boolean isMajorityUnderPressure(List<Integer> voterIds, long nowNanos) {
    List<SpaceReport> reports =
        voterIds.stream()
            .map(id -> reportsByMemberId.getOrDefault(id, initialReport))
            .filter(report -> nowNanos - report.reportNanos() < REPORT_LIFETIME_NANOS)
            .toList();
    long ampleCount = reports.stream().filter(report -> !report.needsShorterHistory()).count();
    return ampleCount < reports.size() && ampleCount <= voterIds.size() / 2;
  }

  void pin(long snapshotTid, long nowNanos) {
    while (!pins.isEmpty() && pins.getLast().tid() >= snapshotTid) {
      pins.removeLast();
    }
    pins.add(new Pin(nowNanos, snapshotTid));
  }

  /** Returns the oldest snapshot that a server has reported within the grace period. */
  long getPinnedTid(long nowNanos) {
    while (!pins.isEmpty()
        && nowNanos - pins.getFirst().reportNanos() > settings.pinGrace().toNanos()) {
      pins.removeFirst();
    }
    return pins.isEmpty() ? Long.MAX_VALUE : pins.getFirst().tid();
  }

  /** Returns the successor of {@code horizonTid}. Call it once a second. */
  long computeHorizon(Timeline timeline, long horizonTid, boolean isUnderPressure, long nowNanos) {
    long pinnedTid = getPinnedTid(nowNanos);
    Duration retention = settings.historyRetention();
    if (isUnderPressure) {
      Duration previous =
          shortenedRetention == null ? timeline.getAge(horizonTid) : shortenedRetention;
      // While a pin holds the horizon, more shortening would take effect at once when it ends.
      boolean pinned =
          timeline.getTidBefore(previous) > pinnedTid
              && pinnedTid >= getOldestPinnableTid(timeline, previous);
      Duration next = pinned ? previous : previous.minus(previous.dividedBy(SHORTENING_DIVISOR));
      retention =
          Collections.min(List.of(retention, Collections.max(List.of(next, MIN_RETENTION))));
      shortenedRetention = retention;
    } else {
      shortenedRetention = null;
    }
    return Math.min(
        timeline.getTidBefore(retention),
        Math.max(pinnedTid, getOldestPinnableTid(timeline, retention)));
  }

  private long getOldestPinnableTid(Timeline timeline, Duration retention) {
    return timeline.getTidBefore(retention.plus(settings.maxSnapshotAge()));
  }
}
