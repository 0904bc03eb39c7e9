package dev.tidemark.client.session;

import dev.tidemark.base.concurrent.SpinLock;
import dev.tidemark.protocol.Message.ReadReport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Samples the reads of finished transactions for the server's ranking (I8). Any thread adds reads;
 * the session's scheduler sends them.
 */
public final class ReadReporter {
  /** A transaction with more reads is a scan, and is not reported. */
  public static final int MAX_TRANSACTION_READS = 1000;

  /** Fewer OIDs wait for a ping, whose write they share. */
  private static final int MIN_SEPARATE_OIDS = 512;

  private static final long MIN_SEPARATE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final SpinLock lock = new SpinLock();

  // Guarded by lock.
  private final LongArrayList oids = new LongArrayList();
  private long readCount;

  private long lastReportNanos;

  /** Adds {@code transactionOids}, in the format of {@link ReadReport#oids}, if they fit. */
  public void addReads(LongArrayList transactionOids, int transactionReadCount) {
    lock.lock();
    try {
      readCount += transactionReadCount;
      if (oids.size() + transactionOids.size() < ReadReport.MAX_OIDS) {
        oids.addElements(oids.size(), transactionOids.elements(), 0, transactionOids.size());
        oids.add(ReadReport.SEPARATOR);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether a report is worth sending, by itself or {@code withPing}. */
  boolean isReportDue(long nowNanos, boolean withPing) {
    lock.lock();
    try {
      return withPing
          ? !oids.isEmpty()
          : oids.size() >= MIN_SEPARATE_OIDS && nowNanos - lastReportNanos >= MIN_SEPARATE_NANOS;
    } finally {
      lock.unlock();
    }
  }

  ReadReport takeReport(
      long nowNanos, long retentionBytes, int preloadedBytes, boolean preloading) {
    lock.lock();
    try {
      ReadReport report =
          new ReadReport(
              oids.toLongArray(),
              Math.clamp(readCount, 0, Integer.MAX_VALUE),
              retentionBytes,
              preloadedBytes,
              preloading);
      oids.clear();
      readCount = 0;
      lastReportNanos = nowNanos;
      return report;
    } finally {
      lock.unlock();
    }
  }
}
