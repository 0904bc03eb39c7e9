package dev.tidemark.transport.socket;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the CPUs and the carriers that this JVM's callers occupy while they wait for replies, so
 * that polling does not make a busy host worse (journal/caller-reads.md). Thread-safe.
 */
final class CpuBudget {
  private static final int CPU_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int CARRIER_COUNT =
      Integer.getInteger("jdk.virtualThreadScheduler.parallelism", CPU_COUNT);

  /** A yield that takes longer has given a busy thread a time slice. */
  private static final long MAX_YIELD_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /**
   * A permit is suspended for this multiple of such a yield, which bounds the time lost in them.
   */
  private static final int SUSPENSION_FACTOR = 10;

  private static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Permit[] SPIN_PERMITS =
      Stream.generate(Permit::new)
          .limit(Math.min(CPU_COUNT, CARRIER_COUNT) * 3L / 8)
          .toArray(Permit[]::new);
  private static final Semaphore CARRIERS = new Semaphore(CARRIER_COUNT / 2);

  private CpuBudget() {}

  /** Returns the right to spin on one CPU, or null if all are taken or suspended. */
  static @Nullable Permit tryAcquireSpinPermit(long nowNanos) {
    for (Permit permit : SPIN_PERMITS) {
      if (nowNanos - permit.resumeNanos >= 0
          && !permit.taken.get()
          && permit.taken.compareAndSet(false, true)) {
        return permit;
      }
    }
    return null;
  }

  /**
   * Takes the right of a virtual thread to block its carrier, and returns whether there was one.
   */
  static boolean tryAcquireCarrier() {
    return CARRIERS.tryAcquire();
  }

  static void releaseCarrier() {
    CARRIERS.release();
  }

  /** The right to spin on one CPU. */
  static final class Permit implements AutoCloseable {
    private final AtomicBoolean taken = new AtomicBoolean();
    private final @Nullable Libc libc = Libc.isSupported() ? new Libc() : null;
    private volatile long resumeNanos = System.nanoTime();

    /**
     * Lets another thread use this CPU, which may be the server's. A virtual thread keeps its
     * carrier. Returns false if the CPU is contended, so that spinning must end.
     */
    boolean yieldCpu() {
      if (libc == null) {
        Thread.onSpinWait();
        return true;
      }
      long startNanos = System.nanoTime();
      libc.call(Libc.Function.SCHED_YIELD, 0, 0, 0, 0, 0);
      long yieldNanos = System.nanoTime() - startNanos;
      if (yieldNanos > MAX_YIELD_NANOS) {
        resumeNanos = startNanos + Math.min(SUSPENSION_FACTOR * yieldNanos, MAX_SUSPENSION_NANOS);
      }
      return yieldNanos <= MAX_YIELD_NANOS;
    }

    @Override
    public void close() {
      taken.set(false);
    }
  }
}
