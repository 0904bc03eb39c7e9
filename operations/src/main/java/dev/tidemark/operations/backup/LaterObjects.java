package dev.tidemark.operations.backup;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.backup.StoredCommit.StoredVersion;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Stores a deletion of each object that was created between the target of a restore and the end of
 * the backup. Clients allocate OIDs in advance, so those OIDs lie among the restored ones, and the
 * range that the new cluster skips cannot cover them.
 */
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
          addWrite(oid, store.getCurrentKind(oid));
        }
      }
    }
  }

  void readCommit(StoredCommit commit) {
    if (commit.tid() > targetTid) {
      for (StoredVersion version : commit.versions()) {
        byte[] envelope = version.envelope();
        addWrite(version.oid(), envelope == null ? ObjectKind.PLAIN : Envelope.getKind(envelope));
      }
    }
  }

  /**
   * Deletes the later objects in the store at the target in {@code directory}, with TIDs above
   * {@code highestKnownTid}. Returns the store's last TID, which is otherwise {@code
   * lastCommitTid}.
   */
  long storeDeletions(Path directory, long lastCommitTid, long highestKnownTid) {
    if (writtenOids.isEmpty()) {
      return lastCommitTid;
    }
    try (SegmentObjectStore store = SegmentObjectStore.open(directory)) {
      // An import that is unfinished at the target creates the same objects when it resumes.
      if (store.getCurrentTid(ImportMarker.OID) > 0) {
        return lastCommitTid;
      }
      long lastTid = lastCommitTid;
      for (LongIterator oids = writtenOids.getLongIterator(); oids.hasNext(); ) {
        List<StoredVersion> deletions = new ArrayList<>();
        while (oids.hasNext() && deletions.size() < MAX_BATCH_OIDS) {
          long oid = oids.next();
          if (store.getCurrentTid(oid) == 0) {
            deletions.add(new StoredVersion(oid, null));
          }
        }
        if (!deletions.isEmpty()) {
          lastTid = Math.max(highestKnownTid, lastTid) + 1;
          store.applyWithoutDeltas(
              new StoredCommit(lastTid, CommitRecord.EMPTY.getBytes(), deletions)
                  .createChangeSet());
        }
      }
      store.sync();
      return lastTid;
    }
  }

  /** The root and the reserved OIDs must stay writable, and servers choose the OIDs of nodes. */
  private void addWrite(long oid, ObjectKind kind) {
    if (oid != TidemarkClient.ROOT_OID
        && oid < Limits.END_CLIENT_OID
        && (kind.isObject() || kind.isRoot())) {
      writtenOids.addLong(oid);
    }
  }

  private static long[] listOids(StoreReader store, long firstOid) {
    return store.listOids(firstOid, Long.MAX_VALUE, MAX_BATCH_OIDS);
  }
}
