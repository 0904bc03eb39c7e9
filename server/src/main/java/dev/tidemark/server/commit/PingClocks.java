package dev.tidemark.server.commit;

import static dev.tidemark.server.commit.ClusterClock.TOLERANCE_MICROS;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * Detects a pause of this machine by the monotonic clocks in the pings of release 0.2, which sends
 * no wall clock. Its {@link ClientClocks} guards it.
 */
public final class PingClocks {
  private static final int MAX_CLIENT_COUNT = 1024;

  /** NTP changes the rate of each of two monotonic clocks by up to 1 in 2,000. */
  private static final int DRIFT_DIVISOR = 1000;

  /** The server's monotonic and wall clock at one moment. */
  public record ServerTime(long nanos, long wallMicros) {}

  /** The client's clock reached {@code clientNanos} after the server's reached {@code time}. */
  public record Baseline(long clientNanos, ServerTime time) {}

  private final SequencedMap<Long, Baseline> baselinesByClientId = new LinkedHashMap<>();

  void recordBaseline(long clientId, Baseline baseline) {
    baselinesByClientId.putLast(clientId, baseline);
    if (baselinesByClientId.size() > MAX_CLIENT_COUNT) {
      baselinesByClientId.pollFirstEntry();
    }
  }

  /**
   * Returns a lower bound of the time if a ping sent at {@code clientNanos} proves that both of the
   * server's clocks have fallen behind since the client's baseline. A delayed ping only lowers it.
   */
  OptionalLong findMinMicros(long clientId, long clientNanos, ServerTime now) {
    Baseline baseline = baselinesByClientId.get(clientId);
    if (baseline == null) {
      return OptionalLong.empty();
    }
    long clientMicros = (clientNanos - baseline.clientNanos()) / 1000;
    long serverMicros =
        Math.max(
            (now.nanos() - baseline.time().nanos()) / 1000,
            now.wallMicros() - baseline.time().wallMicros());
    return clientMicros - serverMicros > TOLERANCE_MICROS + serverMicros / DRIFT_DIVISOR
        ? OptionalLong.of(baseline.time().wallMicros() + clientMicros)
        : OptionalLong.empty();
  }
}
