package dev.tidemark.benchmark.scenario;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import java.time.Duration;
import java.util.concurrent.Future;

/** Measures how long single commits of a client take to be saved or refused, without retries. */
final class CommitProbe {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private final Future<Long> longestNanos;
  private volatile boolean stopped;

  CommitProbe(TidemarkClient client) {
    long oid = client.run((Transaction tx) -> tx.create(new byte[1]));
    longestNanos = Testbed.startTask(() -> runCommits(client, oid));
  }

  /** Stops, and returns the longest commit in milliseconds. */
  double stopCommits() {
    stopped = true;
    return Testbed.awaitTask(longestNanos) / 1e6;
  }

  private long runCommits(TidemarkClient client, long oid) throws InterruptedException {
    long longest = 0;
    while (!stopped) {
      long startNanos = System.nanoTime();
      try (Transaction tx = client.begin()) {
        tx.store(oid, new byte[1]).commit();
      } catch (TidemarkException _) {
        // Only the duration of a refusal is measured.
      }
      longest = Math.max(longest, System.nanoTime() - startNanos);
      Thread.sleep(INTERVAL);
    }
    return longest;
  }
}
