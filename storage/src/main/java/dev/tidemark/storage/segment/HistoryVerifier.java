package dev.tidemark.storage.segment;

import dev.tidemark.protocol.Version;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Finds the unreadable superseded versions above a horizon, for a {@link StoreVerifier}. A damaged
 * header does not name its object, so it reads the history of each object that points into a
 * damaged segment, from the index or from a record, or that has lost a pointer in a repair.
 */
final class HistoryVerifier {
  private final StoreState store;
  private final VersionReader reader;
  private final long horizonTid;
  private final IntSet damagedSegmentIds;
  private final LongSet candidateOids = new LongOpenHashSet();

  /** The caller adds to {@code damagedSegmentIds} as it scans. */
  HistoryVerifier(StoreState store, long horizonTid, IntSet damagedSegmentIds) {
    this.store = store;
    this.horizonTid = horizonTid;
    this.damagedSegmentIds = damagedSegmentIds;
    reader = new VersionReader(store);
  }

  void inspectHeader(RecordHeader header) {
    if (header.previousAddress() == RecordAddress.LOST
        || damagedSegmentIds.contains(RecordAddress.getSegmentId(header.previousAddress()))) {
      addCandidate(header.oid());
    }
  }

  void addCandidate(long oid) {
    if (horizonTid < store.lastTid && Math.abs(store.index.getTid(oid)) > horizonTid) {
      candidateOids.add(oid);
    }
  }

  /** Returns {@link StoreVerifier.Report#historyDamageTid}. */
  long findDamageTid(Runnable cancellationCheck) {
    long damageTid = 0;
    for (long oid : candidateOids.toLongArray()) {
      cancellationCheck.run();
      damageTid = Math.max(damageTid, findDamageTid(oid));
    }
    return damageTid;
  }

  private long findDamageTid(long oid) {
    long address = store.index.getAddress(oid);
    long endTid = Version.OPEN;
    while (address != RecordAddress.NONE && endTid > horizonTid) {
      RecordHeader header = reader.readHeader(address, oid, endTid);
      if (header == null) {
        // A repair of the current record cannot restore the pointer to its predecessor.
        return Math.min(endTid, Math.abs(store.index.getTid(oid)));
      }
      if (endTid != Version.OPEN
          && !header.isDelete()
          && reader.readEnvelope(address, header) == null) {
        return endTid;
      }
      endTid = header.tid();
      address = header.previousAddress();
    }
    return 0;
  }
}
