package dev.tidemark.agent;

import dev.tidemark.client.Change;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.TidemarkClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest commits, from which each worker learns what changed between two of its snapshots. One
 * list serves all workers, so an idle one costs nothing. Each event also reaches the {@link
 * SharedRecords}. Thread-safe.
 */
final class RecentChanges implements InvalidationListener {
  private static final Logger LOG = LoggerFactory.getLogger(RecentChanges.class);

  /** Past this many changes, dropping its objects costs a worker less than going through them. */
  private static final int MAX_OIDS = 200_000;

  private final SharedRecords sharedRecords;
  private final Deque<Change> changes = new ArrayDeque<>();
  private int oidCount;
  private long generation;

  /** The list is complete over {@code (floorTid, lastTid]}. */
  private long floorTid;

  private long lastTid;

  RecentChanges(SharedRecords sharedRecords) {
    this.sharedRecords = sharedRecords;
  }

  /** Holds the monitor, so that no event is handled before the starting position is set. */
  synchronized void follow(TidemarkClient client) {
    onReset(client.getCacheGeneration(), client.addListener(this));
  }

  /** Waits for the listener, which runs just behind the watermark, to reach {@code tid}. */
  synchronized void awaitTid(long cacheGeneration, long tid) throws InterruptedException {
    while (generation < cacheGeneration || (generation == cacheGeneration && lastTid < tid)) {
      wait();
    }
  }

  /**
   * Returns the commits in {@code (fromTid, toTid]} of one cache generation, or null if they are
   * not all known. Call {@link #awaitTid} first.
   */
  synchronized @Nullable List<Change> findChanges(long cacheGeneration, long fromTid, long toTid) {
    if (generation != cacheGeneration || fromTid < floorTid) {
      return null;
    }
    List<Change> found = new ArrayList<>();
    for (Change change : changes.reversed()) {
      if (change.tid() <= fromTid) {
        break;
      }
      if (change.tid() <= toTid) {
        found.add(change);
      }
    }
    return found;
  }

  @Override
  public synchronized void onCommit(Change change) {
    updateRecords(() -> sharedRecords.invalidate(change));
    changes.add(change);
    oidCount += change.oids().length;
    while (oidCount > MAX_OIDS) {
      Change dropped = changes.remove();
      oidCount -= dropped.oids().length;
      floorTid = Math.max(floorTid, dropped.tid());
    }
  }

  @Override
  public synchronized void onWatermark(long tid) {
    updateRecords(sharedRecords::publishWatermark);
    lastTid = Math.max(lastTid, tid);
    notifyAll();
  }

  @Override
  public synchronized void onGap(long previousTid, long gapLastTid) {
    onReset(generation, gapLastTid);
  }

  @Override
  public synchronized void onReset(long cacheGeneration, long resetTid) {
    updateRecords(() -> sharedRecords.reset(cacheGeneration, resetTid));
    updateRecords(sharedRecords::publishWatermark);
    changes.clear();
    oidCount = 0;
    generation = cacheGeneration;
    floorTid = resetTid;
    lastTid = resetTid;
    notifyAll();
  }

  /**
   * A store to the mapped file throws {@link InternalError} if its file system fails. Workers would
   * then read stale records for as long as this process answers them, so it exits.
   */
  private static void updateRecords(Runnable update) {
    try {
      update.run();
    } catch (InternalError e) {
      LOG.error("Exiting, because the shared records cannot be updated; check their disk", e);
      Runtime.getRuntime().halt(1);
    }
  }
}
