package dev.tidemark.server.commit.admission;

import dev.tidemark.base.LatencyRecorder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long the replicated log takes for the work of large commits, whose bytes can
 * saturate disks and links while the apply threads are idle. That is the time for which the
 * primary's apply thread waits for such an entry, beyond the latency of any entry. The commit
 * scheduler owns it.
 */
final class LogTimer {
  /** Measurements lose the factor e of their weight in this much work. */
  private static final double DECAY_WORK = 100_000;

  /** The latency of any entry is the lowest in the last one or two such periods. */
  private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Behind a longer apply, too many edits are late at any share of the job's. */
  private static final long MAX_AVOIDABLE_APPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private record LoggedEntry(long proposedNanos, long largeWork, long earlierBusyNanos) {}

  private final Queue<LoggedEntry> entries = new ArrayDeque<>();
  private final LatencyRecorder latencies;
  private long lastAppliedNanos;
  private long lastBusyNanos;
  private long periodStartNanos;
  private long periodMinLatencyNanos = Long.MAX_VALUE;
  private long baseLatencyNanos = Long.MAX_VALUE;
  private double weightedNanos;
  private double weightedWork;

  LogTimer(LatencyRecorder latencies, long nowNanos) {
    this.latencies = latencies;
    lastAppliedNanos = nowNanos;
    periodStartNanos = nowNanos;
  }

  void recordProposed(long largeWork, long nowNanos) {
    entries.add(new LoggedEntry(nowNanos, largeWork, lastBusyNanos));
  }

  /**
   * Completes the oldest entry, and returns the part of its wait for the log and for apply that
   * jobs can avoid by yielding. {@code busyNanos} is the primary's total apply time.
   */
  long recordApplied(long busyNanos, long nowNanos) {
    LoggedEntry entry = entries.remove();
    long startNanos = nowNanos - (busyNanos - lastBusyNanos);
    long latencyNanos = startNanos - entry.proposedNanos();
    // The first entry's apply time includes that of earlier terms.
    if (latencyNanos >= 0) {
      recordLatency(latencyNanos, nowNanos);
    }
    if (latencyNanos >= 0 && entry.largeWork() > 0) {
      long waitNanos = Math.min(startNanos - lastAppliedNanos, latencyNanos - baseLatencyNanos);
      double weight = StrictMath.exp(-entry.largeWork() / DECAY_WORK);
      weightedNanos = weight * weightedNanos + (double) Math.max(0, waitNanos);
      weightedWork = weight * weightedWork + (double) entry.largeWork();
    }
    long earlierApplyNanos = lastBusyNanos - entry.earlierBusyNanos();
    long unavoidableNanos = earlierApplyNanos > MAX_AVOIDABLE_APPLY_NANOS ? earlierApplyNanos : 0;
    lastAppliedNanos = nowNanos;
    lastBusyNanos = busyNanos;
    return latencyNanos < 0 ? 0 : Math.max(0, latencyNanos - baseLatencyNanos - unavoidableNanos);
  }

  long estimateNanos(long largeWork) {
    return weightedWork == 0 ? 0 : (long) (weightedNanos / weightedWork * largeWork);
  }

  private void recordLatency(long latencyNanos, long nowNanos) {
    latencies.recordNanos(latencyNanos);
    periodMinLatencyNanos = Math.min(periodMinLatencyNanos, latencyNanos);
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    if (nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
      baseLatencyNanos = periodMinLatencyNanos;
      periodMinLatencyNanos = Long.MAX_VALUE;
      periodStartNanos = nowNanos;
    }
  }
}
