package dev.tidemark.server.copy;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides for how long repairs wait for a peer that is late or silent. The timeout runs from the
 * peer's first failure, so that a peer which stays down does not hold a load thread for each load
 * of a damaged record. Thread-safe.
 */
final class PeerOutages {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A failure this long after the previous one starts a new outage. */
  private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Outage(long firstFailureNanos, long lastFailureNanos) {}

  private final Map<Integer, Outage> outagesByMemberId = new ConcurrentHashMap<>();

  /** Returns whether the failed request should be repeated. */
  boolean recordFailure(int memberId, long nowNanos) {
    Outage outage =
        outagesByMemberId.merge(
            memberId,
            new Outage(nowNanos, nowNanos),
            (previous, started) ->
                nowNanos - previous.lastFailureNanos() >= EXPIRY_NANOS
                    ? started
                    : new Outage(previous.firstFailureNanos(), nowNanos));
    return nowNanos - Objects.requireNonNull(outage).firstFailureNanos() < TIMEOUT_NANOS;
  }

  /** Returns whether the last request to that peer has failed. */
  boolean hasOutage(int memberId) {
    return outagesByMemberId.containsKey(memberId);
  }

  void recordAnswer(int memberId) {
    outagesByMemberId.remove(memberId);
  }
}
