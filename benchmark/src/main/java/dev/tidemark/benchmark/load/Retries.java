package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.client.UnavailableException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Repeats the steps around a load that need a reachable cluster. */
public final class Retries {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration DELAY = Duration.ofMillis(100);

  private Retries() {}

  /** Returns the first result of {@code step}; after two minutes it rethrows the last failure. */
  public static <T> T repeatWhileUnavailable(Supplier<T> step) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return step.get();
      } catch (UnavailableException
          | DriverClient.NotSavedException
          | DriverClient.OutcomeUnknownException e) {
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(DELAY.toNanos());
      }
    }
  }
}
