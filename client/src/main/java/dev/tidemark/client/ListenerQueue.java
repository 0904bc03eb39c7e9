package dev.tidemark.client;

import dev.tidemark.client.core.SessionObserver;
import dev.tidemark.protocol.Message.Invalidations;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries events from the network thread to one {@link InvalidationListener} on a virtual thread.
 * When the queue is full, further batches merge into one gap.
 */
final class ListenerQueue implements SessionObserver {
  private static final Logger LOG = LoggerFactory.getLogger(ListenerQueue.class);
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int BATCH_OVERHEAD_BYTES = 64;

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
    Thread.ofVirtual().name("tidemark-listener").start(this::deliverEvents);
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

  private synchronized @Nullable Event take() throws InterruptedException {
    while (events.isEmpty() && !closed) {
      wait();
    }
    Event event = closed ? null : events.remove();
    if (event instanceof Batch batch) {
      queuedBytes -= batch.getSizeBytes();
    }
    return event;
  }

  private void deliverEvents() {
    try {
      for (Event event = take(); event != null; event = take()) {
        switch (event) {
          case Batch batch -> {
            ChangeReader.decode(batch.invalidations())
                .forEach(change -> callListener(() -> listener.onCommit(change)));
            callListener(() -> listener.onWatermark(batch.invalidations().lastTid()));
          }
          case Gap gap -> callListener(() -> listener.onGap(gap.previousTid(), gap.lastTid()));
          case Reset reset ->
              callListener(() -> listener.onReset(reset.cacheGeneration(), reset.lastTid()));
        }
      }
    } catch (InterruptedException e) {
      LOG.warn("The thread of an invalidation listener was interrupted; delivery has stopped");
    }
  }

  private static void callListener(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException e) {
      LOG.error("An invalidation listener failed", e);
    }
  }
}
