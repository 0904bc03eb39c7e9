package dev.tidemark.storage;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import org.jspecify.annotations.Nullable;

/** The end of a {@link ChangeLog} to which apply writes. */
public interface ChangeAppender {
  /** Returns the last appended TID, or the TID at which the empty log was created. */
  long getLastTid();

  /**
   * Appends one of the {@link InvalidationRecords}.
   *
   * @param commitId null for the start of an epoch, whose {@code record} is empty
   */
  void append(long tid, @Nullable CommitId commitId, byte[] invalidation, CommitRecord record);
}
