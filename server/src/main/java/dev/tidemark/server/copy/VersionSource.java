package dev.tidemark.server.copy;

import dev.tidemark.storage.segment.StoreSnapshot;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.storage.segment.StoreSnapshot.Cursor;
import dev.tidemark.storage.segment.StoreSnapshot.Range;
import java.util.List;

/** The {@link StoreSnapshot} of one export, as its receiver reads it. Calls block. Thread-safe. */
public interface VersionSource {
  /** The arguments of {@link StoreSnapshot#planRanges}. */
  record PlanRequest(long firstOid, long endOid, long afterTid, int rangeBytes, int maxCount) {
    public List<Range> planRanges(StoreSnapshot snapshot) {
      return snapshot.planRanges(firstOid, endOid, afterTid, rangeBytes, maxCount);
    }
  }

  /** The arguments of {@link StoreSnapshot#readChunk}. */
  record ReadRequest(Cursor cursor, long endOid, long afterTid, int maxBytes) {
    public Chunk readChunk(StoreSnapshot snapshot) {
      return snapshot.readChunk(cursor, endOid, afterTid, maxBytes);
    }
  }

  List<Range> planRanges(PlanRequest request);

  Chunk readVersions(ReadRequest request);
}
