package dev.tidemark.objects;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Set;

/**
 * The objects of the handler calls that no renewal of the ownership has followed. Another owner may
 * have delivered newer values of them, which those calls have overwritten. Thread-safe.
 */
final class UnconfirmedOids {
  /** The delivery waits for a renewal at this count, which bounds what the record must store. */
  private static final int MAX_COUNT = 1 << 18;

  private final LongArrayList oids = new LongArrayList();

  /** Adds the objects of a call that has returned or thrown. */
  synchronized <T> void addItems(List<ChangeFeed.Item<T>> items) {
    items.forEach(item -> oids.add(item.reference().oid()));
  }

  synchronized int getCount() {
    return oids.size();
  }

  boolean isFull() {
    return getCount() >= MAX_COUNT;
  }

  /** Removes the first {@code count}, which were added before a renewal began. */
  synchronized void confirmPrefix(int count) {
    oids.removeElements(0, count);
  }

  synchronized Set<Long> copyOids() {
    return Set.copyOf(oids);
  }
}
