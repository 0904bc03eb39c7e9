package dev.tidemark.client.session;

import dev.tidemark.protocol.Version;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The versions that one connection is about to deliver, by load reply or commit acknowledgment
 * (I3). Confined to the session's scheduler.
 *
 * <p>A reply computed before a commit can arrive after that commit's invalidation, which then found
 * nothing in the cache to close. So a fill is registered before its request leaves, collects the
 * invalidations of its OID, and closes the version's range at install.
 */
public final class PendingFills {
  private static final int FILTER_WORD_COUNT = 16;

  /** One expected version. Fills of the same OID form a list, and never share their records. */
  public static class Fill {
    public final long oid;
    public @Nullable Fill next;
    private @Nullable LongArrayList invalidationTids;

    public Fill(long oid) {
      this.oid = oid;
    }

    /** Returns the lowest invalidation above {@code startTid}, or {@link Version#OPEN}. */
    public final long findEndTid(long startTid) {
      if (invalidationTids != null) {
        for (int index = 0; index < invalidationTids.size(); index++) {
          if (invalidationTids.getLong(index) > startTid) {
            return invalidationTids.getLong(index);
          }
        }
      }
      return Version.OPEN;
    }
  }

  private final Long2ObjectOpenHashMap<Fill> newestFills = new Long2ObjectOpenHashMap<>();

  /** Has the bit of each key of {@link #newestFills}. Bits are cleared only when that is empty. */
  private final long[] filter = new long[FILTER_WORD_COUNT];

  public void register(Fill fill) {
    filter[getFilterIndex(fill.oid)] |= 1L << fill.oid;
    fill.next = newestFills.put(fill.oid, fill);
  }

  public void unregister(Fill fill) {
    Fill newest = newestFills.get(fill.oid);
    if (!fill.equals(newest)) {
      for (Fill other = newest; other != null; other = other.next) {
        if (fill.equals(other.next)) {
          other.next = fill.next;
        }
      }
    } else if (fill.next == null) {
      newestFills.remove(fill.oid);
      if (newestFills.isEmpty()) {
        Arrays.fill(filter, 0);
      }
    } else {
      newestFills.put(fill.oid, fill.next);
    }
  }

  public @Nullable Fill getNewest(long oid) {
    return newestFills.get(oid);
  }

  /**
   * Returns a mask in which bit {@code i} is clear only if {@code oids[i]} has no fill. {@code
   * count} is at most 64.
   */
  long findPossiblyPending(long[] oids, int count) {
    if (newestFills.isEmpty()) {
      return 0;
    }
    long mask = 0;
    for (int index = 0; index < count; index++) {
      mask |= (filter[getFilterIndex(oids[index])] >>> oids[index] & 1) << index;
    }
    return mask;
  }

  private static int getFilterIndex(long oid) {
    return (int) (oid >>> 6) & (FILTER_WORD_COUNT - 1);
  }

  /** Notes an invalidation. Calls come in TID order. */
  void noteInvalidation(long oid, long tid) {
    for (Fill fill = newestFills.get(oid); fill != null; fill = fill.next) {
      if (fill.invalidationTids == null) {
        fill.invalidationTids = new LongArrayList(2);
      }
      fill.invalidationTids.add(tid);
    }
  }
}
