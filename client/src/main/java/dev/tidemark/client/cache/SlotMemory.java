package dev.tidemark.client.cache;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * The off-heap words of a {@link RangeTable}, addressed in bytes. Not final, because the model
 * checker in the tests cannot see off-heap accesses without a subclass that reports them.
 */
class SlotMemory implements AutoCloseable {
  static final long SLOT_BYTES = 32;

  private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

  private final NativeMemory memory;
  private final MemorySegment slots;
  private final int slotCount;

  SlotMemory(int slotCount) {
    this.slotCount = slotCount;
    memory = new NativeMemory((slotCount + 1L) * SLOT_BYTES);
    // An aligned slot lies within one CPU cache line.
    slots = memory.getSegment().asSlice(-memory.getSegment().address() & (SLOT_BYTES - 1));
  }

  final int getSlotCount() {
    return slotCount;
  }

  long getPlain(long offset) {
    return slots.get(ValueLayout.JAVA_LONG, offset);
  }

  long getAcquire(long offset) {
    return (long) LONGS.getAcquire(slots, offset);
  }

  void setPlain(long offset, long value) {
    slots.set(ValueLayout.JAVA_LONG, offset, value);
  }

  void setRelease(long offset, long value) {
    LONGS.setRelease(slots, offset, value);
  }

  @Override
  public final void close() {
    memory.close();
  }
}
