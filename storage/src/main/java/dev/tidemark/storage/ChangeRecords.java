package dev.tidemark.storage;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The exact records of a change log. */
interface ChangeRecords {
  /** Receives records in TID order. */
  interface Visitor {
    /**
     * Receives one record, whose invalidation is {@code bytes[offset, offset + length)}. The {@code
     * recordLength} bytes after it are its {@link CommitRecord}.
     *
     * @return whether to continue
     */
    boolean visitRecord(
        long tid,
        @Nullable CommitId commitId,
        byte[] bytes,
        int offset,
        int length,
        int recordLength);
  }

  /**
   * Visits the records above {@code afterTid}. It may skip the commits whose {@code baseTid}
   * exceeds {@code maxBaseTid}.
   *
   * @return false if some of those records are discarded
   */
  boolean visitRecords(long afterTid, long maxBaseTid, Visitor visitor);

  /** Implements {@link ChangeLog#read}. */
  default @Nullable Invalidations readBatch(long afterTid, long maxTid, int maxBytes) {
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    long[] lastTid = {afterTid};
    Visitor collector =
        (tid, _, bytes, offset, length, _) -> {
          // A large record is a batch of its own, which connections read in parts.
          if (tid > maxTid
              || (records.size() > 0
                  && records.size() + length > InvalidationRecords.MAX_BATCH_BYTES)) {
            return false;
          }
          records.write(bytes, offset, length);
          lastTid[0] = tid;
          return tid < maxTid && records.size() < maxBytes;
        };
    return visitRecords(afterTid, Long.MAX_VALUE, collector)
        ? new Invalidations(afterTid, lastTid[0], records.toByteArray())
        : null;
  }

  /** Implements {@link ChangeLog#visitCommits}. */
  default boolean visitCommits(long afterTid, long maxTid, Predicate<ChangeLog.Commit> visitor) {
    Visitor decoder =
        (tid, commitId, bytes, offset, length, recordLength) -> {
          if (tid > maxTid || commitId == null) {
            return tid < maxTid;
          }
          int endOffset = offset + length;
          byte[] invalidation = Arrays.copyOfRange(bytes, offset, endOffset);
          CommitRecord record =
              CommitRecord.wrapBytes(
                  Arrays.copyOfRange(bytes, endOffset, endOffset + recordLength));
          return visitor.test(new ChangeLog.Commit(tid, commitId, invalidation, record))
              && tid < maxTid;
        };
    return visitRecords(afterTid, Long.MAX_VALUE, decoder);
  }

  /** Implements {@link ChangeLog#findCommit}. */
  default long findCommit(CommitId commitId) {
    long[] commitTid = {0};
    Visitor matcher =
        (tid, storedId, _, _, _, _) -> {
          commitTid[0] = commitId.equals(storedId) ? tid : 0;
          return commitTid[0] == 0;
        };
    return visitRecords(commitId.baseTid(), commitId.baseTid(), matcher) ? commitTid[0] : -1;
  }
}
