package dev.tidemark.operations;

import dev.tidemark.base.ProgressMeter;
import java.util.concurrent.TimeUnit;

/**
 * Prints a long command's progress, rate and remaining time on standard error every two seconds.
 * Thread-safe.
 */
public final class Progress {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final String activity;
  private final ProgressMeter meter;
  private long lastPrintNanos = System.nanoTime();

  /** {@code totalCount} is in bytes, or in the unit that {@link #advance(long, long)} counts. */
  public Progress(String activity, long totalCount) {
    this.activity = activity;
    this.meter = new ProgressMeter(totalCount, System::nanoTime);
  }

  /** See {@link ProgressMeter#setTotal}. */
  public void setTotal(long totalCount) {
    meter.setTotal(totalCount);
  }

  /** See {@link ProgressMeter#skipWork}. */
  public void skipWork(long count) {
    meter.skipWork(count);
  }

  /** Advances a job whose total is in bytes. */
  public void advance(long sizeBytes) {
    advance(sizeBytes, sizeBytes);
  }

  /** Counts {@code count} units of work, which have processed {@code sizeBytes}. */
  public synchronized void advance(long count, long sizeBytes) {
    meter.addWork(count, sizeBytes);
    long nowNanos = System.nanoTime();
    if (nowNanos - lastPrintNanos >= INTERVAL_NANOS) {
      lastPrintNanos = nowNanos;
      System.err.println(activity + ": " + meter.getReading().formatText());
    }
  }
}
