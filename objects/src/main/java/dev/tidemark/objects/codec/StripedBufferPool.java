package dev.tidemark.objects.codec;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.BufferRecycler;
import tools.jackson.core.util.RecyclerPool;

/**
 * Reuses Jackson's buffers through one slot for each group of threads. Jackson's own pools either
 * share one lock or queue among all threads, or keep buffers per thread, which a virtual thread
 * uses once. Thread-safe.
 */
final class StripedBufferPool implements RecyclerPool<BufferRecycler> {
  private static final long serialVersionUID = 1;
  private static final int SLOT_COUNT = 128;

  /** Gives each slot a cache line of its own. */
  private static final int SLOT_STRIDE = 16;

  private final AtomicReferenceArray<@Nullable BufferRecycler> slots =
      new AtomicReferenceArray<>(SLOT_COUNT * SLOT_STRIDE);

  @Override
  public BufferRecycler acquirePooled() {
    BufferRecycler pooled = slots.getAndSet(getSlotIndex(), null);
    return pooled != null ? pooled : new BufferRecycler();
  }

  @Override
  public void releasePooled(BufferRecycler pooled) {
    slots.setRelease(getSlotIndex(), pooled);
  }

  private static int getSlotIndex() {
    return (int) (Thread.currentThread().threadId() % SLOT_COUNT) * SLOT_STRIDE;
  }
}
