package dev.tidemark.server.commit.admission;

/**
 * Names one queue of a {@link FairQueue}. A client has one for each kind of request, so that its
 * batch jobs, large commits and lock holders do not wait for each other or delay its edits.
 *
 * @param batch whether the request has the priority {@code BATCH}
 * @param large whether the request may have to wait for heap or is logged in parts
 * @param holdsLocks whether other requests may be waiting for it
 */
public record FlowKey(long clientId, boolean batch, boolean large, boolean holdsLocks) {
  /** Returns the key of the same request once others may be waiting for its locks. */
  public FlowKey toLockHolder() {
    return new FlowKey(clientId, false, large, true);
  }

  /** Batch jobs prefer waiting to failing, and a lock holder's work is mostly done. */
  public boolean isSheddable() {
    return !batch && !holdsLocks;
  }
}
