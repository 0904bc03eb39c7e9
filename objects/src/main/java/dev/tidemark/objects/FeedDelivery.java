package dev.tidemark.objects;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.objects.StoredSubscription.Position;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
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
  private final ObjectDatabase database;
  private final Class<T> type;
  private final Subscription.Handler<T> handler;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private volatile FeedPosition position;
  private volatile @Nullable FeedPosition firstHandledSnapshot;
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

  /**
   * Returns {@code moved}, or an earlier position if the handler may have stored values that
   * commits up to {@code moved} have replaced. It may have overwritten those of a reset's scan.
   */
  Position limitPosition(Position moved) {
    FeedPosition first = firstHandledSnapshot;
    if (first == null) {
      return moved;
    }
    FeedPosition reached = position;
    FeedPosition limit = reached.tid() > first.tid() ? reached : first;
    return limit.tid() < moved.tid() ? Position.fromFeed(limit) : moved;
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
    stopSignal.countDown();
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
      } while (!stopSignal.await(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
    } catch (Throwable e) {
      failure = e;
    }
  }

  private void deliverFeed() throws Exception {
    try (ChangeFeed<T> feed = database.changesSince(position, type)) {
      start.checkCluster(feed.getSnapshot());
      List<ChangeFeed.Item<T>> items;
      do {
        items = feed.readBatch();
        if (stopSignal.getCount() == 0) {
          return;
        }
        if (!items.isEmpty()) {
          if (firstHandledSnapshot == null) {
            ObjectSnapshot snapshot = feed.getSnapshot();
            firstHandledSnapshot =
                FeedPosition.locateTid(snapshot.unwrap(), snapshot.getSnapshotTid());
          }
          handler.handleChanges(items);
        }
        if (feed.getResumeTid() != position.tid()) {
          position = feed.getPosition();
          hasProgressed = true;
        }
      } while (!items.isEmpty());
    }
  }
}
