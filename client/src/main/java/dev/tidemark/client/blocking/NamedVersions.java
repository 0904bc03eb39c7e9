package dev.tidemark.client.blocking;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.core.ClientCore;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The versions that one transaction's conditions name by their TID. It tells a conflict that a
 * later snapshot may avoid from one that none can. The transaction's caller owns it.
 */
final class NamedVersions {
  private final LongArrayList oidsAndTids = new LongArrayList();

  void addVersion(long oid, long readTid) {
    oidsAndTids.add(oid);
    oidsAndTids.add(readTid);
  }

  /** Returns a {@link StaleVersionException} if a named version is stale, or else the argument. */
  ConflictException classifyConflict(ConflictException conflict, ClientCore core) {
    if (oidsAndTids.isEmpty()) {
      return conflict;
    }
    Long2LongMap currentTids =
        new Long2LongOpenHashMap(conflict.getOids(), conflict.getCurrentTids());
    for (int index = 0; index < oidsAndTids.size(); index += 2) {
      long oid = oidsAndTids.getLong(index);
      long readTid = oidsAndTids.getLong(index + 1);
      if (currentTids.containsKey(oid)
          && (currentTids.get(oid) <= conflict.getSnapshotTid() || isUnissued(readTid, core))) {
        return new StaleVersionException(conflict, oid, readTid);
      }
    }
    return conflict;
  }

  /** If another process has seen {@code tid}, this also makes the next snapshot include it. */
  private static boolean isUnissued(long tid, ClientCore core) {
    return tid > core.getWatermark() && tid > Futures.await(core.chooseLatestSnapshot()).tid();
  }
}
