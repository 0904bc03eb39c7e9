package dev.tidemark.server.session;

import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.wire.Frames;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/**
 * Interns large invalidation records, so that all connections send one array. A batch above {@link
 * Frames#LARGE_FRAME_BYTES} is one record. Only the connections keep it in memory, and their
 * buffers are charged for it. Thread-safe.
 */
public final class LargeRecords {
  private final Map<Long, WeakReference<byte[]>> recordsByTid = new HashMap<>();

  /** Returns {@code batch}, or an equal one whose array is already in use. */
  Invalidations internBatch(Invalidations batch) {
    return batch.records().length <= Frames.LARGE_FRAME_BYTES
        ? batch
        : new Invalidations(
            batch.previousTid(), batch.lastTid(), internRecord(batch.lastTid(), batch.records()));
  }

  private synchronized byte[] internRecord(long tid, byte[] record) {
    WeakReference<byte[]> reference = recordsByTid.get(tid);
    byte[] interned = reference == null ? null : reference.get();
    if (interned != null && interned.length == record.length) {
      return interned;
    }
    recordsByTid.values().removeIf(candidate -> candidate.refersTo(null));
    recordsByTid.put(tid, new WeakReference<>(record));
    return record;
  }
}
