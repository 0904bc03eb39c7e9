package dev.tidemark.server.commit.admission;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap of the requests that the primary is decoding, validating, logging or applying (F1). The
 * commit scheduler owns it.
 *
 * <p>The first request that does not fit becomes the <em>waiter</em>. Later ones may pass it only
 * within what remains once it is granted. So it waits just for earlier holders, and small commits
 * never wait for it.
 */
final class HeapPool {
  /** One request's part of the pool. */
  static final class Grant {
    private long heldBytes;

    /** The part of {@link #heldBytes} that passed the waiter {@link #passedWaiterIndex}. */
    private long passingBytes;

    private long passedWaiterIndex;
    private boolean sharesBound;
  }

  private final LongSupplier capacityBytes;
  private final AdmissionStatistics statistics;
  private long usedBytes;

  /** The part of {@link #usedBytes} that {@link #boundSharerCount} grants share. */
  private long sharedBoundBytes;

  private int boundSharerCount;
  private @Nullable Grant waiter;
  private long waiterBytes;
  private long waiterIndex;
  private long passingBytes;

  HeapPool(LongSupplier capacityBytes, AdmissionStatistics statistics) {
    this.capacityBytes = capacityBytes;
    this.statistics = statistics;
  }

  /** Grants {@code sizeBytes} to a request that holds nothing, or notes that it waits. */
  boolean tryAcquire(Grant grant, long sizeBytes) {
    if (tryResize(grant, sizeBytes)) {
      return true;
    }
    if (waiter == null) {
      waiter = grant;
      waiterBytes = sizeBytes;
      waiterIndex++;
      passingBytes = 0;
    }
    return false;
  }

  boolean hasWaiter() {
    return waiter != null;
  }

  /** Raises a grant to {@code sizeBytes} if that fits now. */
  boolean tryResize(Grant grant, long sizeBytes) {
    long addedBytes = sizeBytes - grant.heldBytes;
    if (addedBytes <= 0) {
      return true;
    }
    long limitBytes = capacityBytes.getAsLong();
    boolean passesWaiter = waiter != null && !grant.equals(waiter);
    // The capacity falls when a member with a smaller heap joins. A request above it is refused
    // once it has its turn.
    if ((usedBytes > 0 && usedBytes + addedBytes > limitBytes)
        || (passesWaiter && passingBytes + addedBytes > limitBytes - waiterBytes)) {
      return false;
    }
    if (passesWaiter) {
      grant.passingBytes = getPassingBytes(grant) + addedBytes;
      grant.passedWaiterIndex = waiterIndex;
      passingBytes += addedBytes;
    } else {
      waiter = null;
    }
    grant.heldBytes = sizeBytes;
    addUsedBytes(addedBytes);
    return true;
  }

  /** Takes at most three quarters of the pool, and none while a request waits. */
  boolean tryShareBound(Grant grant, long boundBytes) {
    long addedBytes = Math.max(0, boundBytes - sharedBoundBytes);
    if (waiter != null || usedBytes + addedBytes > capacityBytes.getAsLong() / 4 * 3) {
      return false;
    }
    boundSharerCount += grant.sharesBound ? 0 : 1;
    grant.sharesBound = true;
    sharedBoundBytes += addedBytes;
    addUsedBytes(addedBytes);
    return true;
  }

  /** Frees a grant, or ends its wait. */
  void release(Grant grant) {
    if (grant.equals(waiter)) {
      waiter = null;
    }
    passingBytes -= getPassingBytes(grant);
    addUsedBytes(-grant.heldBytes);
    grant.heldBytes = 0;
    grant.passingBytes = 0;
    if (grant.sharesBound && --boundSharerCount == 0) {
      addUsedBytes(-sharedBoundBytes);
      sharedBoundBytes = 0;
    }
    grant.sharesBound = false;
  }

  private long getPassingBytes(Grant grant) {
    return grant.passedWaiterIndex == waiterIndex ? grant.passingBytes : 0;
  }

  private void addUsedBytes(long sizeBytes) {
    usedBytes += sizeBytes;
    statistics.recordPoolBytes(sizeBytes);
  }
}
