package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.server.commit.admission.FlowKey;
import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.Locks;
import dev.tidemark.server.commit.lock.PackedLocks;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.commit.spool.SpoolBuffer;
import dev.tidemark.server.commit.spool.SpoolException;
import dev.tidemark.server.commit.validation.CommitCost;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the locks of encoded requests in the spool, apart from their messages. Thread-safe.
 *
 * <p>Every vote is compared with each request whose locks are packed, so those must stay few. Only
 * large sets are packed, and a few others when the spool's heap is full.
 */
public final class LockStorage {
  /** About 4,000 locks. Inserting more would hold up the commit scheduler for a millisecond. */
  private static final long MAX_INDEXED_BYTES = 512 << 10;

  private static final int MAX_OVERFLOW_COUNT = 64;

  /**
   * Locks that are valid until {@code releaser} runs.
   *
   * @param buffer null unless they are packed
   * @param indexedBytes their heap in the spool, or 0 if they are packed
   */
  record StoredLocks(
      Locks locks, @Nullable SpoolBuffer buffer, long indexedBytes, Runnable releaser) {}

  private final Spool spool;

  /** The packed sets that are small enough to be indexed. */
  private final AtomicInteger overflowCount = new AtomicInteger();

  public LockStorage(Spool spool) {
    this.spool = spool;
  }

  /** Stores the {@code locks} of a request of {@code size}. It may wait for the disk. */
  StoredLocks storeLocks(LockSet locks, RequestSize size, FlowKey flow) throws SpoolException {
    long ownerId = flow.clientId();
    // Indexed locks refer to their decoded maps.
    RequestSize mapSize = new RequestSize(0, 0, 0, size.mapCount(), size.mapBytes(), 0);
    long indexedBytes =
        locks.estimateTableBytes() + CommitCost.computeHeapBytes(mapSize, locks.maps());
    boolean isSmall = indexedBytes <= Math.min(MAX_INDEXED_BYTES, spool.getMaxHeapChargeBytes());
    if (isSmall && spool.tryChargeLocks(ownerId, indexedBytes)) {
      return new StoredLocks(
          locks, null, indexedBytes, () -> spool.releaseHeap(ownerId, indexedBytes));
    }
    if (isSmall && !flow.holdsLocks() && overflowCount.get() >= MAX_OVERFLOW_COUNT) {
      throw new SpoolException(
          ErrorCode.OVERLOADED, "The locks of waiting requests fill the server's spool");
    }
    SpoolBuffer buffer = spool.storeBytes(ownerId, PackedLocks.encodeLocks(locks));
    int addedCount = isSmall ? 1 : 0;
    overflowCount.addAndGet(addedCount);
    return new StoredLocks(
        new PackedLocks(buffer.viewBytes()),
        buffer,
        0,
        () -> {
          overflowCount.addAndGet(-addedCount);
          buffer.release();
        });
  }
}
