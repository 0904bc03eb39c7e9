package dev.tidemark.client.session;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.OidPools;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The right to serve reads from the cache (P5, P6). The session's scheduler writes; any thread may
 * call {@link #findGeneration}.
 */
public final class Lease {
  /** Above the error of reading two clocks. */
  private static final long MAX_UNCOUNTED_NANOS = 10_000_000;

  private static final long OID_POOL_NANOS = computeSafeNanos(OidPools.LEASE);

  private record Grant(Generation generation, long pingNanos) {}

  private final Scheduler scheduler;
  private final long durationNanos;
  private volatile long wallOffsetNanos;
  private volatile @Nullable Grant grant;
  private volatile Runnable revocationListener = () -> {};

  Lease(Scheduler scheduler, Duration duration) {
    this.scheduler = scheduler;
    this.durationNanos = computeSafeNanos(duration);
    this.wallOffsetNanos = scheduler.getWallOffsetNanos();
  }

  /** Returns the generation in which the lease is valid now, or null if there is none. */
  @Nullable Generation findGeneration() {
    return findGeneration(durationNanos);
  }

  /**
   * Returns whether the client may use its pool of OIDs. A claim does not wait for a long lease.
   */
  public boolean coversOidPool() {
    return findGeneration(Math.min(durationNanos, OID_POOL_NANOS)) != null;
  }

  private @Nullable Generation findGeneration(long validNanos) {
    // Before the grant, which is revoked before a new offset is accepted.
    long knownOffsetNanos = wallOffsetNanos;
    Grant current = grant;
    // In this order, a pause between the two readings cannot pass for a suspend of the machine.
    long wallNanos = scheduler.getWallNanos();
    long nowNanos = scheduler.getNanos();
    boolean suspended = wallNanos - nowNanos - knownOffsetNanos > MAX_UNCOUNTED_NANOS;
    return current != null && !suspended && nowNanos - current.pingNanos() < validNanos
        ? current.generation()
        : null;
  }

  /**
   * Starts a period at {@code pingNanos}, so that a pong that waited in a buffer revives nothing.
   * Returns whether that period includes {@code nowNanos}.
   */
  boolean renew(Generation generation, long pingNanos, long nowNanos) {
    grant = new Grant(generation, pingNanos);
    return nowNanos - pingNanos < durationNanos;
  }

  /** Gives the rest of the current period to {@code generation}. */
  void transferTo(Generation generation) {
    Grant current = grant;
    grant = current == null ? null : new Grant(generation, current.pingNanos());
  }

  /** The listener runs on the session's scheduler, and must neither block nor allocate. */
  public void setRevocationListener(Runnable listener) {
    revocationListener = listener;
  }

  /** Allocates nothing. */
  void revoke() {
    grant = null;
    revocationListener.run();
  }

  /**
   * Accepts the wall clock's current offset. If that shows a suspend of the machine, it first runs
   * {@code onSuspend}, which must revoke the lease.
   */
  void updateWallOffset(Runnable onSuspend) {
    long offsetNanos = scheduler.getWallOffsetNanos();
    if (offsetNanos - wallOffsetNanos > MAX_UNCOUNTED_NANOS) {
      onSuspend.run();
    }
    wallOffsetNanos = offsetNanos;
  }

  /** Allows for a time daemon that slews the monotonic clock: chrony does so by up to 8.3%. */
  private static long computeSafeNanos(Duration duration) {
    return duration.toNanos() / 100 * 91;
  }
}
