package dev.tidemark.transport.socket;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the CPUs and the carriers that this JVM's callers occupy while they wait for replies, so
 * that polling does not make a busy host worse (journal/caller-reads.md). Thread-safe.
 */
final class CpuBudget {
  private static final int CPU_COUNT = Runtime.getRuntime().availableProcessors();

  /** The parallelism of the JDK's virtual thread scheduler, computed as the JDK does. */
  static final int CARRIER_COUNT =
      Math.min(
          Integer.getInteger("jdk.virtualThreadScheduler.parallelism", CPU_COUNT),
          Integer.getInteger("jdk.virtualThreadScheduler.maxPoolSize", Integer.MAX_VALUE));

  /**
   * A caller that waits on a CPU saves a wake-up, but many of them take the CPUs and the carriers
   * that their replies need, which prolongs every wait (journal/cpu-scheduling.md).
   */
  private static final int MAX_WAITING_CALLERS = Math.max(2, CPU_COUNT * 5 / 8);

  private static final Permit[] SPIN_PERMITS =
      Stream.generate(Permit::new)
          .limit(Math.min(Math.min(CPU_COUNT, CARRIER_COUNT) * 7L / 8, MAX_WAITING_CALLERS))
          .toArray(Permit[]::new);

  private static final Semaphore CARRIERS = new Semaphore(CARRIER_COUNT / 2);
  private static final CpuContention CONTENTION = new CpuContention(System.nanoTime());

  private static final AtomicInteger WAITING_CALLER_COUNT = new AtomicInteger();

  private CpuBudget() {}

  /** Counts a caller that waits for the reply to a read, whether it spins, blocks or parks. */
  static void addWaitingCaller() {
    WAITING_CALLER_COUNT.incrementAndGet();
  }

  static void removeWaitingCaller() {
    WAITING_CALLER_COUNT.decrementAndGet();
  }

  /** Returns whether so many callers wait that none may occupy a CPU or a carrier. */
  static boolean exceedsWaiterLimit() {
    return WAITING_CALLER_COUNT.get() > MAX_WAITING_CALLERS;
  }

  /** Returns the right to spin on one CPU, or null if all are taken or the CPUs are contended. */
  static @Nullable Permit tryAcquireSpinPermit(long nowNanos) {
    if (exceedsWaiterLimit() || !CONTENTION.allowsPolling(nowNanos)) {
      return null;
    }
    for (Permit permit : SPIN_PERMITS) {
      if (!permit.taken.get() && permit.taken.compareAndSet(false, true)) {
        return permit;
      }
    }
    return null;
  }

  /**
   * Takes the right of a virtual thread to block its carrier, and returns whether there was one.
   */
  static boolean tryAcquireCarrier() {
    return !exceedsWaiterLimit() && CARRIERS.tryAcquire();
  }

  static void releaseCarrier() {
    CARRIERS.release();
  }

  /** The right to spin on one CPU. */
  static final class Permit implements AutoCloseable {
    private final AtomicBoolean taken = new AtomicBoolean();
    private final @Nullable Libc libc = Libc.isSupported() ? new Libc() : null;

    // Confined to the holder.
    private boolean contended;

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
      contended = System.nanoTime() - startNanos > CpuContention.MAX_YIELD_NANOS;
      return !contended;
    }

    @Override
    public void close() {
      if (contended) {
        CONTENTION.recordContendedWait(System.nanoTime());
      } else {
        CONTENTION.recordUncontendedWait();
      }
      contended = false;
      taken.set(false);
    }
  }
}
