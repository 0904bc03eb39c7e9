package dev.tidemark.operations.member;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Keeps checking that the members which a recovery supersedes are down, until their disk markers
 * have expired. They can then elect a primary only together with the survivor, whose directory is
 * locked meanwhile and retired afterwards.
 */
final class MarkerExpiryWait implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final long endNanos;
  private final Future<?> checks;

  /** Starts the checks. {@code checkMembersAreDown} throws if one of them answers. */
  MarkerExpiryWait(Duration markerExpiry, Runnable checkMembersAreDown) {
    endNanos = System.nanoTime() + markerExpiry.toNanos();
    checks =
        timer.scheduleWithFixedDelay(
            checkMembersAreDown, 0, CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns once the expiry has passed, or throws the failure of a check. */
  void waitForExpiry() {
    try {
      checks.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      // No check has failed.
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The recovery was interrupted", interruption);
    }
  }

  @Override
  public void close() {
    timer.close();
  }
}
