package dev.tidemark.server.copy;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.ServerCore;
import dev.tidemark.storage.DamagedRecordException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the current version of every object from the device, past the page cache, so that damage to
 * objects that nobody loads is repaired while a peer still has them. It has one read in flight on
 * its own thread, and shares no lock with loads or commits except during a repair. Thread-safe.
 */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  /** A start has better uses for the disk, but frequent restarts must not prevent every pass. */
  private static final Duration MAX_START_DELAY = Duration.ofMinutes(10);

  private static final int MIN_READ_BYTES = 4 << 10;
  private static final int INDEX_ENTRY_BYTES = 16;
  private static final int BURST_BYTES = 64 << 10;
  private static final int OIDS_PER_LIST = 4096;

  private final RepairingStore store;
  private final ServerCore core;
  private final Duration interval;
  private final long bytesPerSecond;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name("tidemark-scrubber").daemon().unstarted(this::runPasses);

  // The totals of the current pass, owned by the thread.
  private long objectCount;
  private long totalBytes;

  /** Pauses for {@code interval} between passes. A {@code bytesPerSecond} of 0 turns it off. */
  public Scrubber(RepairingStore store, ServerCore core, Duration interval, long bytesPerSecond) {
    this.store = store;
    this.core = core;
    this.interval = interval;
    this.bytesPerSecond = bytesPerSecond;
  }

  public void start() {
    if (bytesPerSecond > 0) {
      thread.start();
    }
  }

  private void runPasses() {
    long delayNanos = Math.min(interval.toNanos(), MAX_START_DELAY.toNanos());
    while (pauseUnlessClosed(delayNanos) && runPass()) {
      delayNanos = interval.toNanos();
    }
  }

  /** Returns false if it was closed. The random start makes up for passes that a restart ends. */
  private boolean runPass() {
    long startOid = ThreadLocalRandom.current().nextLong(core.getState().getNextOid());
    store.requestMetadataScrub();
    objectCount = 0;
    totalBytes = 0;
    if (!scrubRange(startOid, Limits.MAX_OID + 1) || !scrubRange(0, startOid)) {
      return false;
    }
    LOGGER.info("Scrubbed {} OIDs ({})", objectCount, Units.formatBytes(totalBytes));
    return true;
  }

  private boolean scrubRange(long firstOid, long endOid) {
    long burstBytes = 0;
    // Objects that are created meanwhile must not keep the pass from ending.
    long passTid = core.getState().getLastTid();
    long[] oids = store.listOids(firstOid, endOid, OIDS_PER_LIST);
    while (oids.length > 0) {
      for (long oid : oids) {
        long readBytes =
            Math.abs(store.getCurrentTid(oid)) <= passTid ? scrubObject(oid) : INDEX_ENTRY_BYTES;
        objectCount++;
        totalBytes += readBytes;
        burstBytes += readBytes;
        if (burstBytes >= BURST_BYTES) {
          if (!pauseUnlessClosed(TimeUnit.SECONDS.toNanos(burstBytes) / bytesPerSecond)) {
            return false;
          }
          burstBytes = 0;
        }
      }
      oids = store.listOids(oids[oids.length - 1] + 1, endOid, OIDS_PER_LIST);
    }
    return true;
  }

  /** Returns the bytes that count toward the rate. */
  private long scrubObject(long oid) {
    try {
      store.scrubRecord(oid, core.getState().getLastTid());
      long recordBytes = store.estimateLoadBytes(oid, Long.MAX_VALUE);
      // A compacted delete has no record.
      return recordBytes == 0 ? INDEX_ENTRY_BYTES : Math.max(MIN_READ_BYTES, recordBytes);
    } catch (DamagedRecordException | UncheckedIOException failure) {
      LOGGER.error("Object {} cannot be read or repaired: {}", oid, failure.getMessage());
      core.getCounters().damagedRecords.increment();
      return BURST_BYTES;
    }
  }

  private boolean pauseUnlessClosed(long nanos) {
    try {
      return !closed.await(nanos, TimeUnit.NANOSECONDS);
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
