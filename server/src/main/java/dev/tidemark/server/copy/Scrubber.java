package dev.tidemark.server.copy;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.ServerCore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.OidBatch;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the current version of every object from the device, past the page cache, so that damage to
 * objects that nobody loads is repaired while a peer still has them. It runs the scan of {@code
 * tidemark verify} with one read in flight on its own thread, and shares no lock with loads or
 * commits except during a repair. Thread-safe.
 */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  /** A start has better uses for the disk, but frequent restarts must not prevent every pass. */
  private static final Duration MAX_START_DELAY = Duration.ofMinutes(10);

  private static final long REPAIR_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int INDEX_ENTRY_BYTES = 16;
  private static final int SINGLE_READ_BYTES = 4 << 10;
  private static final int BATCH_BYTES = 512 << 10;

  private final RepairingStore store;
  private final ChainRepairer chainRepairer;
  private final ServerCore core;
  private final Duration interval;
  private final long bytesPerSecond;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name("tidemark-scrubber").daemon().unstarted(this::runPasses);

  // The totals of the current pass, owned by the thread.
  private long objectCount;
  private long totalBytes;

  /**
   * Starts a pass every {@code interval}. A {@code bytesPerSecond} of 0 leaves only the {@link
   * ChainRepairer}.
   */
  public Scrubber(RepairingStore store, ServerCore core, Duration interval, long bytesPerSecond) {
    this.store = store;
    this.chainRepairer = new ChainRepairer(store, () -> closed.getCount() == 0);
    this.core = core;
    this.interval = interval;
    this.bytesPerSecond = bytesPerSecond;
  }

  public void start() {
    thread.start();
  }

  private void runPasses() {
    long delayNanos = Math.min(interval.toNanos(), MAX_START_DELAY.toNanos());
    while (pauseUnlessClosed(delayNanos)) {
      long startNanos = System.nanoTime();
      if (bytesPerSecond > 0) {
        runPass();
      }
      delayNanos = interval.toNanos() - (System.nanoTime() - startNanos);
    }
  }

  /** The random start makes up for passes that a restart ends. */
  private void runPass() {
    // Objects that are created meanwhile must not keep the pass from ending.
    long nextOid = core.getState().getNextOid();
    long startOid = ThreadLocalRandom.current().nextLong(nextOid);
    store.requestMetadataScrub();
    objectCount = 0;
    totalBytes = 0;
    if (scrubRange(startOid, nextOid)
        && scrubRange(Math.max(nextOid, Limits.END_CLIENT_OID), Limits.MAX_OID + 1)
        && scrubRange(0, startOid)) {
      LOGGER.info("Scrubbed {} OIDs ({})", objectCount, Units.formatBytes(totalBytes));
    }
  }

  /** Returns false if it was closed. */
  private boolean scrubRange(long firstOid, long endOid) {
    for (long oid = firstOid; oid < endOid; ) {
      long startNanos = System.nanoTime();
      OidBatch batch = OidBatch.selectBatch(store, oid, endOid, BATCH_BYTES);
      long readBytes = batch.sizeBytes() + (long) INDEX_ENTRY_BYTES * batch.oids().length;
      for (long remainingOid : scanBatch(batch.oids())) {
        if (closed.getCount() == 0) {
          return false;
        }
        readBytes += scrubObject(remainingOid);
      }
      objectCount += batch.oids().length;
      totalBytes += readBytes;
      // Small scattered records take many reads, which must leave the disk idle half of the time.
      long busyNanos = System.nanoTime() - startNanos;
      long rateNanos = TimeUnit.SECONDS.toNanos(readBytes) / bytesPerSecond;
      if (!pauseUnlessClosed(Math.max(busyNanos, rateNanos - busyNanos))) {
        return false;
      }
      oid = batch.endOid();
    }
    return true;
  }

  /** Returns the OIDs that need a check of their own, which also reports any I/O error. */
  private long[] scanBatch(long[] oids) {
    try {
      return store.scanDevice(oids, _ -> {});
    } catch (UncheckedIOException _) {
      return oids;
    }
  }

  /** Returns the additional bytes that count toward the rate. */
  private long scrubObject(long oid) {
    try {
      store.scrubRecord(oid, core.getState().getLastTid());
      // A compacted delete has no record.
      return store.estimateLoadBytes(oid, Long.MAX_VALUE) == 0 ? 0 : SINGLE_READ_BYTES;
    } catch (DamagedRecordException | UncheckedIOException failure) {
      LOGGER.error("Object {} cannot be read or repaired: {}", oid, failure.getMessage());
      core.getCounters().damagedRecords.increment();
      return SINGLE_READ_BYTES;
    }
  }

  /** Runs the {@link ChainRepairer} meanwhile. */
  private boolean pauseUnlessClosed(long nanos) {
    long startNanos = System.nanoTime();
    try {
      while (true) {
        chainRepairer.repairDueObjects(System.nanoTime());
        long remainingNanos = nanos - (System.nanoTime() - startNanos);
        if (closed.await(Math.min(remainingNanos, REPAIR_INTERVAL_NANOS), TimeUnit.NANOSECONDS)) {
          return false;
        }
        if (remainingNanos <= REPAIR_INTERVAL_NANOS) {
          return true;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Waits for the read in flight, so that the store can be closed afterwards. */
  @Override
  public void close() {
    closed.countDown();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
