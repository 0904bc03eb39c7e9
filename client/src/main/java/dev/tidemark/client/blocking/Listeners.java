package dev.tidemark.client.blocking;

import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.session.SessionObserver;
import dev.tidemark.protocol.Message.Invalidations;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Passes the session's events to the watermark observer and the listeners. Thread-safe. */
public final class Listeners implements SessionObserver {
  private final @Nullable LongConsumer watermarkObserver;
  private final Executor observerExecutor;
  private final Map<InvalidationListener, ListenerQueue> queues = new ConcurrentHashMap<>();

  /** The observer is application code, so it runs on an executor outside the session's lock. */
  public Listeners(@Nullable LongConsumer watermarkObserver, Executor observerExecutor) {
    this.observerExecutor = observerExecutor;
    this.watermarkObserver = watermarkObserver;
  }

  void add(InvalidationListener listener) {
    ListenerQueue queue = new ListenerQueue(listener);
    if (queues.putIfAbsent(listener, queue) != null) {
      throw new IllegalArgumentException("The listener has already been added");
    }
    try {
      queue.start();
    } catch (OutOfMemoryError failure) {
      queues.remove(listener);
      throw new UnavailableException("Cannot start the listener's thread: " + failure.getMessage());
    }
  }

  void remove(InvalidationListener listener) {
    ListenerQueue queue = queues.remove(listener);
    if (queue != null) {
      queue.close();
    }
  }

  void removeAll() {
    queues.keySet().forEach(this::remove);
  }

  @Override
  public void onInvalidations(Invalidations batch) {
    publish(batch.lastTid(), queue -> queue.onInvalidations(batch));
  }

  @Override
  public void onSummary(long previousTid, long lastTid) {
    publish(lastTid, queue -> queue.onSummary(previousTid, lastTid));
  }

  @Override
  public void onReset(long cacheGeneration, long lastTid) {
    publish(lastTid, queue -> queue.onReset(cacheGeneration, lastTid));
  }

  private void publish(long watermark, Consumer<ListenerQueue> event) {
    LongConsumer observer = watermarkObserver;
    if (observer != null) {
      observerExecutor.execute(() -> observer.accept(watermark));
    }
    if (!queues.isEmpty()) {
      queues.values().forEach(event);
    }
  }
}
