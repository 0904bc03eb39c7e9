package dev.tidemark.objects;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.objects.StoredSubscription.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The thread that passes changes to a handler, from one stored position until it fails or is
 * stopped. Its {@link Subscription} stores how far it has come.
 */
final class FeedDelivery<T> {
  /** The commits of this long share the round trips of one feed. An idle poll takes none. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  final StoredSubscription start;
  final Thread thread;
  final UnconfirmedOids unconfirmedOids = new UnconfirmedOids();
  private final ObjectDatabase database;
  private final Class<T> type;
  private final Subscription.Handler<T> handler;
  private final StopSignal stopSignal = new StopSignal();
  private volatile FeedPosition position;
  private volatile boolean hasProgressed;
  private volatile @Nullable Throwable failure;

  FeedDelivery(
      ObjectDatabase database,
      String name,
      Class<T> type,
      Subscription.Handler<T> handler,
      StoredSubscription start) {
    this.database = database;
    this.type = type;
    this.handler = handler;
    this.start = start;
    position = start.position().toFeed();
    thread = DaemonThreads.createThread("tidemark-delivery-" + name, this::deliverChanges);
  }

  /** Returns the position up to which the handler has returned for every change. */
  Position getPosition() {
    return Position.fromFeed(position);
  }

  /** Returns whether it has come past its start. */
  boolean hasProgressed() {
    return hasProgressed;
  }

  @Nullable Throwable getFailure() {
    return failure;
  }

  /** Ends the thread once a running call of the handler has returned. */
  void requestStop() {
    stopSignal.requestStop();
  }

  private void deliverChanges() {
    try {
      long generation = -1;
      do {
        // The last TID may fall when the client follows a restore, which changes the generation.
        long currentGeneration = database.getClient().getCacheGeneration();
        if (currentGeneration != generation || database.getClient().getLastTid() > position.tid()) {
          generation = currentGeneration;
          deliverFeed();
        }
      } while (!awaitStop());
    } catch (Throwable e) {
      failure = e;
    }
  }

  private boolean awaitStop() throws InterruptedException {
    return stopSignal.awaitStop(POLL_INTERVAL);
  }

  private void deliverFeed() throws Exception {
    try (ChangeFeed<T> feed = database.changesSince(position, type)) {
      start.checkCluster(feed.getSnapshot());
      if (!hasProgressed) {
        feed.queueOids(start.repeatOids());
      }
      List<ChangeFeed.Item<T>> items;
      do {
        while (unconfirmedOids.isFull() && !awaitStop()) {
          // The next renewal makes room.
        }
        items = feed.readBatch();
        if (stopSignal.isRequested()) {
          return;
        }
        if (!items.isEmpty()) {
          try {
            handler.handleChanges(new ArrayList<>(items)); // It may modify its list.
          } finally {
            unconfirmedOids.addItems(items);
          }
        }
        if (feed.getResumeTid() != position.tid()) {
          position = feed.getPosition();
          hasProgressed = true;
        }
      } while (!items.isEmpty());
    }
  }
}
