package dev.tidemark.storage;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message.Invalidations;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** The exact records of a change log. */
interface ChangeRecords {
  /** Receives records in TID order. */
  interface Visitor {
    /**
     * Receives one record, which is {@code bytes[offset, offset + length)}.
     *
     * @return whether to continue
     */
    boolean visitRecord(
        long tid, @Nullable CommitId commitId, byte[] bytes, int offset, int length);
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
        (tid, _, bytes, offset, length) -> {
          if (tid > maxTid) {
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

  /** Implements {@link ChangeLog#findCommit}. */
  default long findCommit(CommitId commitId) {
    long[] commitTid = {0};
    Visitor matcher =
        (tid, storedId, _, _, _) -> {
          commitTid[0] = commitId.equals(storedId) ? tid : 0;
          return commitTid[0] == 0;
        };
    return visitRecords(commitId.baseTid(), commitId.baseTid(), matcher) ? commitTid[0] : -1;
  }
}
