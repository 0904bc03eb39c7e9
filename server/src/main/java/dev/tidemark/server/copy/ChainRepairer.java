package dev.tidemark.server.copy;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the objects that the store reports as damaged. A logged delta does not replace a damaged
 * base, and a chain that cannot be merged keeps all later segments of patches, so they cannot wait
 * for a pass of the {@link Scrubber}. That scrubber's thread owns it.
 */
final class ChainRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChainRepairer.class);

  static final long RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int MAX_RETRIED_OID_COUNT = 1 << 16;

  private final RepairingStore store;
  private final BooleanSupplier stopping;
  private final LongSet failedOids = new LongOpenHashSet();
  private long retryNanos;

  ChainRepairer(RepairingStore store, BooleanSupplier stopping) {
    this.store = store;
    this.stopping = stopping;
  }

  /** Repairs the newly reported objects, and those whose repair is due again. May block. */
  void repairDueObjects(long nowNanos) {
    if (failedOids.isEmpty()) {
      retryNanos = nowNanos + RETRY_DELAY_NANOS;
    } else if (nowNanos - retryNanos >= 0) {
      retryNanos = nowNanos + RETRY_DELAY_NANOS;
      repairObjects(failedOids.toLongArray());
    }
    repairObjects(store.takeDamagedOids());
  }

  private void repairObjects(long[] oids) {
    for (int index = 0; index < oids.length && !stopping.getAsBoolean(); index++) {
      long oid = oids[index];
      if (tryRepairObject(oid)) {
        failedOids.remove(oid);
      } else if (failedOids.size() < MAX_RETRIED_OID_COUNT) {
        failedOids.add(oid);
      }
    }
  }

  /** A version that was superseded during its repair may have a damaged successor. */
  private boolean tryRepairObject(long oid) {
    try {
      long tid = Math.max(store.getLastTid(), store.getCurrentTid(oid));
      return store.load(oid, tid).endTid() == Version.OPEN;
    } catch (DamagedRecordException | UncheckedIOException failure) {
      if (!failedOids.contains(oid)) {
        LOGGER.error("Object {} cannot be read or repaired: {}", oid, failure.getMessage());
      }
      return false;
    }
  }
}
