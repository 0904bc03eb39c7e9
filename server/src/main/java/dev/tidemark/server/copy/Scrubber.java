package dev.tidemark.server.copy;

import dev.tidemark.protocol.Units;
import dev.tidemark.server.ServerCore;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the current version of every object through a {@link RepairingStore}, so that damage to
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

  private final ObjectStore store;
  private final ServerCore core;
  private final Duration interval;
  private final long bytesPerSecond;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name("tidemark-scrubber").daemon().unstarted(this::runPasses);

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
    long oidCount = core.getState().getNextOid();
    long firstOid = ThreadLocalRandom.current().nextLong(oidCount);
    long totalBytes = 0;
    long burstBytes = 0;
    for (long count = 0; count < oidCount; count++) {
      long readBytes = readObject((firstOid + count) % oidCount);
      totalBytes += readBytes;
      burstBytes += readBytes;
      if (burstBytes >= BURST_BYTES) {
        if (!pauseUnlessClosed(TimeUnit.SECONDS.toNanos(burstBytes) / bytesPerSecond)) {
          return false;
        }
        burstBytes = 0;
      }
    }
    LOGGER.info("Scrubbed {} OIDs ({})", oidCount, Units.formatBytes(totalBytes));
    return true;
  }

  /** Returns the bytes that count toward the rate. */
  private long readObject(long oid) {
    try {
      if (store.getCurrentTid(oid) <= 0) {
        return INDEX_ENTRY_BYTES;
      }
      byte[] envelope = store.load(oid, core.getState().getLastTid()).envelope();
      return Math.max(MIN_READ_BYTES, envelope == null ? 0 : envelope.length);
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
