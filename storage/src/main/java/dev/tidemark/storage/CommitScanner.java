package dev.tidemark.storage;

import dev.tidemark.protocol.Mutation.WholeVersion;
import java.util.List;

/**
 * Reads consecutive commits at a cost that does not grow with their age, unlike {@link
 * ObjectStore#load}, which passes an object's later versions. One thread uses it at a time.
 */
public interface CommitScanner {
  /**
   * Returns those writes of the commit {@code tid} that are cheap to find, usually all. The caller
   * loads the others. A write may hold a {@linkplain Patch#wrapInEnvelope patch}.
   *
   * @param writtenOid an object that the commit wrote, and that no earlier call returned
   */
  List<WholeVersion> scanCommit(long tid, long writtenOid);
}
