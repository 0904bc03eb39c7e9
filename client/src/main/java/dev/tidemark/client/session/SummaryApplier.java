package dev.tidemark.client.session;

import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.protocol.OidSet;
import org.jspecify.annotations.Nullable;

/**
 * Closes the cache entries that the parts of one change summary name. Confined to the session's
 * scheduler; nothing is installed while a summary arrives.
 *
 * <p>A small summary costs one index probe for each of its OIDs. A large one, of up to hundreds of
 * millions, is intersected part by part with a bitmap of the cached OIDs. That takes one scan of
 * the index, and no part is kept (journal/failure-scenarios.md).
 */
final class SummaryApplier {
  /** A random probe costs more than twice as much as one entry of a scan. */
  private static final int ENTRIES_PER_PROBE = 4;

  private final ObjectCache cache;
  private final long endTid;
  private long remainingProbeCount;
  private @Nullable OidSet cachedOids;

  SummaryApplier(ObjectCache cache, long watermark) {
    this.cache = cache;
    this.endTid = watermark + 1;
    this.remainingProbeCount = cache.getUsage().entryCount() / ENTRIES_PER_PROBE;
  }

  void applyPart(byte[] serializedOids) {
    OidSet changedOids = new OidSet();
    try {
      changedOids.addPart(serializedOids);
    } catch (IllegalArgumentException e) {
      throw new ProtocolViolation("malformed change summary: " + e.getMessage());
    }
    remainingProbeCount -= changedOids.getCount();
    if (remainingProbeCount < 0) {
      changedOids.retainOids(getCachedOids());
    }
    changedOids.forEachOid(oid -> cache.invalidate(oid, endTid));
  }

  private OidSet getCachedOids() {
    if (cachedOids == null) {
      cachedOids = new OidSet();
      cache.forEachOpenOid(cachedOids::addOid);
    }
    return cachedOids;
  }
}
