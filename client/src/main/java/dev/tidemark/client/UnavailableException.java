package dev.tidemark.client;

import java.time.Duration;

/** The cluster could not serve the call in time. Nothing was saved, so a retry is safe. */
public final class UnavailableException extends TidemarkException {
  private final Duration retryAfter;

  public UnavailableException(String message) {
    this(message, Duration.ZERO);
  }

  public UnavailableException(String message, Duration retryAfter) {
    super(message);
    this.retryAfter = retryAfter;
  }

  /**
   * Returns about how long to wait before a retry. It is above zero only if the cluster or the
   * client is overloaded, which earlier retries would prolong.
   */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
