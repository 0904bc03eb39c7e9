package dev.tidemark.transport.socket;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;

/** The timers of an event loop, in the order of deadline and then of addition. Not thread-safe. */
final class TimerQueue {
  private record Timer(long deadlineNanos, long sequence, Runnable task) {}

  private final long originNanos = System.nanoTime();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::deadlineNanos).thenComparingLong(Timer::sequence));
  private long nextSequence;

  /** Returns the time on the scale of deadlines. Any thread may call it. */
  long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Any thread may call it. */
  long computeDeadlineNanos(long delayNanos) {
    return getElapsedNanos() + Math.min(delayNanos, Long.MAX_VALUE / 2);
  }

  void add(long deadlineNanos, Runnable task) {
    timers.add(new Timer(deadlineNanos, nextSequence++, task));
  }

  /** Returns the first deadline, or {@code Long.MAX_VALUE}. */
  long getNextDeadlineNanos() {
    Timer next = timers.peek();
    return next == null ? Long.MAX_VALUE : next.deadlineNanos();
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Runs the due timers that were added before {@code endSequence} was the next sequence. */
  void runDueTimers(long endSequence, Executor runner) {
    long nowNanos = getElapsedNanos();
    for (Timer timer = timers.peek();
        timer != null && timer.deadlineNanos() <= nowNanos && timer.sequence() < endSequence;
        timer = timers.peek()) {
      runner.execute(timers.remove().task());
    }
  }

  /** Returns the timeout of a poll that must not end before {@code deadlineNanos}. */
  int computeTimeoutMillis(long deadlineNanos) {
    return Math.clamp(
        Math.ceilDiv(deadlineNanos - getElapsedNanos(), 1_000_000), 0, Integer.MAX_VALUE);
  }
}
