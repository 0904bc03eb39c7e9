package dev.tidemark.base;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the durations of one kind of operation to a histogram, if one is attached. It keeps the
 * metrics library out of the code that is measured. Thread-safe.
 */
public final class LatencyRecorder {
  private volatile @Nullable LongConsumer histogram;

  /** {@code nanosConsumer} runs on the measured threads, and must not block. */
  public void attachHistogram(LongConsumer nanosConsumer) {
    histogram = nanosConsumer;
  }

  public void recordNanos(long nanos) {
    LongConsumer current = histogram;
    if (current != null) {
      current.accept(nanos);
    }
  }
}
