package dev.tidemark.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The state of an object over {@code [startTid, endTid)}.
 *
 * @param startTid the commit that wrote or deleted the object, or 0 before its creation
 * @param endTid the next commit that changed the object, or {@link #OPEN} if none is known
 * @param envelope the stored bytes, or null if the object does not exist in this range
 */
public record Version(long oid, long startTid, long endTid, byte @Nullable [] envelope) {
  public static final long OPEN = Long.MAX_VALUE;

  /** Returns false for a node of an uncached map, whose range no invalidation would close (M8). */
  public boolean isCacheable() {
    return envelope == null || !Envelope.getKind(envelope).isUncached();
  }
}
