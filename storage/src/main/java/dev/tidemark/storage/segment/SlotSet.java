package dev.tidemark.storage.segment;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of an {@link IndexPage}'s slots whose heap is proportional to its size: a sorted array
 * while it is small, then a bitmap of 16 KiB. Not thread-safe.
 */
final class SlotSet {
  /** Above this size, the bitmap takes at most 32 bytes for each slot in the set. */
  private static final int MAX_ARRAY_SIZE = 512;

  private int[] sortedSlots = IntArrays.EMPTY_ARRAY;
  private @Nullable BitSet bitmap;
  private int slotCount;

  /** Returns whether {@code slot} was absent. */
  boolean addSlot(int slot) {
    if (bitmap == null && slotCount == MAX_ARRAY_SIZE) {
      BitSet converted = new BitSet(IndexPage.SLOT_COUNT);
      visitSlots(converted::set);
      bitmap = converted;
      sortedSlots = IntArrays.EMPTY_ARRAY;
    }
    if (bitmap != null) {
      if (bitmap.get(slot)) {
        return false;
      }
      bitmap.set(slot);
    } else {
      int index = ~Arrays.binarySearch(sortedSlots, 0, slotCount, slot);
      if (index < 0) {
        return false;
      }
      sortedSlots = IntArrays.grow(sortedSlots, slotCount + 1);
      System.arraycopy(sortedSlots, index, sortedSlots, index + 1, slotCount - index);
      sortedSlots[index] = slot;
    }
    slotCount++;
    return true;
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Passes the slots to {@code visitor} in ascending order. */
  void visitSlots(IntConsumer visitor) {
    if (bitmap != null) {
      bitmap.stream().forEachOrdered(visitor);
    } else {
      for (int index = 0; index < slotCount; index++) {
        visitor.accept(sortedSlots[index]);
      }
    }
  }
}
