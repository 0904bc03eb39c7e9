package dev.tidemark.server.job;

import dev.tidemark.server.state.ServerCounters;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Limits the bytes that all jobs of one server read or write, by the latency of its clients'
 * requests. The rate falls while lease rounds, which take the path of a commit, or loads from the
 * disk are late more often than at its lowest, and rises otherwise. Without commits or such loads
 * there is no limit. Thread-safe.
 */
public final class JobThrottle {
  /**
   * For a job outside the server. The body is a byte count in JSON, up to {@link
   * #MAX_COMMAND_BYTES}; the empty reply follows {@link #acquireBytes}.
   */
  public static final String COMMAND = "jobs.acquire";

  public static final long MAX_COMMAND_BYTES = 16 << 20;

  /** Twice the growth of the log at 1,200 commits a second, so that a job ends under any load. */
  static final double MIN_BYTES_PER_SECOND = 32 << 20;

  static final double INITIAL_BYTES_PER_SECOND = 128 << 20;

  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.04;

  private final ServerCounters counters;
  private final LongSupplier nanoClock;
  private final DelaySignal rounds;
  private final DelaySignal diskLoads;
  private long periodStartNanos;
  private long periodStartCommitCount;
  private long periodBytes;
  private long lastRequestNanos;
  private long nextFreeNanos;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;

  public JobThrottle(ServerCounters counters, LongSupplier nanoClock) {
    this.counters = counters;
    this.nanoClock = nanoClock;
    rounds = new DelaySignal(counters.roundDelays);
    diskLoads = new DelaySignal(counters.diskLoadDelays);
    periodStartNanos = nanoClock.getAsLong();
    periodStartCommitCount = counters.appliedCommits.sum();
    lastRequestNanos = periodStartNanos - IDLE_TIMEOUT_NANOS;
    nextFreeNanos = periodStartNanos;
  }

  /** Blocks until a job may process {@code byteCount} bytes, which should be at most a few MiB. */
  public void acquireBytes(long byteCount) {
    long startNanos = reserveBytes(byteCount);
    while (startNanos - nanoClock.getAsLong() > 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(startNanos - nanoClock.getAsLong());
    }
  }

  /** Returns the time from which a job may process {@code byteCount} bytes. */
  synchronized long reserveBytes(long byteCount) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      adjustRate(nowNanos);
    }
    periodBytes += byteCount;
    if (nowNanos - lastRequestNanos >= IDLE_TIMEOUT_NANOS) {
      bytesPerSecond = INITIAL_BYTES_PER_SECOND;
      return nowNanos;
    }
    long startNanos = nowNanos + Math.max(0, nextFreeNanos - nowNanos);
    nextFreeNanos = startNanos + (long) (byteCount * 1e9 / bytesPerSecond);
    return startNanos;
  }

  private void adjustRate(long nowNanos) {
    long commitCount = counters.appliedCommits.sum();
    if (commitCount > periodStartCommitCount || diskLoads.hasOperations()) {
      lastRequestNanos = nowNanos;
    }
    double usedRate = periodBytes * 1e9 / (nowNanos - periodStartNanos);
    boolean isBaseline = Math.min(bytesPerSecond, usedRate) <= 1.5 * MIN_BYTES_PER_SECOND;
    boolean areRoundsLate = rounds.endPeriod(isBaseline);
    boolean areLoadsLate = diskLoads.endPeriod(isBaseline);
    // An unused rate proves nothing about the latency that it would cause.
    double maxRate = Math.max(INITIAL_BYTES_PER_SECOND, 1.5 * usedRate);
    double factor = areRoundsLate || areLoadsLate ? DECREASE_FACTOR : INCREASE_FACTOR;
    bytesPerSecond = Math.clamp(bytesPerSecond * factor, MIN_BYTES_PER_SECOND, maxRate);
    periodStartNanos = nowNanos;
    periodStartCommitCount = commitCount;
    periodBytes = 0;
  }
}
