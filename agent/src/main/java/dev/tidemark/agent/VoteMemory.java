package dev.tidemark.agent;

import dev.tidemark.client.UnavailableException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of all workers' commits, from their first byte to their end. Thread-safe.
 *
 * <p>A commit's size is known only once it is read, so commits wait while they hold heap. To avoid
 * a deadlock, the incomplete ones share a small part of the limit, and only one at a time grows
 * beyond it. That one waits only for complete commits, which need no more heap.
 */
final class VoteMemory {
  /** With the 10 s for the vote's locks, the reply stays within the worker's timeout. */
  static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

  /** A commit of up to this size never waits. */
  private static final long UNLIMITED_BYTES = 1 << 20;

  /** The envelope, its compressed copy, and the unused rest of the heap regions of large arrays. */
  private static final int HEAP_BYTES_PER_BYTE = 3;

  private static final int HEAP_BYTES_PER_OBJECT = 400;

  private final long heapBytes;
  private final Duration waitTimeout;

  // Guarded by this object's monitor.
  private long incompleteBytes;
  private long completeBytes;
  private @Nullable Charge priorityCharge;
  private boolean isPriorityWaiting;
  private int waitingRepetitionCount;

  VoteMemory(long heapBytes, Duration waitTimeout) {
    this.heapBytes = heapBytes;
    this.waitTimeout = waitTimeout;
  }

  /** Returns the heap of {@code objectCount} writes or checks with {@code dataBytes} in all. */
  static long estimateHeapBytes(long objectCount, long dataBytes) {
    return HEAP_BYTES_PER_OBJECT * objectCount + HEAP_BYTES_PER_BYTE * dataBytes;
  }

  Charge createCharge() {
    return new Charge();
  }

  /** The heap of one connection's commit. That connection's thread calls it. */
  final class Charge {
    private long sizeBytes;

    /**
     * The part of {@link #sizeBytes} that is in the totals: all of it, or none while it is small.
     */
    private long countedBytes;

    private boolean isComplete;
    private boolean isRepetition;
    private long waitedNanos;

    /**
     * Waits until {@code byteCount} more bytes fit.
     *
     * @throws IllegalArgumentException if the commit cannot fit the heap
     * @throws UnavailableException if the commit has waited for {@code waitTimeout} in all
     */
    void addBytes(long byteCount) throws InterruptedException {
      if (sizeBytes + byteCount <= UNLIMITED_BYTES) {
        sizeBytes += byteCount;
        return;
      }
      checkHeapLimit(byteCount);
      synchronized (VoteMemory.this) {
        markIncomplete();
        awaitRoom(sizeBytes + byteCount - countedBytes);
        addUnchecked(byteCount);
      }
    }

    /**
     * Adds {@code requiredBytes}, and also {@code optionalBytes} if they fit the shared part. It
     * never waits or takes the priority, which a slow upload would keep from other commits.
     *
     * @return whether it has added {@code optionalBytes}
     * @throws IllegalArgumentException if the commit cannot fit the heap
     */
    boolean addUploadBytes(long requiredBytes, long optionalBytes) {
      long byteCount = requiredBytes + optionalBytes;
      if (sizeBytes + byteCount <= UNLIMITED_BYTES) {
        sizeBytes += byteCount;
        return true;
      }
      checkHeapLimit(requiredBytes);
      synchronized (VoteMemory.this) {
        markIncomplete();
        boolean hasRoom = hasSharedRoom(sizeBytes + byteCount - countedBytes);
        addUnchecked(hasRoom ? byteCount : requiredBytes);
        return hasRoom;
      }
    }

    /**
     * Lets the next request use the heap that others leave free, and take the priority before them.
     * It repeats a lost vote, for whose logged locks complete commits may be waiting.
     */
    void markAsRepetition() {
      isRepetition = true;
    }

    private void checkHeapLimit(long byteCount) {
      if (sizeBytes + byteCount > heapBytes / 5 * 4) {
        throw new IllegalArgumentException(
            "The commit needs over 80%% of the agent's heap of %s MiB; split it, or raise -Xmx in TIDEMARK_JAVA_OPTIONS"
                .formatted(heapBytes >> 20));
      }
    }

    private void markIncomplete() {
      if (isComplete) {
        setCountedBytes(countedBytes, false);
        VoteMemory.this.notifyAll();
      }
    }

    private void addUnchecked(long byteCount) {
      sizeBytes += byteCount;
      setCountedBytes(sizeBytes, false);
    }

    /** States that the commit is read, and will end without more heap. */
    void markComplete() {
      resize(sizeBytes, true);
    }

    /** Frees all but {@code keptBytes}, with which the next request starts. */
    void releaseAbove(long keptBytes) {
      resize(Math.min(sizeBytes, keptBytes), false);
    }

    private void resize(long newBytes, boolean completes) {
      boolean isCounted = countedBytes > 0 || waitedNanos > 0;
      sizeBytes = newBytes;
      waitedNanos = 0;
      isRepetition = false;
      if (isCounted) {
        synchronized (VoteMemory.this) {
          setCountedBytes(Math.min(countedBytes, newBytes), completes);
          priorityCharge = equals(priorityCharge) ? null : priorityCharge;
          VoteMemory.this.notifyAll();
        }
      }
    }

    private void setCountedBytes(long newBytes, boolean completes) {
      completeBytes += (completes ? newBytes : 0) - (isComplete ? countedBytes : 0);
      incompleteBytes += (completes ? 0 : newBytes) - (isComplete ? 0 : countedBytes);
      countedBytes = newBytes;
      isComplete = completes;
    }

    private void awaitRoom(long byteCount) throws InterruptedException {
      while (!hasRoom(byteCount)) {
        long remainingNanos = waitTimeout.toNanos() - waitedNanos;
        long startNanos = System.nanoTime();
        isPriorityWaiting |= equals(priorityCharge);
        waitingRepetitionCount += isRepetition ? 1 : 0;
        try {
          TimeUnit.NANOSECONDS.timedWait(VoteMemory.this, remainingNanos);
        } finally {
          isPriorityWaiting &= !equals(priorityCharge);
          waitingRepetitionCount -= isRepetition ? 1 : 0;
          waitedNanos += Math.max(1, System.nanoTime() - startNanos);
        }
        if (remainingNanos <= 0) {
          throw new UnavailableException(
              "The commit waited for %s s while other large commits filled the agent's heap of %s MiB; nothing was saved"
                  .formatted(waitTimeout.toSeconds(), heapBytes >> 20));
        }
      }
    }

    private boolean hasRoom(long byteCount) {
      if (hasSharedRoom(byteCount)) {
        return true;
      }
      if (priorityCharge == null && (isRepetition || waitingRepetitionCount == 0)) {
        priorityCharge = this;
      }
      return equals(priorityCharge) && (isWithinLimit(byteCount) || completeBytes == 0);
    }

    private boolean hasSharedRoom(long byteCount) {
      long sharedBytes =
          incompleteBytes - (priorityCharge == null ? 0 : priorityCharge.countedBytes);
      return isWithinLimit(byteCount)
          && (isRepetition || !isPriorityWaiting)
          && sharedBytes + byteCount <= heapBytes / (isRepetition ? 8 : 16);
    }

    private boolean isWithinLimit(long byteCount) {
      long limitBytes = isRepetition ? heapBytes / 8 * 7 : heapBytes / 2;
      return completeBytes + incompleteBytes + byteCount <= limitBytes;
    }
  }
}
