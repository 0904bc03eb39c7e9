package dev.tidemark.client.session;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A direct-mapped cache of TIDs that belong to the current history, which spares their check a
 * round trip. Thread-safe.
 */
public final class KnownTids {
  private static final int SLOT_COUNT = 1 << 14;

  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

  public void addTid(long tid) {
    slots.setOpaque(computeSlotIndex(tid), tid);
  }

  public boolean containsTid(long tid) {
    return slots.getOpaque(computeSlotIndex(tid)) == tid;
  }

  private static int computeSlotIndex(long tid) {
    return (int) HashCommon.mix(tid) & (SLOT_COUNT - 1);
  }
}
