package dev.tidemark.server.session;

import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.storage.ObjectStore;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that one connection's large load replies hold, from before they are read until
 * they have left. What exceeds its own allowance comes from a budget that all connections share, so
 * that many clients which load large objects take turns. The connection's scheduler owns it.
 */
public final class ReplyMemory {
  /** The limits on disk reads and on unsent bytes are bound enough for objects up to this size. */
  static final int UNCOUNTED_BYTES = ObjectStore.MAX_RESIDENT_BYTES;

  private static final int OWN_BYTES = 1 << 20;
  private static final int SHARED_BYTES = 256 << 20;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long STALL_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * While others wait for the budget, a holder that receives nothing for this long is disconnected.
   * It is the default lease, which such a client has lost anyway.
   */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The same for one that takes this long over an object. It also ends an uncontended stall. */
  private static final long HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** What all connections of a server share. Thread-safe. */
  public static final class SharedBudget {
    private final Semaphore bytes = new Semaphore(SHARED_BYTES);
    private final AtomicLong refusalCount = new AtomicLong();
  }

  private final Connection connection;
  private final SharedBudget sharedBudget;
  private final Runnable onRetry;
  private long heldBytes;
  private int sharedBytes;
  private int readCount;
  private long releaseCount;
  private boolean retryScheduled;

  ReplyMemory(Connection connection, SharedBudget sharedBudget, Runnable onRetry) {
    this.connection = connection;
    this.sharedBudget = sharedBudget;
    this.onRetry = onRetry;
  }

  public static SharedBudget createSharedBudget() {
    return new SharedBudget();
  }

  /** Returns whether an object may be read now. If so, {@link #endRead} must follow. */
  boolean tryBeginRead(long objectBytes) {
    if (heldBytes > 0 && heldBytes + objectBytes > OWN_BYTES) {
      releaseIfSent();
      if (heldBytes > 0) {
        return false;
      }
    }
    if (objectBytes > OWN_BYTES && !tryAcquireShared(Math.toIntExact(objectBytes))) {
      return false;
    }
    heldBytes += objectBytes;
    readCount++;
    return true;
  }

  /** Reports that the object's reply was passed to the connection, or dropped. */
  void endRead() {
    readCount--;
  }

  void releaseIfSent() {
    if (heldBytes > 0 && readCount == 0 && connection.isWritable()) {
      release();
    }
  }

  void release() {
    sharedBudget.bytes.release(sharedBytes);
    sharedBytes = 0;
    heldBytes = 0;
    releaseCount++;
  }

  private boolean tryAcquireShared(int bytes) {
    if (sharedBudget.bytes.tryAcquire(bytes)) {
      sharedBytes = bytes;
      new StallCheck().schedule();
      return true;
    }
    sharedBudget.refusalCount.incrementAndGet();
    if (!retryScheduled) {
      retryScheduled = true;
      connection
          .getScheduler()
          .schedule(
              RETRY_NANOS,
              () -> {
                retryScheduled = false;
                onRetry.run();
              });
    }
    return false;
  }

  /** Watches one use of the shared budget until it is released. */
  private final class StallCheck implements Runnable {
    private final long initialReleaseCount = releaseCount;
    private long heldNanos;
    private long stalledNanos;
    private long lastUnsentBytes;
    private long lastRefusalCount;

    void schedule() {
      lastUnsentBytes = connection.getUnsentBytes();
      lastRefusalCount = sharedBudget.refusalCount.get();
      connection.getScheduler().schedule(STALL_CHECK_NANOS, this);
    }

    @Override
    public void run() {
      if (releaseCount != initialReleaseCount) {
        return;
      }
      boolean progressed = readCount > 0 || connection.getUnsentBytes() < lastUnsentBytes;
      stalledNanos = progressed ? 0 : stalledNanos + STALL_CHECK_NANOS;
      heldNanos += STALL_CHECK_NANOS;
      boolean contended = sharedBudget.refusalCount.get() != lastRefusalCount;
      if (stalledNanos >= HOLD_TIMEOUT_NANOS
          || (contended
              && (stalledNanos >= STALL_TIMEOUT_NANOS || heldNanos >= HOLD_TIMEOUT_NANOS))) {
        connection.close();
      } else {
        schedule();
      }
    }
  }
}
