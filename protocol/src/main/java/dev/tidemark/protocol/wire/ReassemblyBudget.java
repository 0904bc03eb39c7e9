package dev.tidemark.protocol.wire;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that many connections hold in partly received messages. The last eighth is
 * reserved for connections that hold little, so that huge uploads do not stop ordinary commits.
 * Thread-safe.
 */
public final class ReassemblyBudget {
  private static final int SMALL_HOLDER_BYTES = 1 << 20;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ReassemblyBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns whether stalled holders should give their memory up early. */
  public boolean isUnderPressure() {
    return usedBytes.get() > capacityBytes / 2;
  }

  /** Takes {@code byteCount} for a connection that already holds {@code heldBytes}. */
  void acquire(int byteCount, long heldBytes) {
    long limitBytes =
        heldBytes < SMALL_HOLDER_BYTES ? capacityBytes : capacityBytes - capacityBytes / 8;
    if (usedBytes.addAndGet(byteCount) > limitBytes) {
      release(byteCount);
      throw new MalformedFrameException(
          ErrorCode.OVERLOADED,
          "Partly received messages exceed "
              + Units.formatBytes(limitBytes)
              + ", their share of the server's heap");
    }
  }

  void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
