package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that many connections hold in partly received messages. Thread-safe. */
public final class ReassemblyBudget {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ReassemblyBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  void acquire(int byteCount) {
    if (usedBytes.addAndGet(byteCount) > capacityBytes) {
      release(byteCount);
      throw new MalformedFrameException(
          ErrorCode.OVERLOADED,
          "Partly received messages exceed the limit of " + capacityBytes + " bytes");
    }
  }

  void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
