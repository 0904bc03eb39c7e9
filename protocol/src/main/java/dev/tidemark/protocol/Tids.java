package dev.tidemark.protocol;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Converts between TIDs and times. A TID is at least its commit's microseconds since 1970, if the
 * cluster knew the time. It may be far higher, so {@link CommitTime} dates a commit.
 */
public final class Tids {
  /**
   * September 2001 as a TID. A lower TID was issued before the cluster knew the time. It is also
   * above any Unix time in seconds or milliseconds.
   */
  public static final long MIN_CLOCK_TID = 1_000_000_000_000_000L;

  private Tids() {}

  public static long fromInstant(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  public static Instant toInstant(long tid) {
    return Instant.EPOCH.plus(tid, ChronoUnit.MICROS);
  }
}
