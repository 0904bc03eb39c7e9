package dev.tidemark.objects;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.objects.StoredSubscription.Position;
import dev.tidemark.protocol.CommitFilter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the changes of one type to a handler, at least once, from a position that the database
 * stores. Get it from {@link ObjectDatabase#subscribe}, and close it before the client.
 * Thread-safe.
 *
 * <p>Of all subscriptions with one name, one is the <i>owner</i> and delivers. While the database
 * has a commit after the stored position, the owner writes its record at every tick, also during a
 * long call of the handler. Another one takes over if the record has no owner, or stays unwritten
 * although there is such a commit. Those writes do not count as commits, so an idle database stays
 * idle. A replaced owner may still be in its handler, with old values; when that returns, it
 * rewinds the position, so that the new owner delivers those objects again.
 */
public final class Subscription implements AutoCloseable {
  /** The label of every commit that creates, changes or deletes a subscription's stored state. */
  public static final String LABEL = "tidemark subscription";

  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

  static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /** A standby waits this long before it looks for commits, and again before it takes over. */
  private static final int TAKEOVER_STEP_TICKS = 5;

  /** An idle position is advanced too, so that it stays within the change log. */
  private static final int IDLE_SAVE_TICKS = 600;

  private static final int MAX_BACKOFF_TICKS = 30;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

  /** Receives changes on one thread, outside any transaction. */
  @FunctionalInterface
  public interface Handler<T> {
    /**
     * Handles about 1 MiB of changes at most. If it throws, or its process ends, they are delivered
     * again, with the values that they have then.
     */
    void handleChanges(List<ChangeFeed.Item<T>> changes) throws Exception;
  }

  private final ObjectDatabase database;
  private final String name;
  private final Ref<StoredSubscription> reference;
  private final Function<StoredSubscription, FeedDelivery<?>> deliveryFactory;
  private final Duration tickInterval;
  private final UUID id = UUID.randomUUID();
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private final Thread thread;

  // Only the thread writes the fields below.
  private volatile @Nullable FeedDelivery<?> delivery;
  private volatile @Nullable Throwable failure;
  private int backoffTicks;
  private int remainingBackoffTicks;

  /** The position that this owner last read or wrote. */
  private Position savedPosition = new Position(0, null);

  /** The record's value at the last tick, and the ticks that have counted since it changed. */
  private long renewalCount;

  private int unchangedTicks;

  /** No commit of an application is in {@code (idleStartTid, idleEndTid]}. */
  private long idleStartTid;

  private long idleEndTid;

  <T> Subscription(
      ObjectDatabase database,
      String name,
      Class<T> type,
      Handler<T> handler,
      Duration tickInterval) {
    var _ = database.codec.createFilter(type); // Throws unless it is registered.
    this.database = database;
    this.name = name;
    this.tickInterval = tickInterval;
    reference = StoredSubscription.openRecord(database, name, type);
    deliveryFactory = start -> new FeedDelivery<>(database, name, type, handler, start);
    thread = DaemonThreads.createThread("tidemark-subscription-" + name, this::runTicks);
    thread.start();
  }

  public String getName() {
    return name;
  }

  /** Returns whether this is the one of the subscriptions with its name that delivers. */
  public boolean isDelivering() {
    return delivery != null;
  }

  /** Returns the stored position: the handlers have returned for every change up to it. */
  public FeedPosition getPosition() {
    return database.read(snapshot -> snapshot.get(reference).position().toFeed());
  }

  /**
   * Returns why delivery last stopped in this process, until it has advanced again, here or
   * elsewhere. It is retried after 1 to 30 s. A {@link SnapshotTooOldException} or {@link
   * HistoryDivergedException} of the position recurs until {@link
   * ObjectDatabase#resetSubscription}.
   */
  public Optional<Throwable> getFailure() {
    return Optional.ofNullable(failure);
  }

  /**
   * Stops the delivery, stores the position, and lets another process take over at once. It waits
   * up to 30 s for the handler, unless the handler calls it.
   */
  @Override
  public void close() {
    closeSignal.countDown();
    FeedDelivery<?> current = delivery;
    if (current != null) {
      current.requestStop();
    }
    if (current == null || !current.thread.equals(Thread.currentThread())) {
      DaemonThreads.joinThreads(List.of(thread), CLOSE_TIMEOUT);
    }
  }

  private boolean isClosed() {
    return closeSignal.getCount() == 0;
  }

  private void runTicks() {
    try {
      while (!isClosed() || delivery != null) {
        runTick();
        FeedDelivery<?> current = delivery;
        if (!isClosed()) {
          var _ = closeSignal.await(tickInterval.toNanos(), TimeUnit.NANOSECONDS);
        } else if (current != null) {
          current.requestStop();
          var _ = current.thread.join(tickInterval);
        }
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      failure = e;
      LOG.error("The subscription {} has ended: {}", name, e.toString());
      FeedDelivery<?> current = delivery;
      if (current != null) {
        current.requestStop();
        delivery = null;
      }
    }
  }

  /** Throws only if the subscription cannot continue. */
  private void runTick() {
    FeedDelivery<?> current = delivery;
    boolean hasEnded = current != null && !current.thread.isAlive();
    try {
      StoredSubscription stored = readRecord();
      if (current == null) {
        tryAcquire(stored);
      } else if (hasEnded) {
        finishDelivery(current);
      } else {
        maintainDelivery(current, stored);
      }
    } catch (IllegalStateException deletedOrClientClosed) {
      throw deletedOrClientClosed;
    } catch (RuntimeException e) {
      if (isClosed()) {
        throw e;
      }
      recordFailure(e);
    }
  }

  private StoredSubscription readRecord() {
    StoredSubscription stored = database.read(this::getRecord);
    unchangedTicks = stored.renewalCount() == renewalCount ? unchangedTicks + 1 : 0;
    renewalCount = stored.renewalCount();
    return stored;
  }

  private StoredSubscription getRecord(ObjectSnapshot snapshot) {
    return snapshot
        .find(reference)
        .orElseThrow(
            () -> new CancellationException("The subscription %s was deleted".formatted(name)));
  }

  private void tryAcquire(StoredSubscription stored) {
    boolean isAvailable = stored.ownerId() == null || id.equals(stored.ownerId());
    if (!isAvailable && stored.position().tid() > savedPosition.tid()) {
      clearFailure();
    }
    if (remainingBackoffTicks > 0) {
      remainingBackoffTicks--;
      return;
    }
    if (!isAvailable) {
      if (unchangedTicks == TAKEOVER_STEP_TICKS && !needsSave(stored)) {
        unchangedTicks--;
      }
      if (unchangedTicks < 2 * TAKEOVER_STEP_TICKS) {
        return;
      }
    }
    StoredSubscription acquired =
        database.<@Nullable StoredSubscription>run(
            transaction ->
                getRecord(transaction).equals(stored)
                    ? writeRecord(transaction, stored.withOwner(id, stored.position()))
                    : null);
    if (acquired != null) {
      savedPosition = acquired.position();
      FeedDelivery<?> started = deliveryFactory.apply(acquired);
      delivery = started;
      started.thread.start();
    }
  }

  private void maintainDelivery(FeedDelivery<?> current, StoredSubscription stored) {
    if (current.hasProgressed()) {
      clearFailure();
    }
    if (!id.equals(stored.ownerId()) || stored.generation() != current.start.generation()) {
      current.requestStop();
    }
    if (id.equals(stored.ownerId()) && (unchangedTicks >= IDLE_SAVE_TICKS || needsSave(stored))) {
      savePosition(current, false);
    }
  }

  private void finishDelivery(FeedDelivery<?> ended) {
    savePosition(ended, true);
    delivery = null;
    Throwable deliveryFailure = ended.getFailure();
    if (deliveryFailure != null) {
      recordFailure(deliveryFailure);
    }
  }

  private void savePosition(FeedDelivery<?> current, boolean hasEnded) {
    Position reached = current.getPosition();
    savedPosition =
        database.run(
            transaction -> {
              StoredSubscription stored = getRecord(transaction);
              if (!id.equals(stored.ownerId())) {
                if (hasEnded) {
                  writeRecord(transaction, stored.rewindTo(savedPosition));
                }
                return savedPosition;
              }
              boolean wasMoved = stored.generation() != current.start.generation();
              Position position = wasMoved ? current.limitPosition(stored.position()) : reached;
              writeRecord(transaction, stored.withOwner(hasEnded ? null : id, position));
              return position;
            });
  }

  private StoredSubscription writeRecord(ObjectTransaction transaction, StoredSubscription value) {
    transaction.setLabel(LABEL).set(reference, value);
    return value;
  }

  /** Returns whether a commit other than the subscriptions' follows the stored position. */
  private boolean needsSave(StoredSubscription stored) {
    long positionTid = stored.position().tid();
    if (positionTid < idleStartTid || positionTid > idleEndTid) {
      idleStartTid = positionTid;
      idleEndTid = positionTid;
    }
    long lastTid = database.getClient().getLastTid();
    try {
      if (lastTid > idleEndTid
          && database
              .getClient()
              .getHistory()
              .listCommits(idleEndTid, lastTid, CommitFilter.ALL)
              .anyMatch(commit -> !commit.details().label().equals(LABEL))) {
        return true;
      }
    } catch (SnapshotTooOldException | HistoryDivergedException _) {
      return true;
    }
    idleEndTid = Math.max(idleEndTid, lastTid);
    return false;
  }

  private void clearFailure() {
    failure = null;
    backoffTicks = 0;
  }

  private void recordFailure(Throwable cause) {
    failure = cause;
    backoffTicks = Math.clamp(2L * backoffTicks, 1, MAX_BACKOFF_TICKS);
    remainingBackoffTicks = backoffTicks - 1;
    if (cause instanceof SnapshotTooOldException || cause instanceof HistoryDivergedException) {
      LOG.error(
          "The subscription {} cannot continue from its position. Rebuild what it maintains from a scan, and call resetSubscription: {}",
          name,
          cause.getMessage());
    } else {
      LOG.warn("The subscription {} failed, and will deliver its changes again", name, cause);
    }
  }
}
