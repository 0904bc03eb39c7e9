package dev.tidemark.client;

import dev.tidemark.protocol.ObjectKind;
import org.jspecify.annotations.Nullable;

/**
 * The state of an object over {@code [startTid, endTid)}.
 *
 * @param startTid the commit that wrote or deleted the object, 0 before its creation, or {@link
 *     #UNCOMMITTED}
 * @param endTid above the snapshot, and at most the next commit that changed the object; {@link
 *     #OPEN} if the client knows of none
 * @param data the object's bytes, or null if it does not exist
 * @param referencesComplete whether {@code referencedOids} lists every reference; otherwise it is
 *     empty, and the writer did not state them
 * @param kind {@link ObjectKind#PLAIN}, unless it is a node of a map that the servers own, or a
 *     part of an indexed collection
 */
public record ObjectVersion(
    long oid,
    long startTid,
    long endTid,
    byte @Nullable [] data,
    long[] referencedOids,
    boolean referencesComplete,
    ObjectKind kind) {
  public static final long OPEN = Long.MAX_VALUE;

  /** The {@code startTid} of a transaction's own buffered write. */
  public static final long UNCOMMITTED = -1;

  /** Creates a version of a plain object. */
  public ObjectVersion(
      long oid,
      long startTid,
      long endTid,
      byte @Nullable [] data,
      long[] referencedOids,
      boolean referencesComplete) {
    this(oid, startTid, endTid, data, referencedOids, referencesComplete, ObjectKind.PLAIN);
  }

  public boolean exists() {
    return data != null;
  }
}
