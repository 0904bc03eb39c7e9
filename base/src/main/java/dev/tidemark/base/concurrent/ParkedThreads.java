package dev.tidemark.base.concurrent;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Threads that park without a timeout, and that one periodic timer unparks instead. A timed park of
 * a virtual thread wakes the JDK's timer thread twice (journal/short-paths.md). Thread-safe.
 */
public final class ParkedThreads {
  private final Set<Thread> threads = new HashSet<>();
  private boolean timerStarted;
  private boolean closed;

  /** Parks until the next {@link #unparkAll} at most. Returns false at once if no timer runs. */
  boolean tryPark(Object blocker) {
    Thread thread = Thread.currentThread();
    synchronized (this) {
      if (!timerStarted || closed) {
        return false;
      }
      threads.add(thread);
    }
    try {
      LockSupport.park(blocker);
    } finally {
      synchronized (this) {
        threads.remove(thread);
      }
    }
    return true;
  }

  /** The timer calls it, from the first call on until {@link #close}. */
  public synchronized void unparkAll() {
    timerStarted = true;
    threads.forEach(LockSupport::unpark);
  }

  /** Call it when the timer ends. Threads then park with their own timeouts. */
  public synchronized void close() {
    closed = true;
    unparkAll();
  }
}
