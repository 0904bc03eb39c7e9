package dev.tidemark.operations.backup;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.state.AbandonedOids;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.nio.file.Path;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/** Finds the objects that were created between the target of a restore and the backup's end. */
final class LaterObjects {
  private static final int MAX_BATCH_OIDS = 1 << 16;

  private final long targetTid;

  /** The objects that were written after the target, whenever they were created. */
  private final Roaring64Bitmap writtenOids = new Roaring64Bitmap();

  LaterObjects(long targetTid) {
    this.targetTid = targetTid;
  }

  /** Collects the later writes of a base before it is rewound. Increments may lack them. */
  void readBase(StoreReader store) {
    for (long[] oids = listOids(store, 0);
        oids.length > 0;
        oids = listOids(store, oids[oids.length - 1] + 1)) {
      for (long oid : oids) {
        if (Math.abs(store.getCurrentTid(oid)) > targetTid) {
          addWrite(oid);
        }
      }
    }
  }

  void readCommit(StoredCommit commit) {
    if (commit.tid() > targetTid) {
      commit.versions().forEach(version -> addWrite(version.oid()));
    }
  }

  /** Returns the written OIDs that the store at the target, in {@code directory}, lacks. */
  AbandonedOids findAbandonedOids(Path directory) {
    if (writtenOids.isEmpty()) {
      return AbandonedOids.NONE;
    }
    try (SegmentObjectStore store = SegmentObjectStore.open(directory)) {
      return AbandonedOids.createFromOids(
          writtenOids.stream().filter(oid -> store.getCurrentTid(oid) == 0).iterator());
    }
  }

  /** The root and the reserved OIDs must stay writable. */
  private void addWrite(long oid) {
    if (oid != TidemarkClient.ROOT_OID && oid < Limits.END_CLIENT_OID) {
      writtenOids.addLong(oid);
    }
  }

  private static long[] listOids(StoreReader store, long firstOid) {
    return store.listOids(firstOid, Long.MAX_VALUE, MAX_BATCH_OIDS);
  }
}
