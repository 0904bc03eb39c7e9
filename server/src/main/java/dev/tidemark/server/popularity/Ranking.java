package dev.tidemark.server.popularity;

import dev.tidemark.protocol.Limits;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * One group's popular objects, in tiers of similar reads per byte. Immutable.
 *
 * <p>A tier is sorted by the time at which each object was last due to be announced, and then by
 * OID. One {@link Cursor} a tier therefore tells what a client lacks, in every later ranking too.
 */
final class Ranking {
  /** A higher tier has more reads per byte. A set of tiers is a mask in a {@code long}. */
  static final int TIER_COUNT = Long.SIZE;

  static final int NO_TIER = -1;

  private static final int OID_BITS = Long.SIZE - Long.numberOfLeadingZeros(Limits.MAX_OID);
  private static final long OID_MASK = (1L << OID_BITS) - 1;

  /** A client's position in one tier: the last object that was announced to it. */
  static final class Cursor {
    private long millis = Long.MIN_VALUE;
    private long oid;
  }

  /** Collects the objects of a ranking. */
  static final class Builder {
    private final long baseMillis;
    private final LongArrayList[] keys = new LongArrayList[TIER_COUNT];

    /** Every object's time must be within an hour after {@code baseMillis}. */
    Builder(long baseMillis) {
      this.baseMillis = baseMillis;
      Arrays.setAll(keys, _ -> new LongArrayList());
    }

    void addObject(long oid, int tier, long announcedMillis) {
      keys[tier].add(createKey(announcedMillis - baseMillis, oid));
    }

    Ranking build() {
      return new Ranking(this);
    }
  }

  private final long baseMillis;
  private final long[][] keys = new long[TIER_COUNT][];
  private final Long2IntMap tiersByOid;

  private Ranking(Builder builder) {
    baseMillis = builder.baseMillis;
    tiersByOid =
        new Long2IntOpenHashMap(Arrays.stream(builder.keys).mapToInt(LongArrayList::size).sum());
    for (int tier = 0; tier < TIER_COUNT; tier++) {
      keys[tier] = builder.keys[tier].toLongArray();
      Arrays.sort(keys[tier]);
      for (long key : keys[tier]) {
        tiersByOid.put(key & OID_MASK, tier);
      }
    }
  }

  /** Returns the tier of {@code oid} as a mask of one bit, or 0. */
  long findTierBit(long oid) {
    int tier = tiersByOid.getOrDefault(oid, NO_TIER);
    return tier == NO_TIER ? 0 : 1L << tier;
  }

  /** Moves the OIDs after {@code cursor} to {@code oids}, until that has {@code maxCount}. */
  void takeOids(int tier, Cursor cursor, LongArrayList oids, int maxCount) {
    long[] tierKeys = keys[tier];
    int index = 0;
    if (cursor.millis >= baseMillis) {
      int found = Arrays.binarySearch(tierKeys, createKey(cursor.millis - baseMillis, cursor.oid));
      index = found >= 0 ? found + 1 : -found - 1;
    }
    for (; index < tierKeys.length && oids.size() < maxCount; index++) {
      cursor.millis = baseMillis + (tierKeys[index] >>> OID_BITS);
      cursor.oid = tierKeys[index] & OID_MASK;
      oids.add(cursor.oid);
    }
  }

  int getObjectCount() {
    return tiersByOid.size();
  }

  private static long createKey(long relativeMillis, long oid) {
    return relativeMillis << OID_BITS | oid;
  }
}
