package dev.tidemark.protocol.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an event loop polling for a moment after each event. Waking a sleeping thread costs its
 * sender several microseconds and takes tens more, four times in every cache miss; the next event
 * of a busy loop, or the reply to its request, usually comes sooner (journal/scheduling.md). One
 * loop owns each instance.
 */
final class PollingStrategy implements SelectStrategy {
  /** With few cores, polling would take time from the thread that is being waited for. */
  static final long DEFAULT_MICROS = Runtime.getRuntime().availableProcessors() >= 8 ? 100 : 0;

  /** A yield that takes longer has given a busy thread a time slice. */
  private static final long MAX_YIELD_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Polling is suspended for this multiple of such a yield, which bounds the time lost in them. */
  private static final int SUSPENSION_FACTOR = 100;

  private static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long pollNanos;
  private final boolean adaptive;
  private long lastEventNanos;
  private long resumeNanos = System.nanoTime();
  private boolean handledEvents;

  /** An {@code adaptive} strategy stops polling while other threads compete for its CPU. */
  PollingStrategy(long pollMicros, boolean adaptive) {
    pollNanos = TimeUnit.MICROSECONDS.toNanos(pollMicros);
    this.adaptive = adaptive;
  }

  @Override
  public int calculateStrategy(IntSupplier poller, boolean hasTasks) throws Exception {
    long nowNanos = System.nanoTime();
    if (handledEvents || hasTasks) {
      lastEventNanos = nowNanos;
    }
    if (!hasTasks && (nowNanos - lastEventNanos >= pollNanos || nowNanos - resumeNanos < 0)) {
      handledEvents = true;
      return SELECT;
    }
    int eventCount = poller.get();
    handledEvents = eventCount > 0;
    if (adaptive && !handledEvents && !hasTasks) {
      suspendIfContended();
    }
    return eventCount;
  }

  @SuppressWarnings("ThreadPriorityCheck") // The yield only probes for waiting threads.
  private void suspendIfContended() {
    long startNanos = System.nanoTime();
    Thread.yield();
    long yieldNanos = System.nanoTime() - startNanos;
    if (yieldNanos > MAX_YIELD_NANOS) {
      resumeNanos = startNanos + Math.min(SUSPENSION_FACTOR * yieldNanos, MAX_SUSPENSION_NANOS);
    }
  }
}
