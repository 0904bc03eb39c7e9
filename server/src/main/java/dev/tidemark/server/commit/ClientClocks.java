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
  private static final long AGREEMENT_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(25);

  /** A connected client is asked every second. */
  private static final long DISAGREEMENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The year 2001. A lower reading comes from a clock that was never set. */
  private static final long MIN_WALL_MICROS = 1_000_000_000_000_000L;

  private static final long MAX_WALL_MICROS = 100 * MIN_WALL_MICROS;

  /**
   * A client's wall clock at some moment between the server's monotonic times {@code queryNanos}
   * and {@code replyNanos}.
   *
   * @param sameHost whether the client presumably reads the server's own clock
   */
  public record Reading(long wallMicros, long queryNanos, long replyNanos, boolean sameHost) {}

  private final SequencedMap<String, Reading> readingsByAddress = new LinkedHashMap<>();

  public synchronized void recordReading(String address, Reading reading) {
    if (reading.wallMicros() >= MIN_WALL_MICROS && reading.wallMicros() <= MAX_WALL_MICROS) {
      readingsByAddress.putLast(address, reading);
      if (readingsByAddress.size() > MAX_READING_COUNT) {
        readingsByAddress.pollFirstEntry();
      }
    }
  }

  /** Returns a client's time if that disputes {@code serverMicros}, and otherwise the latter. */
  synchronized long findAlternativeMicros(long serverMicros, long nowNanos) {
    long remoteMicros = serverMicros;
    long sameHostMicros = serverMicros;
    boolean sameHostAgrees = false;
    for (Reading reading : readingsByAddress.values()) {
      long ageNanos = nowNanos - reading.replyNanos();
      long minMicros = reading.wallMicros() + ageNanos / 1000;
      long maxMicros = reading.wallMicros() + (nowNanos - reading.queryNanos()) / 1000;
      if (minMicros >= serverMicros - TOLERANCE_MICROS
          && maxMicros <= serverMicros + TOLERANCE_MICROS
          && ageNanos < AGREEMENT_LIFETIME_NANOS) {
        if (!reading.sameHost()) {
          return serverMicros;
        }
        sameHostAgrees = true;
      } else if ((minMicros > serverMicros + TOLERANCE_MICROS
              || maxMicros < serverMicros - TOLERANCE_MICROS)
          && ageNanos < DISAGREEMENT_LIFETIME_NANOS) {
        if (reading.sameHost()) {
          // Such a client is behind a proxy or tunnel.
          sameHostMicros = minMicros;
        } else {
          remoteMicros = minMicros;
        }
      }
    }
    return remoteMicros != serverMicros || sameHostAgrees ? remoteMicros : sameHostMicros;
  }
}
