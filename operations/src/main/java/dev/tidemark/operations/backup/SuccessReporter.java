package dev.tidemark.operations.backup;

import dev.tidemark.operations.Cluster;
import dev.tidemark.server.backup.BackupProtocol;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells every server how current the backup is, for their metric. A silent server delays nothing.
 */
final class SuccessReporter implements AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** A following backup reports no more often, because each report opens a connection. */
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(5);

  private final Cluster cluster;
  private final Map<String, Thread> threadsByAddress = new HashMap<>();
  private long lastReportNanos = System.nanoTime() - MIN_INTERVAL.toNanos();

  SuccessReporter(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Reports a restorable backup with every commit saved before {@code coveredNanos}. */
  void reportSuccess(long coveredNanos) {
    if (System.nanoTime() - lastReportNanos < MIN_INTERVAL.toNanos()) {
      return;
    }
    lastReportNanos = System.nanoTime();
    for (String address : cluster.listAddresses()) {
      threadsByAddress.compute(
          address,
          (_, previous) ->
              previous != null && previous.isAlive()
                  ? previous
                  : Thread.startVirtualThread(() -> sendReport(address, coveredNanos)));
    }
  }

  private void sendReport(String address, long coveredNanos) {
    try (ControlClient server = cluster.connect(address)) {
      BackupProtocol.reportSuccess(server, Duration.ofNanos(System.nanoTime() - coveredNanos));
    } catch (ControlException _) {
      // That server's metric stays older, which errs toward an alert.
    }
  }

  @Override
  public void close() {
    long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    try {
      for (Thread thread : threadsByAddress.values()) {
        if (!thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
          thread.interrupt();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
