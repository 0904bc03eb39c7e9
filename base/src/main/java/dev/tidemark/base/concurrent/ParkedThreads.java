package dev.tidemark.base.concurrent;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Threads that park without a timeout, and that one periodic timer unparks instead. A timed park of
 * a virtual thread wakes the JDK's timer thread twice (journal/short-paths.md). Thread-safe.
 */
public final class ParkedThreads {
  private final SpinLock lock = new SpinLock();
  private final Set<Thread> threads = new HashSet<>();
  private boolean timerStarted;
  private boolean closed;

  /** Parks until the next {@link #unparkAll} at most. Returns false at once if no timer runs. */
  boolean tryPark(Object blocker) {
    Thread thread = Thread.currentThread();
    lock.lock();
    try {
      if (!timerStarted || closed) {
        return false;
      }
      threads.add(thread);
    } finally {
      lock.unlock();
    }
    try {
      LockSupport.park(blocker);
    } finally {
      lock.lock();
      try {
        threads.remove(thread);
      } finally {
        lock.unlock();
      }
    }
    return true;
  }

  /** The timer calls it, from the first call on until {@link #close}. */
  public void unparkAll() {
    lock.lock();
    try {
      timerStarted = true;
      threads.forEach(LockSupport::unpark);
    } finally {
      lock.unlock();
    }
  }

  /** Call it when the timer ends. Threads then park with their own timeouts. */
  public void close() {
    lock.lock();
    try {
      closed = true;
    } finally {
      lock.unlock();
    }
    unparkAll();
  }
}
