package dev.tidemark.server.session;

import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.storage.ObjectStore;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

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

  /**
   * A client that takes this long to receive one object is disconnected, so that others can load.
   */
  private static final long HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Connection connection;
  private final Semaphore sharedBudget;
  private final Runnable onRetry;
  private long heldBytes;
  private int sharedBytes;
  private int readCount;
  private long releaseCount;
  private boolean retryScheduled;

  ReplyMemory(Connection connection, Semaphore sharedBudget, Runnable onRetry) {
    this.connection = connection;
    this.sharedBudget = sharedBudget;
    this.onRetry = onRetry;
  }

  public static Semaphore createSharedBudget() {
    return new Semaphore(SHARED_BYTES);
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
    sharedBudget.release(sharedBytes);
    sharedBytes = 0;
    heldBytes = 0;
    releaseCount++;
  }

  private boolean tryAcquireShared(int bytes) {
    if (sharedBudget.tryAcquire(bytes)) {
      sharedBytes = bytes;
      long countAtAcquisition = releaseCount;
      connection
          .getScheduler()
          .schedule(
              HOLD_TIMEOUT_NANOS,
              () -> {
                if (releaseCount == countAtAcquisition) {
                  connection.close();
                }
              });
      return true;
    }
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
}
