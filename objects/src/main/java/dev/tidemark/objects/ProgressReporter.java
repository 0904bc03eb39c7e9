package dev.tidemark.objects;

import dev.tidemark.base.ProgressMeter;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Counts the members of a job, and reports them at most once a second. Thread-safe. */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final @Nullable Consumer<JobProgress> listener;
  private final long totalCount;
  private final ProgressMeter meter;
  private long visitedCount;
  private long changedCount;
  private long nextReportNanos = System.nanoTime();

  /** It calls {@code totalCounter}, which may read many entries, only for a listener. */
  ProgressReporter(@Nullable Consumer<JobProgress> listener, LongSupplier totalCounter) {
    this.listener = listener;
    totalCount = listener == null ? 0 : totalCounter.getAsLong();
    meter = new ProgressMeter(totalCount, System::nanoTime);
  }

  /** Raises the counts to those that all calls of a job have saved. */
  synchronized void raiseCounts(long savedVisitedCount, long savedChangedCount) {
    meter.skipWork(Math.max(0, savedVisitedCount - visitedCount));
    visitedCount = Math.max(visitedCount, savedVisitedCount);
    changedCount = Math.max(changedCount, savedChangedCount);
  }

  synchronized void addBatch(int batchVisitedCount, int batchChangedCount) {
    visitedCount += batchVisitedCount;
    changedCount += batchChangedCount;
    meter.addWork(batchVisitedCount, 0);
    if (listener != null && System.nanoTime() - nextReportNanos >= 0) {
      nextReportNanos = System.nanoTime() + INTERVAL_NANOS;
      listener.accept(
          new JobProgress(
              visitedCount,
              changedCount,
              Math.max(totalCount, visitedCount),
              meter.getReading().remainingTime()));
    }
  }

  /** Reports the end, and returns the number of changed members. */
  synchronized long reportEnd() {
    if (listener != null) {
      listener.accept(new JobProgress(visitedCount, changedCount, visitedCount, Duration.ZERO));
    }
    return changedCount;
  }
}
