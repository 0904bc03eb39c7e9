package dev.tidemark.base;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the progress, rate and remaining time of a long job. The work is counted in any unit,
 * such as bytes or OIDs. Rates cover about the last 30 s. Thread-safe.
 */
public final class ProgressMeter {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A job's state at one time.
   *
   * @param fraction of the work that is done, from 0 to 1
   * @param processedBytes by this run, without skipped work
   * @param remainingTime null while the job makes no progress
   */
  public record Reading(
      double fraction, long processedBytes, long bytesPerSecond, @Nullable Duration remainingTime) {
    /** Returns text such as {@code 25.0%, 4GiB at 800MiB/s, 15s remaining}. */
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "%.1f%%, %s at %s/s, %s",
          100 * fraction,
          Units.formatBytes(processedBytes),
          Units.formatBytes(bytesPerSecond),
          remainingTime == null
              ? "remaining time unknown"
              : Units.formatDuration(remainingTime) + " remaining");
    }
  }

  private record Sample(long timeNanos, long workCount, long processedBytes) {}

  private final LongSupplier nanoClock;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long totalCount;
  private long skippedCount;
  private long workCount;
  private long processedBytes;

  public ProgressMeter(long totalCount, LongSupplier nanoClock) {
    this.totalCount = totalCount;
    this.nanoClock = nanoClock;
    samples.add(new Sample(nanoClock.getAsLong(), 0, 0));
  }

  /** Corrects the total of a job whose input grows or shrinks. */
  public synchronized void setTotal(long totalCount) {
    this.totalCount = totalCount;
  }

  /** Counts work that an earlier run has done, or that needs no time. It affects no rate. */
  public synchronized void skipWork(long count) {
    skippedCount += count;
  }

  /** Counts {@code count} units of work, which have processed {@code sizeBytes}. */
  public synchronized void addWork(long count, long sizeBytes) {
    workCount += count;
    processedBytes += sizeBytes;
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - samples.getLast().timeNanos() >= SAMPLE_NANOS) {
      // The previous sample stays, however old it is, so that a slow job has a rate too.
      while (samples.size() > 1 && nowNanos - samples.getFirst().timeNanos() > WINDOW_NANOS) {
        samples.removeFirst();
      }
      samples.add(new Sample(nowNanos, workCount, processedBytes));
    }
  }

  public synchronized Reading getReading() {
    Sample oldest = samples.getFirst();
    double seconds = Math.max(1, nanoClock.getAsLong() - oldest.timeNanos()) / 1e9;
    long remainingCount = Math.max(0, totalCount - skippedCount - workCount);
    long recentCount = workCount - oldest.workCount();
    Duration remainingTime =
        recentCount == 0 && remainingCount > 0
            ? null
            : Duration.ofSeconds(
                (long) Math.ceil(seconds * remainingCount / Math.max(1, recentCount)));
    return new Reading(
        1 - (double) remainingCount / Math.max(1, totalCount),
        processedBytes,
        (long) ((processedBytes - oldest.processedBytes()) / seconds),
        remainingTime);
  }
}
