package dev.tidemark.server.commit;

import static dev.tidemark.server.commit.ClusterClock.TOLERANCE_MICROS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The last wall-clock reading of each connection to a standalone server, which has no other second
 * clock. A client can only add an alternative to a commit's time, and only while no client on
 * another machine has confirmed the server's clock since they began to differ. An earlier
 * confirmation proves nothing, because a pause of the machine stops all its clocks. Thread-safe.
 */
public final class ClientClocks {
  private static final int MAX_READING_COUNT = 1024;

  /** Covers the interval between nightly backups. */
  private static final long READING_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(25);

  /** A connected client is asked every second. */
  private static final long CONNECTED_READING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Exceeds the resolution of a wall clock, and its drift between two queries. */
  private static final long JITTER_MICROS = TimeUnit.MILLISECONDS.toMicros(20);

  /** The year 2001. A lower reading comes from a clock that was never set. */
  private static final long MIN_WALL_MICROS = 1_000_000_000_000_000L;

  private static final long MAX_WALL_MICROS = 100 * MIN_WALL_MICROS;

  /** With this round trip a reading is only a lower bound, so it never confirms a time. */
  private static final long UNBOUNDED_ROUND_TRIP_NANOS = Long.MAX_VALUE / 4;

  /**
   * A client's clocks at some moment between the server's monotonic times {@code queryNanos} and
   * {@code replyNanos}.
   */
  public record Reading(long wallMicros, long monotonicNanos, long queryNanos, long replyNanos) {
    /** The processes of one kernel share both clocks, also across containers. */
    boolean sharesServerClock() {
      return monotonicNanos - queryNanos >= 0 && replyNanos - monotonicNanos >= 0;
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - replyNanos >= READING_LIFETIME_NANOS;
    }

    long computeMinMicros(long nowNanos) {
      return wallMicros + (nowNanos - replyNanos) / 1000;
    }

    long computeMaxMicros(long nowNanos) {
      return wallMicros + (nowNanos - queryNanos) / 1000;
    }

    boolean disputesTime(long serverMicros, long nowNanos) {
      return computeMinMicros(nowNanos) > serverMicros + TOLERANCE_MICROS
          || computeMaxMicros(nowNanos) < serverMicros - TOLERANCE_MICROS;
    }

    /**
     * Returns whether the offset from the server's monotonic clock certainly differs in {@code
     * later}.
     */
    boolean hasOtherOffset(Reading later) {
      return later.wallMicros > computeMaxMicros(later.replyNanos) + TOLERANCE_MICROS / 2
          || later.wallMicros < computeMinMicros(later.queryNanos) - TOLERANCE_MICROS / 2;
    }
  }

  /** One connection's {@code last} reading, and the {@code first} that had the same offset. */
  private record Readings(Reading first, Reading last) {}

  private final SequencedMap<String, Readings> readingsByAddress = new LinkedHashMap<>();
  private final PingClocks pingClocks = new PingClocks();

  public synchronized void recordReading(String address, Reading reading) {
    if (reading.wallMicros() >= MIN_WALL_MICROS && reading.wallMicros() <= MAX_WALL_MICROS) {
      Readings previous = readingsByAddress.get(address);
      Reading first =
          previous == null
                  || previous.first().hasOtherOffset(reading)
                  || previous.last().hasOtherOffset(reading)
              ? reading
              : previous.first();
      readingsByAddress.putLast(address, new Readings(first, reading));
      if (readingsByAddress.size() > MAX_READING_COUNT) {
        readingsByAddress.pollFirstEntry();
      }
    }
  }

  /**
   * Records a reading that precedes a commit, if it proves that the client's clock has gained on
   * the server's. Its bounds are wider than those of an answer to a query, so it otherwise adds
   * nothing.
   */
  public synchronized void recordCommitReading(String address, Reading reading) {
    Readings previous = readingsByAddress.get(address);
    if (previous == null
        || reading.wallMicros()
            > previous.last().computeMinMicros(reading.replyNanos()) + TOLERANCE_MICROS / 2
        || reading.wallMicros()
            > previous.last().computeMaxMicros(reading.replyNanos()) + JITTER_MICROS) {
      recordReading(address, reading);
    }
  }

  /**
   * Records a reading if the ping sent at {@code clientNanos} reveals a pause of this machine, and
   * otherwise the client's {@code newBaseline}.
   */
  public synchronized void recordPing(
      long clientId,
      long clientNanos,
      PingClocks.@Nullable Baseline newBaseline,
      PingClocks.ServerTime now) {
    String address = "client " + clientId;
    OptionalLong minMicros = pingClocks.findMinMicros(clientId, clientNanos, now);
    if (minMicros.isPresent()) {
      recordPingReading(address, minMicros.getAsLong(), clientNanos, now.nanos());
    } else if (newBaseline != null) {
      pingClocks.recordBaseline(clientId, newBaseline);
      clampPingReading(address, newBaseline);
    }
  }

