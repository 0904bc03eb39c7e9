package dev.tidemark.agent;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Runs the garbage collections that workers ask for, which outlast a request. Thread-safe. */
final class PackRuns {
  private final TidemarkClient client;
  private final Map<Long, CompletableFuture<GarbageReport>> runsByTid = new ConcurrentHashMap<>();

  PackRuns(TidemarkClient client) {
    this.client = client;
  }

  /**
   * Starts or continues the collection of what was unreachable at {@code snapshotTid}, and returns
   * whether it has ended within {@code timeout}. The worker has checked the database's state and
   * verified the reference lists.
   */
  boolean awaitRun(long snapshotTid, Duration timeout) throws InterruptedException {
    CompletableFuture<GarbageReport> run = runsByTid.computeIfAbsent(snapshotTid, this::startRun);
    try {
      return BackgroundResults.awaitResult(run, timeout).isPresent();
    } finally {
      if (run.isDone()) {
        runsByTid.remove(snapshotTid, run);
      }
    }
  }

  private CompletableFuture<GarbageReport> startRun(long snapshotTid) {
    GarbageOptions options = GarbageOptions.createForPack(snapshotTid);
    return CompletableFuture.supplyAsync(
        () -> client.collectGarbage(options, _ -> {}), Thread::startVirtualThread);
  }
}
