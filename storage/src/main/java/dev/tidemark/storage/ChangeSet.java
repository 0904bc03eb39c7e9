package dev.tidemark.storage;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.WholeVersion;
import java.util.List;

/**
 * The result of one commit. The store, its mirror, the change log and the invalidations all derive
 * from it.
 *
 * @param versions in ascending OID order. The list may encode a version at each access
 * @param patches the other new versions of nodes
 * @param deltas the other new versions of objects
 * @param invalidatedOids in ascending order
 */
public record ChangeSet(
    long tid,
    List<WholeVersion> versions,
    List<Patch> patches,
    List<Delta> deltas,
    long[] invalidatedOids,
    CommitRecord record) {
  /** Returns changes that only a store takes, as in a restore. */
  public static ChangeSet fromVersions(long tid, List<WholeVersion> versions, List<Patch> patches) {
    return new ChangeSet(tid, versions, patches, List.of(), new long[0], CommitRecord.EMPTY);
  }

  public int getVersionCount() {
    return versions.size() + patches.size() + deltas.size();
  }

  /** Returns the bytes for the change log and the clients. */
  public byte[] encodeInvalidation() {
    return InvalidationRecords.encodeCommit(tid, invalidatedOids);
  }
}