  private void recordPingReading(
      String address, long minMicros, long clientNanos, long serverNanos) {
    recordReading(
        address,
        new Reading(minMicros, clientNanos, serverNanos - UNBOUNDED_ROUND_TRIP_NANOS, serverNanos));
  }

  /**
   * Lowers the reading of {@code address} to the upper bound that a later {@code baseline} gives,
   * which ends its dispute once the server's clocks have been slewed. A ping's delay does not lower
   * that bound.
   */
  private void clampPingReading(String address, PingClocks.Baseline baseline) {
    Readings readings = readingsByAddress.get(address);
    if (readings == null) {
      return;
    }
    Reading reading = readings.last();
    long serverNanos = baseline.time().nanos();
    long maxMicros =
        reading.wallMicros() + (baseline.clientNanos() - reading.monotonicNanos()) / 1000;
    if (serverNanos - reading.replyNanos() >= 0
        && maxMicros < reading.computeMinMicros(serverNanos)) {
      recordPingReading(address, maxMicros, baseline.clientNanos(), serverNanos);
    }
  }

  /** Keeps only the connected clients' readings, as a suspend makes the others appear behind. */
  synchronized void discardOldReadings(long nowNanos) {
    readingsByAddress
        .values()
        .removeIf(readings -> nowNanos - readings.last().replyNanos() > CONNECTED_READING_NANOS);
  }

  /**
   * Returns a client's time if that disputes {@code serverMicros}, and otherwise the latter. Of
   * several it returns the latest if that is ahead, since the readings that were queued during a
   * pause arrive in any order; otherwise the earliest.
   */
  synchronized long findAlternativeMicros(long serverMicros, long nowNanos) {
    long confirmationAgeNanos = findConfirmationAgeNanos(serverMicros, nowNanos);
    long earliestMicros = serverMicros;
    long latestMicros = serverMicros;
    for (Map.Entry<String, Readings> entry : readingsByAddress.entrySet()) {
      Reading reading = entry.getValue().last();
      if (reading.isExpired(nowNanos) || !reading.disputesTime(serverMicros, nowNanos)) {
        continue;
      }
      if (!entry.getValue().first().disputesTime(serverMicros, nowNanos)) {
        // A small change of the offset began the dispute, so earlier confirmations do not apply.
        entry.setValue(new Readings(reading, reading));
      }
      if (nowNanos - entry.getValue().first().replyNanos() < confirmationAgeNanos) {
        long minMicros = reading.computeMinMicros(nowNanos);
        earliestMicros = Math.min(earliestMicros, minMicros);
        latestMicros = Math.max(latestMicros, minMicros);
      }
    }
    return latestMicros > serverMicros ? latestMicros : earliestMicros;
  }

  /**
   * Returns whether a client's time is after {@code wallMicros} by more than the tolerance. A
   * reading of this machine's clock that has reached {@code clusterMicros} does not count, because
   * it predates the step to {@code wallMicros}.
   */
  synchronized boolean hasReadingAfter(long wallMicros, long clusterMicros, long nowNanos) {
    for (Readings readings : readingsByAddress.values()) {
      Reading reading = readings.last();
      long minMicros = reading.computeMinMicros(nowNanos);
      if (!reading.isExpired(nowNanos)
          && minMicros > wallMicros + TOLERANCE_MICROS
          && (minMicros < clusterMicros - TOLERANCE_MICROS || !reading.sharesServerClock())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the age of the last confirmation of {@code serverMicros}, or {@code Long.MAX_VALUE}. It
   * counts from the query, because a pause may lie between the reading and its arrival.
   */
  private long findConfirmationAgeNanos(long serverMicros, long nowNanos) {
    long ageNanos = Long.MAX_VALUE;
    for (Readings readings : readingsByAddress.values()) {
      Reading reading = readings.last();
      if (!reading.isExpired(nowNanos)
          && reading.computeMinMicros(nowNanos) >= serverMicros - TOLERANCE_MICROS
          && reading.computeMaxMicros(nowNanos) <= serverMicros + TOLERANCE_MICROS
          && !reading.sharesServerClock()) {
        ageNanos = Math.min(ageNanos, nowNanos - reading.queryNanos());
      }
    }
    return ageNanos;
  }
}
