package dev.tidemark.benchmark.load;

import dev.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** A load in which each client starts an operation as soon as its previous one has ended. */
public final class ClosedLoop {
  private static final int SIGNIFICANT_DIGITS = 3;

  private ClosedLoop() {}

  /**
   * Passes each client's index to {@code operation} for {@code duration}, and returns the latencies
   * in microseconds.
   */
  public static Histogram measureLatencies(
      List<TidemarkClient> clients, Duration duration, IntConsumer operation) {
    Histogram micros = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    long endNanos = System.nanoTime() + duration.toNanos();
    ParallelTasks.runAll(
        clients.size(),
        clients.size(),
        (_, index) -> {
          clients.get(index).beginLatest().close();
          for (long startNanos; (startNanos = System.nanoTime()) - endNanos < 0; ) {
            operation.accept(index);
            micros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
          }
        });
    return micros;
  }
}
