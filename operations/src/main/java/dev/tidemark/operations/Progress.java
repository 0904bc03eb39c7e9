package dev.tidemark.operations;

import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Prints a long command's progress on standard error every two seconds. Thread-safe. */
public final class Progress {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final String activity;
  private final long total;
  private final long startNanos = System.nanoTime();
  private long lastPrintNanos = startNanos;
  private long completed;

  public Progress(String activity, long total) {
    this.activity = activity;
    this.total = total;
  }

  public synchronized void advance(long amount) {
    completed += amount;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastPrintNanos >= INTERVAL_NANOS) {
      lastPrintNanos = nowNanos;
      System.err.printf(
          Locale.ROOT,
          "%s: %.1f%% after %d s%n",
          activity,
          100.0 * completed / Math.max(1, total),
          TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos));
    }
  }
}
