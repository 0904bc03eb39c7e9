package dev.tidemark.server.commit;

import static dev.tidemark.server.commit.ClusterClock.TOLERANCE_MICROS;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The last wall-clock reading of each connection to a standalone server, which has no other second
 * clock. A client can only add an alternative to a commit's time, and only while no client on
 * another machine confirms the server's clock. Thread-safe.
 */
public final class ClientClocks {
  private static final int MAX_READING_COUNT = 1024;

  /** Covers the interval between nightly backups. */
  private static final long READING_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(25);

  /** A connected client is asked every second. */
  private static final long CONNECTED_READING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The year 2001. A lower reading comes from a clock that was never set. */
  private static final long MIN_WALL_MICROS = 1_000_000_000_000_000L;

  private static final long MAX_WALL_MICROS = 100 * MIN_WALL_MICROS;

  /**
   * A client's clocks at some moment between the server's monotonic times {@code queryNanos} and
   * {@code replyNanos}.
   */
  public record Reading(long wallMicros, long monotonicNanos, long queryNanos, long replyNanos) {
    /** The processes of one kernel share both clocks, also across containers. */
    boolean sharesServerClock() {
      return monotonicNanos - queryNanos >= 0 && replyNanos - monotonicNanos >= 0;
    }
  }

  private final SequencedMap<String, Reading> readingsByAddress = new LinkedHashMap<>();

  public synchronized void recordReading(String address, Reading reading) {
    if (reading.wallMicros() >= MIN_WALL_MICROS && reading.wallMicros() <= MAX_WALL_MICROS) {
      readingsByAddress.putLast(address, reading);
      if (readingsByAddress.size() > MAX_READING_COUNT) {
        readingsByAddress.pollFirstEntry();
      }
    }
  }

  /** Keeps only the connected clients' readings, as a suspend makes the others appear behind. */
  synchronized void discardOldReadings(long nowNanos) {
    readingsByAddress
        .values()
        .removeIf(reading -> nowNanos - reading.replyNanos() > CONNECTED_READING_NANOS);
  }

  /** Returns a client's time if that disputes {@code serverMicros}, and otherwise the latter. */
  synchronized long findAlternativeMicros(long serverMicros, long nowNanos) {
    long alternativeMicros = serverMicros;
    for (Reading reading : readingsByAddress.values()) {
      long ageNanos = nowNanos - reading.replyNanos();
      if (ageNanos >= READING_LIFETIME_NANOS) {
        continue;
      }
      long minMicros = reading.wallMicros() + ageNanos / 1000;
      long maxMicros = reading.wallMicros() + (nowNanos - reading.queryNanos()) / 1000;
      if (minMicros > serverMicros + TOLERANCE_MICROS
          || maxMicros < serverMicros - TOLERANCE_MICROS) {
        alternativeMicros = minMicros;
      } else if (minMicros >= serverMicros - TOLERANCE_MICROS
          && maxMicros <= serverMicros + TOLERANCE_MICROS
          && !reading.sharesServerClock()) {
        return serverMicros;
      }
    }
    return alternativeMicros;
  }
}
