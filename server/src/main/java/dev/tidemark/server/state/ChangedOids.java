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

  /** The first OID and the count of each range of new nodes, which is expanded only once. */
  private final LongArrayList createdRanges = new LongArrayList(0);

  private int rangeOidCount;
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

  void addNodes(long firstOid, int count, boolean created) {
    if (created && count > 1) {
      createdRanges.add(firstOid + 1);
      createdRanges.add(count - 1);
      rangeOidCount += count - 1;
      addNode(firstOid, true);
      return;
    }
    for (int index = 0; index < count; index++) {
      addNode(firstOid + index, created);
    }
  }

  private void addNode(long oid, boolean created) {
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
    long[] oids = invalidatedOids.toArray(new long[invalidatedOids.size() + rangeOidCount]);
    int size = invalidatedOids.size();
    for (int index = 0; index < createdRanges.size(); index += 2) {
      for (long offset = 0; offset < createdRanges.getLong(index + 1); offset++) {
        oids[size++] = createdRanges.getLong(index) + offset;
      }
    }
    return sortOids(oids);
  }

  CommitRecord extendRecord(CommitRecord record) {
    return uncachedOids.isEmpty()
        ? record
        : record.withUncachedNodes(sortOids(uncachedOids.toLongArray()));
  }

  private static long[] sortOids(long[] oids) {
    Arrays.sort(oids);
    return oids;
  }
}
