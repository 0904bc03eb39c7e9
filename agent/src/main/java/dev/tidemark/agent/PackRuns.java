package dev.tidemark.agent;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Runs the garbage collections that workers ask for, which outlast a request. Thread-safe. */
final class PackRuns {
  private final TidemarkClient client;
  private final ClusterTimeline timeline;
  private final Map<GarbageOptions, CompletableFuture<GarbageReport>> runsByOptions =
      new ConcurrentHashMap<>();

  PackRuns(TidemarkClient client, ClusterTimeline timeline) {
    this.client = client;
    this.timeline = timeline;
  }

  OptionalLong findTidBefore(Duration age) {
    return timeline.findTidBefore(age);
  }

  /** Starts or continues a collection, and returns whether it has ended within {@code timeout}. */
  boolean awaitRun(GarbageOptions options, Duration timeout) throws InterruptedException {
    CompletableFuture<GarbageReport> run = runsByOptions.computeIfAbsent(options, this::startRun);
    try {
      return BackgroundResults.awaitResult(run, timeout).isPresent();
    } finally {
      if (run.isDone()) {
        runsByOptions.remove(options, run);
      }
    }
  }

  private CompletableFuture<GarbageReport> startRun(GarbageOptions options) {
    return CompletableFuture.supplyAsync(
        () -> client.collectGarbage(options, _ -> {}), Thread::startVirtualThread);
  }
}
