package dev.tidemark.benchmark.scenario;

import dev.tidemark.benchmark.load.Fleet;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** An idle client of each server, which counts the times that it stops serving. */
final class LeaseProbe implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 5;

  private final List<TidemarkClient> clients;
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final AtomicLong lapseCount = new AtomicLong();

  /** Owned by the sampler's thread. */
  private final ClientStatistics[] previousSamples;

  @SuppressWarnings("FutureReturnValueIgnored") // Reading statistics does not fail.
  LeaseProbe(LocalCluster cluster) {
    clients =
        cluster.getServerIndexes().stream()
            .map(
                index ->
                    Drivers.createBuilder(
                            cluster.getClientAddress(index), cluster.getCertificates(Role.WRITE))
                        .inMemoryCache()
                        .cacheSizeBytes(Fleet.MIN_CACHE_BYTES)
                        .unavailableTimeout(Testbed.WAIT_TIMEOUT)
                        .connect())
            .toList();
    previousSamples =
        clients.stream().map(TidemarkClient::getStatistics).toArray(ClientStatistics[]::new);
    sampler.scheduleWithFixedDelay(
        this::sampleClients, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  long getLapseCount() {
    return lapseCount.get();
  }

  private void sampleClients() {
    for (int index = 0; index < clients.size(); index++) {
      ClientStatistics previous = previousSamples[index];
      ClientStatistics current = clients.get(index).getStatistics();
      if (previous.serving()
          && (!current.serving() || current.reconnectionCount() > previous.reconnectionCount())) {
        lapseCount.incrementAndGet();
      }
      previousSamples[index] = current;
    }
  }

  @Override
  public void close() {
    sampler.close();
    clients.forEach(TidemarkClient::close);
  }
}
