package dev.tidemark.storage;

import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Write;
import java.util.List;

/**
 * The commits of an {@link ObjectStore}. One thread calls {@link #apply}; any may call the rest.
 */
public interface StoreWriter {
  /** Returns the TID of the last applied commit, or 0. */
  long getLastTid();

  /**
   * Adds a commit above {@link #getLastTid}. Its versions are loadable when the call returns. Loads
   * return whole versions, however the store keeps patches.
   */
  void apply(ChangeSet changes);

  default void apply(long tid, List<WholeVersion> versions) {
    apply(ChangeSet.fromVersions(tid, versions, List.of()));
  }

  /**
   * Replaces {@link #apply} for a replayed commit at or below {@link #getLastTid}, which a store's
   * mirror may still lack.
   */
  default void replayStoredCommit(ChangeSet changes) {}

  /** Allows background reclamation of versions that end at or below {@code horizonTid}. */
  void setHorizon(long horizonTid);

  /** Makes every commit applied before the call durable, without blocking {@link #apply}. */
  void sync();

  /** Returns how many times {@link #apply} writes each node of a map to the disk. */
  default int getNodeCopyCount() {
    return 1;
  }

  /** Returns whether this store must keep a second copy of each node, and at present does not. */
  default boolean lacksNodeMirror() {
    return false;
  }

  /** Returns the number of index pages, each of which stays in memory while the store is open. */
  default int getIndexPageCount() {
    return 0;
  }

  /** Counts the index pages that the ascending {@code writes} below {@code endOid} would add. */
  default int countMissingIndexPages(List<Write> writes, long endOid) {
    return 0;
  }
}
