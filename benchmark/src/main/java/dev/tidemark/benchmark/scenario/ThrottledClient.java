package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.load.RecordingClient;
import dev.tidemark.client.Change;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.TidemarkClient;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A real client whose network thread can be stopped or slowed, so that its socket fills as that of
 * a stopped process does. Thread-safe.
 */
final class ThrottledClient implements AutoCloseable, InvalidationListener {
  /** How the client reads its socket. */
  enum Mode {
    NORMAL,
    STALLED,
    /** It applies one batch of invalidations and then sleeps. */
    TRICKLE
  }

  private static final long TRICKLE_SLEEP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Fleet fleet;
  private final long firstTid;
  private volatile Mode mode = Mode.NORMAL;
  private final ChangeDigest heard = new ChangeDigest();
  private volatile long gapCount;

  ThrottledClient(Testbed testbed, int index) {
    fleet =
        testbed.connectFleet(
            "slow",
            index,
            1,
            Fleet.MIN_CACHE_BYTES,
            builder -> builder.dedicatedThread(true).watermarkObserver(_ -> delayNetworkThread()));
    fleet.warmCaches(testbed.workload(), Testbed.SEED, _ -> {});
    firstTid = getClient().addListener(this);
  }

  TidemarkClient getClient() {
    return Testbed.getClients(fleet).getFirst();
  }

  RecordingClient getRecordingClient() {
    return fleet.getClient(0);
  }

  void setMode(Mode newMode) {
    mode = newMode;
  }

  /**
   * Returns whether it has heard exactly what the change log holds, in order. Commits must have
   * ended.
   */
  boolean hasReceivedEveryCommit() throws InterruptedException {
    ChangeDigest logged = new ChangeDigest();
    getClient().beginLatest().close();
    getClient().changesSince(firstTid).forEach(logged::add);
    Testbed.waitUntil(
        "the listener has caught up",
        () -> gapCount > 0 || heard.getLastTid() >= logged.getLastTid());
    return gapCount == 0 && heard.getHash() == logged.getHash();
  }

  long getReceivedCount() {
    return heard.getCount();
  }

  @Override
  public void onCommit(Change change) {
    heard.add(change);
  }

  @Override
  public synchronized void onGap(long previousTid, long lastTid) {
    gapCount++;
  }

  @Override
  public synchronized void onReset(long cacheGeneration, long lastTid) {
    gapCount++;
  }

  @Override
  public void close() {
    mode = Mode.NORMAL;
    fleet.close();
  }

  private void delayNetworkThread() {
    long startNanos = System.nanoTime();
    while (mode == Mode.STALLED
        || (mode == Mode.TRICKLE && System.nanoTime() - startNanos < TRICKLE_SLEEP_NANOS)) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** A hash of a sequence of commits that depends on their order. */
  private static final class ChangeDigest {
    private long hash;
    private long count;
    private long lastTid;

    synchronized void add(Change change) {
      hash = (hash * 1_000_003 + change.tid()) * 1_000_003 + Arrays.hashCode(change.oids());
      count++;
      lastTid = change.tid();
    }

    synchronized long getHash() {
      return hash;
    }

    synchronized long getCount() {
      return count;
    }

    synchronized long getLastTid() {
      return lastTid;
    }
  }
}
