package dev.tidemark.protocol.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an event loop polling for a moment after each event. Waking a sleeping thread costs its
 * sender several microseconds and takes tens more, four times in every cache miss; the next event
 * of a busy loop, or the reply to its request, usually comes sooner (journal/speed.md). One loop
 * owns each instance.
 */
final class PollingStrategy implements SelectStrategy {
  /** With few cores, polling would take time from the thread that is being waited for. */
  static final long DEFAULT_MICROS = Runtime.getRuntime().availableProcessors() >= 8 ? 100 : 0;

  private final long pollNanos;
  private long lastEventNanos;
  private boolean handledEvents;

  PollingStrategy(long pollMicros) {
    pollNanos = TimeUnit.MICROSECONDS.toNanos(pollMicros);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // The yield only lends the core; nothing relies on it.
  public int calculateStrategy(IntSupplier poller, boolean hasTasks) throws Exception {
    long nowNanos = System.nanoTime();
    if (handledEvents || hasTasks) {
      lastEventNanos = nowNanos;
    }
    if (!hasTasks && nowNanos - lastEventNanos >= pollNanos) {
      handledEvents = true;
      return SELECT;
    }
    int eventCount = poller.get();
    handledEvents = eventCount > 0;
    if (!handledEvents && !hasTasks) {
      Thread.yield();
    }
    return eventCount;
  }
}
