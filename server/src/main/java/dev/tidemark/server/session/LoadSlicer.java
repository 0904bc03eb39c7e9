package dev.tidemark.server.session;

import dev.tidemark.protocol.transport.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Gives time slices to the unfinished batch loads of one event loop, which owns it.
 *
 * <p>A slice grows with the time that it waited for its turn. An overloaded loop would otherwise
 * starve the batch of a transaction for whose reservation others wait (journal/overload.md). The
 * waiting slices share half of that time, so they cannot lengthen each other without bound.
 */
final class LoadSlicer {
  /** How long one connection's loads may keep a lightly loaded loop from its other connections. */
  static final long MIN_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(60);

  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Scheduler scheduler;
  private int waitingCount;

  LoadSlicer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code slice} after the waiting input, and passes it its length in nanoseconds. */
  void scheduleSlice(LongConsumer slice) {
    long scheduledNanos = scheduler.getNanos();
    int initialCount = ++waitingCount;
    scheduler.executeAfterInput(
        () -> {
          int shareCount = 2 * Math.max(initialCount, waitingCount--);
          long waitedNanos = scheduler.getNanos() - scheduledNanos;
          slice.accept(Math.clamp(waitedNanos / shareCount, MIN_SLICE_NANOS, MAX_SLICE_NANOS));
        });
  }
}
