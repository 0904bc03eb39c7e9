package dev.tidemark.server.session;

import dev.tidemark.transport.Connection;
import java.util.concurrent.TimeUnit;

/** Counts one client's requests for its {@link ClientRates}. The connection's scheduler owns it. */
final class ClientActivity {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Totals(
      long nanos, long reads, long commits, long conflicts, long receivedBytes, long sentBytes) {}

  private final Connection connection;
  long readCount;
  long commitCount;
  long conflictCount;
  private Totals older;
  private Totals newer;

  ClientActivity(Connection connection) {
    this.connection = connection;
    newer = new Totals(connection.getScheduler().getNanos(), 0, 0, 0, 0, 0);
    older = newer;
  }

  void sampleIfDue(long nowNanos) {
    if (nowNanos - newer.nanos >= SAMPLE_INTERVAL_NANOS) {
      older = newer;
      newer = getTotals(nowNanos);
    }
  }

  ClientRates computeRates(long nowNanos) {
    Totals current = getTotals(nowNanos);
    double seconds = (double) Math.max(SECOND_NANOS, nowNanos - older.nanos) / SECOND_NANOS;
    return new ClientRates(
        (current.reads - older.reads) / seconds,
        (current.commits - older.commits) / seconds,
        (current.conflicts - older.conflicts) / seconds,
        (current.receivedBytes - older.receivedBytes) / seconds,
        (current.sentBytes - older.sentBytes) / seconds);
  }

  private Totals getTotals(long nowNanos) {
    return new Totals(
        nowNanos,
        readCount,
        commitCount,
        conflictCount,
        connection.getReceivedBytes(),
        connection.getSentBytes());
  }
}
