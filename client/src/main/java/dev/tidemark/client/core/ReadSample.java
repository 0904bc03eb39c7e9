package dev.tidemark.client.core;

import dev.tidemark.client.session.ReadReporter;
import dev.tidemark.protocol.Message.ReadReport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;

/** The reads of one transaction, in order, for the {@link ReadReporter}. */
final class ReadSample {
  private final LongArrayList reads = new LongArrayList();
  private long lastOid = ReadReport.SEPARATOR;
  private int readCount;

  /**
   * Adds a read. A lookup and the load after its miss count once.
   *
   * @param inBatch whether it is one of several in a call, none of which follows from another
   */
  void addRead(long oid, boolean missed, boolean inBatch) {
    if (oid != lastOid && readCount <= ReadReporter.MAX_TRANSACTION_READS) {
      lastOid = oid;
      readCount++;
      reads.add(missed && !inBatch ? oid | ReadReport.MISS_FLAG : oid);
      if (inBatch) {
        reads.add(ReadReport.SEPARATOR);
      }
    }
  }

  /** Omits the reads of written objects, which would make the most written ones look popular. */
  void omitObjects(LongPredicate written) {
    for (int index = 0; index < reads.size(); index++) {
      long read = reads.getLong(index);
      if (read != ReadReport.SEPARATOR && written.test(ReadReport.getOid(read))) {
        reads.set(index, ReadReport.SEPARATOR);
      }
    }
  }

  void reportReads(ReadReporter reporter) {
    if (readCount > 0 && readCount <= ReadReporter.MAX_TRANSACTION_READS) {
      reporter.addReads(reads, readCount);
    }
  }
}
