package dev.tidemark.client.metrics;

import dev.tidemark.base.LatencyBuckets;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.WaitListener;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/**
 * Publishes a client's statistics as {@code tidemark.client.*} meters. The application adds {@code
 * micrometer-core} to its class path and calls {@code new ClientMetrics(client).bindTo(registry)}.
 */
public final class ClientMetrics implements MeterBinder {
  private static final String PREFIX = "tidemark.client.";

  private final TidemarkClient client;
  private final Tags tags;

  /** Creates a binder. {@code tags} are key-value pairs that tell several clients apart. */
  public ClientMetrics(TidemarkClient client, String... tags) {
    this.client = client;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    bindCounter(registry, "cache.hits", ClientStatistics::hitCount);
    bindCounter(registry, "cache.misses", ClientStatistics::missCount);
    bindCounter(registry, "cache.resets", ClientStatistics::cacheResetCount);
    bindCounter(registry, "cache.faults", ClientStatistics::cacheFaultCount);
    bindCounter(registry, "commits", ClientStatistics::commitCount);
    bindCounter(registry, "conflicts", ClientStatistics::conflictCount);
    bindCounter(registry, "retries", ClientStatistics::retryCount);
    bindCounter(registry, "reconnections", ClientStatistics::reconnectionCount);
    bindCounter(registry, "crossed.replies", ClientStatistics::crossedReplyCount);
    bindCounter(registry, "invalidated.oids", ClientStatistics::invalidatedOidCount);
    bindCounter(registry, "pushed.versions", ClientStatistics::pushedCount);
    bindCounter(registry, "preloaded.versions", ClientStatistics::preloadedCount);
    bindCounter(registry, "read.requests", ClientStatistics::readRequestCount);
    bindTimers(registry);
    Gauge.builder(PREFIX + "serving", client, sample(statistics -> statistics.serving() ? 1 : 0))
        .tags(tags)
        .register(registry);
    Gauge.builder(PREFIX + "cache.entries", client, sample(ClientStatistics::cacheEntryCount))
        .tags(tags)
        .register(registry);
    TimeGauge.builder(
            PREFIX + "last.verification",
            client,
            TimeUnit.NANOSECONDS,
            sample(statistics -> statistics.lastVerificationDuration().toNanos()))
        .tags(tags)
        .register(registry);
  }

  private void bindTimers(MeterRegistry registry) {
    Map<WaitListener.Cause, Timer> timers = new EnumMap<>(WaitListener.Cause.class);
    for (WaitListener.Cause cause : WaitListener.Cause.values()) {
      timers.put(
          cause,
          Timer.builder(PREFIX + cause.name().toLowerCase(Locale.ROOT) + ".duration")
              .serviceLevelObjectives(LatencyBuckets.listBounds())
              .tags(tags)
              .register(registry));
    }
    client.addWaitListener(
        (cause, nanos) ->
            Objects.requireNonNull(timers.get(cause)).record(nanos, TimeUnit.NANOSECONDS));
  }

  private void bindCounter(
      MeterRegistry registry, String name, ToDoubleFunction<ClientStatistics> value) {
    FunctionCounter.builder(PREFIX + name, client, sample(value)).tags(tags).register(registry);
  }

  private static ToDoubleFunction<TidemarkClient> sample(ToDoubleFunction<ClientStatistics> value) {
    return client -> value.applyAsDouble(client.getStatistics());
  }
}
