package dev.tidemark.agent;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits for work that may outlast a worker's timeout, so that the worker asks again meanwhile. */
final class BackgroundResults {
  private BackgroundResults() {}

  /** Returns empty after {@code timeout}, and throws the exception of failed work. */
  static <T> Optional<T> awaitResult(Future<T> result, Duration timeout)
      throws InterruptedException {
    try {
      return Optional.of(result.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException _) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
