package dev.tidemark.benchmark.load;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Prints how far a long phase is, at most every few seconds. Thread-safe. */
public final class Progress {
  static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final String phase;
  private final long totalCount;
  private final Consumer<String> log;
  private final long startNanos = System.nanoTime();
  private long printedNanos = startNanos;
  private long doneCount;

  public Progress(String phase, long totalCount, Consumer<String> log) {
    this.phase = phase;
    this.totalCount = totalCount;
    this.log = log;
  }

  public synchronized void advance(long count) {
    doneCount += count;
    long nowNanos = System.nanoTime();
    if (doneCount == totalCount || nowNanos - printedNanos >= INTERVAL_NANOS) {
      printedNanos = nowNanos;
      log.accept(
          String.format(
              Locale.ROOT,
              "%s: %,d of %,d in %.1f s",
              phase,
              doneCount,
              totalCount,
              (nowNanos - startNanos) / 1e9));
    }
  }
}
