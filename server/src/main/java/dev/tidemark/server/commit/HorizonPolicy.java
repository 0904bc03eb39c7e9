package dev.tidemark.server.commit;

import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how much history a primary keeps. Under disk pressure it gives up the oldest history
 * gradually, so that it stops as soon as enough space is reclaimed. The commit scheduler owns it.
 */
final class HorizonPolicy {
  /** Freed space lags behind the horizon, so the margin grows with the history. */
  private static final int MAX_HISTORY_BYTES_PER_FREE_BYTE = 16;

  private static final Duration MIN_RETENTION = Duration.ofSeconds(10);

  /** Each tick under disk pressure drops this fraction of the history: half of it in 140 s. */
  private static final int SHORTENING_DIVISOR = 200;

  private record Pin(long reportNanos, long tid) {}

  private final ServerSettings settings;

  /** A sliding minimum: both the times and the TIDs ascend. */
  private final Deque<Pin> pins = new ArrayDeque<>();

  /** Null unless the disk is under pressure. */
  private @Nullable Duration shortenedRetention;

  /** A new primary knows no pins, so it holds everything until the servers have reported. */
  HorizonPolicy(ServerSettings settings, long nowNanos) {
    this.settings = settings;
    pin(0, nowNanos);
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
  long computeHorizon(
      Timeline timeline, long horizonTid, long historyBytes, DiskSpace disk, long nowNanos) {
    long pinnedTid = getPinnedTid(nowNanos);
    Duration retention = settings.historyRetention();
    if (historyBytes / MAX_HISTORY_BYTES_PER_FREE_BYTE > disk.freeBytes()
        || disk.freeBytes() < settings.getLowSpaceBytes()) {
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
