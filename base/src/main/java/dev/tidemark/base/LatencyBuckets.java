package dev.tidemark.base;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.stream.LongStream;

/** The upper bounds that the latency histograms of servers and clients share. */
public final class LatencyBuckets {
  private LatencyBuckets() {}

  /** Returns 1, 2 and 5 times each power of ten, from 20 µs to 10 s. */
  public static Duration[] listBounds() {
    return LongStream.iterate(10, micros -> micros <= 1_000_000, micros -> 10 * micros)
        .flatMap(micros -> LongStream.of(2 * micros, 5 * micros, 10 * micros))
        .mapToObj(micros -> Duration.of(micros, ChronoUnit.MICROS))
        .toArray(Duration[]::new);
  }
}
