package dev.tidemark.operations;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.time.Instant;

/** Times for the options of commands. */
public final class TestTimes {
  private TestTimes() {}

  /** Returns the present time once it has passed on a client's clock, which counts milliseconds. */
  public static Instant readPastTime() {
    Instant now = Instant.now();
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> System.currentTimeMillis() > now.toEpochMilli());
    return now;
  }
}
