package dev.tidemark.server.state;

import dev.tidemark.protocol.CommitRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Divides the objects that one commit changes between its invalidation and its record (M8).
 *
 * <p>No client caches a node of an uncached map, so the invalidation names the map's root, and the
 * record lists the nodes for backups. A new node is the exception, because a client may have cached
 * the absence of its OID.
 */
final class ChangedOids {
  private static final long NO_MAP = -1;

  private final LongArrayList invalidatedOids = new LongArrayList();
  private final LongArrayList uncachedOids = new LongArrayList();
  private long uncachedRootOid = NO_MAP;
  private boolean rootAdded;

  void addInvalidated(long oid) {
    invalidatedOids.add(oid);
  }

  /** Starts the changed nodes of one map. */
  void startMap(long rootOid, boolean uncached) {
    uncachedRootOid = uncached ? rootOid : NO_MAP;
    rootAdded = false;
  }

  void addNode(long oid, boolean created) {
    if (uncachedRootOid == NO_MAP || created) {
      invalidatedOids.add(oid);
    } else if (oid != uncachedRootOid) {
      uncachedOids.add(oid);
    }
    if (uncachedRootOid != NO_MAP && !rootAdded) {
      rootAdded = true;
      invalidatedOids.add(uncachedRootOid);
    }
  }

  long[] listInvalidated() {
    return sortOids(invalidatedOids);
  }

  CommitRecord extendRecord(CommitRecord record) {
    return uncachedOids.isEmpty() ? record : record.withUncachedNodes(sortOids(uncachedOids));
  }

  private static long[] sortOids(LongArrayList oids) {
    long[] sorted = oids.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
