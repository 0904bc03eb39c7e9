package dev.tidemark.server.commit;

import dev.tidemark.server.DiskSpace;
import dev.tidemark.server.ServerSettings;
import dev.tidemark.server.state.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Decides how much history a primary keeps. The commit scheduler owns it. */
final class HorizonPolicy {
  private static final int MAX_HISTORY_PERCENT_OF_DISK = 25;
  private static final Duration RETENTION_UNDER_DISK_PRESSURE = Duration.ofSeconds(10);

  private record Pin(long reportNanos, long tid) {}

  private final ServerSettings settings;

  /** A sliding minimum: both the times and the TIDs ascend. */
  private final Deque<Pin> pins = new ArrayDeque<>();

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

  long computeHorizon(Timeline timeline, long historyBytes, DiskSpace disk, long nowNanos) {
    while (!pins.isEmpty()
        && nowNanos - pins.getFirst().reportNanos() > settings.pinGrace().toNanos()) {
      pins.removeFirst();
    }
    long retainedTid = timeline.getTidBefore(settings.historyRetention());
    if (historyBytes > disk.totalBytes() / 100 * MAX_HISTORY_PERCENT_OF_DISK
        || disk.freeBytes() < 4 * settings.minFreeBytes()) {
      retainedTid = Math.max(retainedTid, timeline.getTidBefore(RETENTION_UNDER_DISK_PRESSURE));
    }
    long pinnedTid = pins.isEmpty() ? Long.MAX_VALUE : pins.getFirst().tid();
    return Math.min(
        retainedTid, Math.max(pinnedTid, timeline.getTidBefore(settings.maxSnapshotAge())));
  }
}
