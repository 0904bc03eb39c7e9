package dev.tidemark.client.core;

import dev.tidemark.client.cache.ObjectCache;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Closes the cache entries that the parts of one change summary name. Confined to the session's
 * scheduler; nothing is installed while a summary arrives.
 *
 * <p>A small summary costs one index probe for each of its OIDs. A large one, of up to hundreds of
 * millions, is intersected part by part with a bitmap of the cached OIDs. That takes one scan of
 * the index, and no part is kept (journal/failure-scenarios.md).
 */
final class SummaryApplier {
  private final ObjectCache cache;
  private final long endTid;
  private long remainingProbeCount;
  private @Nullable Roaring64NavigableMap cachedOids;

  SummaryApplier(ObjectCache cache, long watermark) {
    this.cache = cache;
    this.endTid = watermark + 1;
    this.remainingProbeCount = cache.getUsage().entryCount();
  }

  void applyPart(byte[] serializedOids) {
    Roaring64NavigableMap changedOids = new Roaring64NavigableMap();
    try {
      changedOids.deserializePortable(
          new DataInputStream(new ByteArrayInputStream(serializedOids)));
    } catch (IOException e) {
      throw new ProtocolViolation("malformed change summary: " + e);
    }
    remainingProbeCount -= changedOids.getLongCardinality();
    if (remainingProbeCount < 0) {
      changedOids.and(getCachedOids());
    }
    changedOids.forEach(oid -> cache.invalidate(oid, endTid));
  }

  private Roaring64NavigableMap getCachedOids() {
    if (cachedOids == null) {
      long[] oids = cache.listOpenOids();
      Arrays.sort(oids);
      cachedOids = Roaring64NavigableMap.bitmapOf(oids);
    }
    return cachedOids;
  }
}
