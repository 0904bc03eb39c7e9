package dev.tidemark.server.node;

import dev.tidemark.base.LatencyBuckets;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.state.ServerCounters;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** A server's latency histograms. Thread-safe. */
final class LatencyMetrics {
  private final LongConsumer loads;
  private final LongConsumer commits;
  private final LongConsumer logSyncs;
  private final LongConsumer applications;
  private final LongConsumer replications;

  LatencyMetrics(MeterRegistry registry) {
    loads =
        registerTimer(
            registry, "load", "From the arrival of a load or query until its last reply is queued");
    commits =
        registerTimer(
            registry,
            "commit",
            "From the arrival of a client's commit until the primary reports it saved");
    logSyncs = registerTimer(registry, "log.sync", "One synchronous write to the replicated log");
    applications = registerTimer(registry, "apply", "The application of one log entry");
    replications =
        registerTimer(
            registry,
            "replication",
            "On the primary, from the proposal of a log entry until its application starts");
  }

  /** It may be repeated, as it must be after a store copy has replaced {@code counters}. */
  void attachHistograms(ServerCounters counters, ReplicatedLog log) {
    counters.loadLatency.attachHistogram(loads);
    counters.commitLatency.attachHistogram(commits);
    counters.admission.applyLatency.attachHistogram(applications);
    counters.admission.replicationLatency.attachHistogram(replications);
    log.attachSyncHistogram(logSyncs);
  }

  private static LongConsumer registerTimer(
      MeterRegistry registry, String name, String description) {
    Timer timer =
        Timer.builder("tidemark." + name + ".duration")
            .description(description)
            .serviceLevelObjectives(LatencyBuckets.listBounds())
            .register(registry);
    return nanos -> timer.record(nanos, TimeUnit.NANOSECONDS);
  }
}
