package dev.tidemark.client.session;

import dev.tidemark.base.concurrent.SpinLock;
import dev.tidemark.protocol.Message.OidBlock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unused rest of the client's latest OID block. Thread-safe.
 *
 * <p>It is dropped at each disconnection: the next server may belong to a restored cluster, in
 * which the block lies in a gap.
 */
public final class OidPool {
  public static final long NONE = -1;
  private static final int MIN_BLOCK_OIDS = 32;
  private static final int MAX_BLOCK_OIDS = 8192;

  /** A refill drops a rest that is smaller than its allocation, and so at most this share. */
  private static final int MIN_ALLOCATIONS_PER_BLOCK = 8;

  private final SpinLock lock = new SpinLock();
  private long nextOid;
  private int remainingCount;
  private int blockOids = MIN_BLOCK_OIDS;

  /** Lower OIDs are claimed. It also applies to a block whose reply is still in transit. */
  private long minimumOid;

  /** The allocations that wait for the block that has been requested; null if none has. */
  private @Nullable List<OidAllocation> refillWaiters;

  /** Returns the first of {@code count} consecutive OIDs, or {@link #NONE}. */
  public long take(int count) {
    lock.lock();
    try {
      if (count > remainingCount) {
        return NONE;
      }
      remainingCount -= count;
      nextOid += count;
      return nextOid - count;
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether a block has been requested, and then adds {@code waiter} to its waiters. */
  boolean joinRefill(OidAllocation waiter) {
    lock.lock();
    try {
      return refillWaiters != null && refillWaiters.add(waiter);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns the size of the block to request. Blocks grow with use, so OIDs stay dense. A large
   * allocation gets exactly its OIDs. The caller must call {@link #endRefill}.
   */
  int startRefill(int neededCount) {
    lock.lock();
    try {
      refillWaiters = new ArrayList<>();
      int size = neededCount > blockOids / MIN_ALLOCATIONS_PER_BLOCK ? neededCount : blockOids;
      blockOids = Math.min(2 * blockOids, MAX_BLOCK_OIDS);
      return size;
    } finally {
      lock.unlock();
    }
  }

  /** Keeps what follows the first {@code usedCount} OIDs of {@code block}. */
  void addBlock(OidBlock block, int usedCount) {
    lock.lock();
    try {
      if (block.count() - usedCount > remainingCount) {
        nextOid = block.firstOid() + usedCount;
        remainingCount = block.count() - usedCount;
        discardClaimedOids();
      }
    } finally {
      lock.unlock();
    }
  }

  public void discardOidsBelow(long endOid) {
    lock.lock();
    try {
      minimumOid = Math.max(minimumOid, endOid);
      discardClaimedOids();
    } finally {
      lock.unlock();
    }
  }

  private void discardClaimedOids() {
    int discardedCount = Math.clamp(minimumOid - nextOid, 0, remainingCount);
    nextOid += discardedCount;
    remainingCount -= discardedCount;
  }

  /** Returns the waiters, which the caller must start again. */
  List<OidAllocation> endRefill() {
    lock.lock();
    try {
      List<OidAllocation> waiters = refillWaiters == null ? List.of() : refillWaiters;
      refillWaiters = null;
      return waiters;
    } finally {
      lock.unlock();
    }
  }

  void clear() {
    lock.lock();
    try {
      remainingCount = 0;
      minimumOid = 0;
      blockOids = MIN_BLOCK_OIDS;
    } finally {
      lock.unlock();
    }
  }
}
