package dev.tidemark.client.blocking;

import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.session.Generation;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Repeats the request for a garbage collection until the primary reports its end. */
final class GarbageCollection {
  private static final long MAX_POLL_MILLIS = 250;

  private GarbageCollection() {}

  static GarbageReport collectGarbage(
      ClientCore core, GarbageOptions options, Consumer<GarbageReport> progress) {
    // The request must not follow the client into a restored cluster.
    Generation generation = Futures.await(core.chooseSnapshot()).generation();
    long runId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    for (long delayMillis = 2; ; delayMillis = Math.min(2 * delayMillis, MAX_POLL_MILLIS)) {
      GarbageReport report = Futures.await(core.collectGarbage(generation, runId, options));
      if (report.phase() == GarbageReport.Phase.DONE) {
        return report;
      }
      progress.accept(report);
      try {
        Thread.sleep(Duration.ofMillis(delayMillis));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new TidemarkException("Interrupted during a garbage collection; repeat the call", e);
      }
    }
  }
}
