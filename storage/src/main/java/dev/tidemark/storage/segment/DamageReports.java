package dev.tidemark.storage.segment;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** The objects whose current versions the store has found damaged, outside a load. Thread-safe. */
final class DamageReports {
  /** Further objects are left to a pass of the scrubber. */
  private static final int MAX_OID_COUNT = 1 << 16;

  private LongSet oids = new LongOpenHashSet();

  synchronized void addOid(long oid) {
    if (oids.size() < MAX_OID_COUNT) {
      oids.add(oid);
    }
  }

  synchronized long[] takeOids() {
    long[] taken = oids.toLongArray();
    if (taken.length > 0) {
      oids = new LongOpenHashSet();
    }
    return taken;
  }
}
