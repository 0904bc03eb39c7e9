package dev.tidemark.client.blocking;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.session.SessionObserver;
import dev.tidemark.protocol.Message.Invalidations;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries events from the network thread to one {@link InvalidationListener} on its own thread.
 * When the queue is full, further batches merge into one gap.
 */
final class ListenerQueue implements SessionObserver {
  private static final Logger LOG = LoggerFactory.getLogger(ListenerQueue.class);
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int BATCH_OVERHEAD_BYTES = 64;
  private static final long HEAP_RETRY_DELAY_NANOS = 100_000_000;

  private sealed interface Event {}

  private record Batch(Invalidations invalidations) implements Event {
    int getSizeBytes() {
      return invalidations.records().length + BATCH_OVERHEAD_BYTES;
    }
  }

  private record Gap(long previousTid, long lastTid) implements Event {}

  private record Reset(long cacheGeneration, long lastTid) implements Event {}

  private final InvalidationListener listener;
  private final Deque<Event> events = new ArrayDeque<>();
  private long queuedBytes;
  private boolean closed;

  ListenerQueue(InvalidationListener listener) {
    this.listener = listener;
  }

  void start() {
    // A virtual thread is never preempted, so a busy listener would occupy a carrier.
    DaemonThreads.createThread("tidemark-listener", this::deliverEvents).start();
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  @Override
  public synchronized void onInvalidations(Invalidations invalidations) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      onSummary(invalidations.previousTid(), invalidations.lastTid());
    } else {
      Batch batch = new Batch(invalidations);
      queuedBytes += batch.getSizeBytes();
      add(batch);
    }
  }

  @Override
  public synchronized void onSummary(long previousTid, long lastTid) {
    if (events.peekLast() instanceof Gap earlier) {
      events.removeLast();
      add(new Gap(earlier.previousTid(), lastTid));
    } else {
      add(new Gap(previousTid, lastTid));
    }
  }

  @Override
  public synchronized void onReset(long cacheGeneration, long lastTid) {
    add(new Reset(cacheGeneration, lastTid));
  }

  private synchronized void add(Event event) {
    events.add(event);
    notifyAll();
  }

  private synchronized @Nullable Event take() {
    while (events.isEmpty() && !closed) {
      try {
        wait();
      } catch (InterruptedException _) {
        // Only removing the listener ends its deliveries.
      }
    }
    Event event = closed ? null : events.remove();
    if (event instanceof Batch batch) {
      queuedBytes -= batch.getSizeBytes();
    }
    return event;
  }

  /** Outlasts an {@link OutOfMemoryError}, which would otherwise end the deliveries unnoticed. */
  private void deliverEvents() {
    // Resolves the class, which needs heap, before the retry needs it without any.
    LockSupport.parkNanos(0);
    boolean failed = false;
    for (Event event = take(); event != null; event = failed && !isClosed() ? event : take()) {
      try {
        deliverEvent(event, failed);
        failed = false;
      } catch (OutOfMemoryError _) {
        failed = true;
        LockSupport.parkNanos(HEAP_RETRY_DELAY_NANOS);
      }
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  /** A batch whose delivery has {@code failed} is reported as a gap. */
  private void deliverEvent(Event event, boolean failed) {
    switch (event) {
      case Batch(Invalidations batch) when failed ->
          callListener(() -> listener.onGap(batch.previousTid(), batch.lastTid()));
      case Batch batch -> deliverBatch(batch.invalidations());
      case Gap gap -> callListener(() -> listener.onGap(gap.previousTid(), gap.lastTid()));
      case Reset reset ->
          callListener(() -> listener.onReset(reset.cacheGeneration(), reset.lastTid()));
    }
  }

  private void deliverBatch(Invalidations batch) {
    ChangeReader.decode(batch).forEach(change -> callListener(() -> listener.onCommit(change)));
    callListener(() -> listener.onWatermark(batch.lastTid()));
  }

  /** Neither a failure nor the interrupt status of one callback affects the next. */
  private static void callListener(Runnable callback) {
    Thread.interrupted();
    try {
      callback.run();
    } catch (Throwable e) {
      LOG.error("An invalidation listener failed", e);
    }
  }
}
