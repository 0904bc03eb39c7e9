package dev.tidemark.base.concurrent;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A lock without a queue, for state that a session's scheduler shares with application threads. A
 * monitor or a {@code ReentrantLock} wakes one waiter. If that is a virtual thread which gets no
 * carrier, the other waiters stay parked although the lock is free.
 *
 * <p>It is not reentrant, and its holder must not block.
 */
public final class SpinLock {
  private static final int SPINS_PER_YIELD = 256;

  private final AtomicBoolean locked = new AtomicBoolean();

  @SuppressWarnings("ThreadPriorityCheck") // The yield only spares a preempted holder some time.
  public void lock() {
    for (int spinCount = 1; locked.get() || !locked.compareAndSet(false, true); spinCount++) {
      if (spinCount % SPINS_PER_YIELD == 0) {
        Thread.yield();
      } else {
        Thread.onSpinWait();
      }
    }
  }

  public void unlock() {
    locked.set(false);
  }
}
