package dev.tidemark.objects;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.objects.StoredSubscription.Position;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.Tids;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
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
 * long call of the handler; otherwise it writes it every 10 minutes. Another one takes over if the
 * record has no owner, or the owner misses either kind of write. Those writes do not count as
 * commits. A replaced owner may still be in its handler, with old values; when that returns, it
 * lists those objects in the record, and the new owner delivers them again. {@code
 * models/subscription.pml} checks these rules.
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

  /** A standby's limit for that write. It allows for an owner whose ticks take longer. */
  private static final int IDLE_TAKEOVER_TICKS = 660;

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
  private final StopSignal closeSignal = new StopSignal();
  private final Thread thread;

  // Only the thread writes the fields below.
  private volatile @Nullable FeedDelivery<?> delivery;
  private volatile @Nullable Throwable failure;

  /** The last delivery, until its end is stored or the subscription is deleted. */
  private volatile @Nullable FeedDelivery<?> unsavedDelivery;

  private int backoffTicks;
  private int remainingBackoffTicks;

  /** The position that this owner last read or wrote. */
  private Position savedPosition = new Position(0, null);

  /** The record's value at the last tick, and the ticks since it changed. */
  private long renewalCount;

  private int unchangedTicks;

  /** The ticks for which a standby has seen that the owner's write is due. */
  private int overdueTicks;

  /** No commit of an application is in {@code (idleStartTid, idleEndTid]}. */
  private long idleStartTid;

  private long idleEndTid;

  /** The TID of the first commit in that range, or 0. */
  private long firstIdleTid;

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
   *
   * @throws TidemarkException if the last calls of the handler could not be recorded in that time.
   *     The subscription keeps trying while its client is open
   */
  @Override
  public void close() {
    closeSignal.requestStop();
    FeedDelivery<?> current = delivery;
    if (current != null) {
      current.requestStop();
    }
    if (current == null || !current.thread.equals(Thread.currentThread())) {
      DaemonThreads.joinThreads(List.of(thread), CLOSE_TIMEOUT);
    }
    if (hasUnsavedCalls()) {
      throw new TidemarkException(
          ("The subscription %s could not record the last calls of its handler. If another subscriber"
                  + " has taken over, they may have left old values in the target. It keeps trying"
                  + " while its client is open")
              .formatted(name),
          failure);
    }
  }

  /** Returns whether an ended delivery has handler calls that the record does not account for. */
  private boolean hasUnsavedCalls() {
    FeedDelivery<?> unsaved = unsavedDelivery;
    return unsaved != null && !unsaved.thread.isAlive() && unsaved.unconfirmedOids.getCount() > 0;
  }

  private boolean isClosed() {
    return closeSignal.isRequested();
  }

  private void runTicks() {
    // Resolves the class, which needs heap, before the retry needs it without any.
    LockSupport.parkNanos(0);
    long tickNanos = tickInterval.toNanos();
    try {
      while (!isClosed() || delivery != null) {
        try {
          awaitNextTick(runTick());
        } catch (OutOfMemoryError e) {
          failure = e;
          LockSupport.parkNanos(tickNanos);
        }
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      failure = e;
      if (e instanceof CancellationException) {
        unsavedDelivery = null;
      }
      FeedDelivery<?> current = delivery;
      if (current != null) {
        current.requestStop();
        delivery = null;
      }
      LOG.error("The subscription {} has ended: {}", name, e.toString());
    }
  }

  private void awaitNextTick(boolean hasSucceeded) throws InterruptedException {
    FeedDelivery<?> current = delivery;
    if (!isClosed()) {
      var _ = closeSignal.awaitStop(tickInterval);
    } else if (current != null) {
      current.requestStop();
      if (hasSucceeded) {
        var _ = current.thread.join(tickInterval);
      } else {
        Thread.sleep(tickInterval);
      }
    }
  }

  /** Returns false after a failure, and throws only if the subscription cannot continue. */
  private boolean runTick() {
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
      return true;
    } catch (IllegalStateException deletedOrClientClosed) {
      throw deletedOrClientClosed;
    } catch (RuntimeException e) {
      if (isClosed() && (current == null || (hasEnded && !hasUnsavedCalls()))) {
        throw e;
      }
      recordFailure(e);
      return false;
    }
  }

  private StoredSubscription readRecord() {
    StoredSubscription stored = database.read(this::getRecord);
    unchangedTicks = stored.renewalCount() == renewalCount ? unchangedTicks + 1 : 0;
    overdueTicks = unchangedTicks == 0 ? 0 : overdueTicks;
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
    if (!isAvailable && !hasOwnerMissedWrite(stored)) {
      return;
    }
    StoredSubscription acquired =
        database.<@Nullable StoredSubscription>run(
            transaction ->
                getRecord(transaction).equals(stored)
                    ? writeRecord(transaction, stored.assignOwner(id, transaction.getSnapshotTid()))
                    : null);
    if (acquired != null) {
      savedPosition = acquired.position();
      FeedDelivery<?> started = deliveryFactory.apply(acquired);
      delivery = started;
      unsavedDelivery = started;
      started.thread.start();
    }
  }

  private boolean hasOwnerMissedWrite(StoredSubscription stored) {
    if (overdueTicks > 0
        || unchangedTicks >= IDLE_TAKEOVER_TICKS
        || (unchangedTicks >= TAKEOVER_STEP_TICKS && needsSave(stored))) {
      overdueTicks++;
    }
    return overdueTicks > TAKEOVER_STEP_TICKS;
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
    unsavedDelivery = null;
    delivery = null;
    Throwable deliveryFailure = ended.getFailure();
    if (deliveryFailure != null) {
      recordFailure(deliveryFailure);
    }
  }

  private void savePosition(FeedDelivery<?> current, boolean hasEnded) {
    Position reached = current.getPosition();
    int endedCount = current.unconfirmedOids.getCount();
    boolean isConfirmed =
        database.run(
            transaction -> {
              StoredSubscription stored = getRecord(transaction);
              boolean isOwner = id.equals(stored.ownerId());
              boolean isCurrent = isOwner && stored.generation() == current.start.generation();
              StoredSubscription next = stored;
              if (isCurrent) {
                next = next.advanceTo(reached);
              } else if (hasEnded && endedCount > 0) {
                next = next.addRepeatOids(current.unconfirmedOids.copyOids());
              }
              if (isOwner) {
                next = next.assignOwner(hasEnded ? null : id, stored.ownerStartTid());
              }
              if (!next.equals(stored)) {
                writeRecord(transaction, next);
              }
              return isCurrent;
            });
    if (isConfirmed) {
      current.unconfirmedOids.confirmPrefix(endedCount);
      savedPosition = reached;
    }
  }

  private StoredSubscription writeRecord(ObjectTransaction transaction, StoredSubscription value) {
    transaction.setLabel(LABEL).set(reference, value);
    return value;
  }

  /** Returns whether something remains to be delivered, or the idle position has become old. */
  private boolean needsSave(StoredSubscription stored) {
    if (!stored.repeatOids().isEmpty()) {
      return true;
    }
    long positionTid = stored.position().tid();
    if (positionTid != idleStartTid) {
      idleStartTid = positionTid;
      idleEndTid = positionTid;
      firstIdleTid = 0;
    }
    long lastTid = database.getClient().getLastTid();
    try {
      if (lastTid > idleEndTid
          && !database
              .getClient()
              .getHistory()
              .listCommits(idleEndTid, lastTid, CommitFilter.ALL)
              .allMatch(commit -> extendIdleRange(commit.details()))) {
        return true;
      }
    } catch (SnapshotTooOldException | HistoryDivergedException _) {
      return true;
    }
    idleEndTid = Math.max(idleEndTid, lastTid);
    return false;
  }

  /**
   * Returns false for a commit of an application, and for one long after the position. The first
   * commit of a subscriber tells the position's age, even if none runs for a whole idle interval.
   */
  private boolean extendIdleRange(CommitDetails commit) {
    firstIdleTid = firstIdleTid == 0 ? commit.tid() : firstIdleTid;
    Duration age = Duration.between(Tids.toInstant(firstIdleTid), Tids.toInstant(commit.tid()));
    return commit.label().equals(LABEL)
        && age.compareTo(tickInterval.multipliedBy(IDLE_TAKEOVER_TICKS)) < 0;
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
