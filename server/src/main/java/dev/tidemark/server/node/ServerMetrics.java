package dev.tidemark.server.node;

import dev.tidemark.replication.Member;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.backup.BackupService;
import dev.tidemark.server.commit.admission.AdmissionStatistics;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.session.ClientStatus;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.server.status.MemberLag;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.tls.TlsCredentials;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server's metrics in the Prometheus text format. All but the {@link LatencyMetrics} are read at
 * each scrape, and cost the request path nothing. The only label from a user is a validated site
 * name. Thread-safe.
 */
final class ServerMetrics implements AutoCloseable {
  private static final double MILLIS_PER_SECOND = 1e3;
  private static final double MICROS_PER_SECOND = 1e6;
  private static final double NANOS_PER_SECOND = 1e9;

  private record Sample(
      ServerStatus status, ServerCounters counters, Spool spool, List<ClientStatus> clients) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MultiGauge lagCommits =
      MultiGauge.builder("tidemark.member.lag.commits")
          .description("On the primary, the commits that another member has not applied")
          .register(registry);
  private final MultiGauge lagSeconds =
      MultiGauge.builder("tidemark.member.lag.seconds")
          .description(
              "On the primary, the age of the oldest commit that another member has not applied")
          .register(registry);
  private final LatencyMetrics latencies = new LatencyMetrics(registry);
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final Supplier<ServerStatus> status;
  private final Supplier<ServerCore> core;
  private volatile Sample sample;

  ServerMetrics(
      Supplier<ServerStatus> status,
      Supplier<ServerCore> core,
      BackupService backups,
      @Nullable TlsCredentials credentials) {
    this.status = status;
    this.core = core;
    sample = takeSample();
    registerStatusGauges();
    registerCounters();
    registerFlowControlMeters();
    addGauge(
        "backup.age.seconds",
        "The time since the last reported backup held every commit; +Inf if none has reported",
        _ -> backups.getAgeSeconds());
    if (credentials != null) {
      addGauge(
          "certificate.expiry.timestamp.seconds",
          "When this server's certificate expires",
          _ -> (double) credentials.getExpiry().getEpochSecond());
    }
    Stream.of(
            gcMetrics,
            new MemoryMetrics(() -> core.get().estimateIndexMemoryBytes()),
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics())
        .forEach(binder -> binder.bindTo(registry));
  }

  synchronized String scrapeText() {
    sample = takeSample();
    updateLagGauge(lagCommits, MemberLag::lagCommits, 1);
    updateLagGauge(lagSeconds, MemberLag::lagMillis, MILLIS_PER_SECOND);
    return registry.scrape();
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }

  /** An unknown lag is infinite, so that it raises the same alerts as a long one. */
  private void updateLagGauge(
      MultiGauge gauge, Function<MemberLag, @Nullable Long> field, double divisor) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    for (MemberLag lag : sample.status().memberLags()) {
      Long value = field.apply(lag);
      rows.add(
          MultiGauge.Row.of(
              Tags.of("member", Integer.toString(lag.memberId()), "site", lag.site()),
              value == null ? Double.POSITIVE_INFINITY : value / divisor));
    }
    gauge.register(rows, /* overwrite= */ true);
  }

  private Sample takeSample() {
    latencies.attachHistograms(core.get().getCounters(), core.get().getLog());
    return new Sample(
        status.get(),
        core.get().getCounters(),
        core.get().getSpool(),
        core.get().getClients().orTimeout(10, TimeUnit.SECONDS).join());
  }

  private void registerStatusGauges() {
    addGauge("primary", "1 on the primary", status -> status.primary() ? 1 : 0);
    addGauge(
        "serving",
        "1 while this server is current and takes clients",
        status -> status.serving() ? 1 : 0);
    addGauge(
        "verified",
        "1 while this server counts toward quorums and needs no store copy",
        status -> status.verified() ? 1 : 0);
    addGauge(
        "voters",
        "Voters in the membership that this server knows",
        status -> (double) status.members().stream().filter(Member::voter).count());
    addGauge(
        "voter",
        "1 if this server is one of the voters",
        status ->
            status.members().stream()
                    .anyMatch(member -> member.voter() && member.id() == status.memberId())
                ? 1
                : 0);
    addGauge("term", "The term of the last applied log entry", status -> (double) status.term());
    addGauge(
        "applied.index", "The last applied log entry", status -> (double) status.appliedIndex());
    addGauge(
        "last.transaction.timestamp.seconds",
        "The last TID, as a time",
        status -> status.lastTid() / MICROS_PER_SECOND);
    addGauge(
        "horizon.timestamp.seconds",
        "The oldest readable snapshot, as a time",
        status -> status.horizonTid() / MICROS_PER_SECOND);
    addGauge("issued.oids", "OIDs issued", status -> (double) status.nextOid());
    addGauge("clients", "Connected clients", ServerStatus::clientCount);
    addGauge(
        "client.lag.max.seconds",
        "The longest lag of a client, as its pings confirm it",
        _ ->
            sample.clients().stream().mapToLong(ClientStatus::lagMillis).max().orElse(0)
                / MILLIS_PER_SECOND);
    addGauge(
        "store.bytes", "Disk space of the object store", status -> (double) status.storeBytes());
    addGauge(
        "history.bytes",
        "Disk space of superseded versions",
        status -> (double) status.historyBytes());
    addGauge(
        "disk.free.bytes",
        "Free space of the data directory's filesystem",
        status -> (double) status.freeDiskBytes());
    addGauge(
        "disk.size.bytes",
        "Size of the data directory's filesystem",
        status -> (double) status.totalDiskBytes());
  }

  private void registerCounters() {
    addCounter("loads", "Objects loaded", counters -> counters.loads);
    addCounter("disk.loads", "Loads that waited for the disk", counters -> counters.diskLoads);
    addCounter("commits", "Commits applied", counters -> counters.appliedCommits);
    addCounter("written.objects", "Object writes applied", counters -> counters.appliedWrites);
    addCounter("conflicts", "Votes refused with a conflict", counters -> counters.conflicts);
    addCounter(
        "overload.refusals",
        "Requests refused by a full queue",
        counters -> counters.overloadRefusals);
    addCounter(
        "cache.faults", "Cached versions that were proved wrong", counters -> counters.cacheFaults);
    addCounter(
        "damaged.records",
        "Stored records that failed their checksum",
        counters -> counters.damagedRecords);
    addCounter(
        "catch.up.bytes",
        "Change log bytes read for lagging clients",
        counters -> counters.catchUpBytes);
    addCounter(
        "pushed.versions",
        "Versions of popular objects sent with their invalidations",
        counters -> counters.pushedVersions);
    addCounter("pushed.bytes", "Size of the pushed versions", counters -> counters.pushedBytes);
    addCounter(
        "dropped.pushes",
        "Versions not pushed because of a client's backlog or rate",
        counters -> counters.droppedPushes);
    addGauge(
        "popular.objects",
        "Objects that are kept current in some clients' caches",
        _ -> (double) sample.counters().popularObjectCount);
    addGauge(
        "popularity.bytes",
        "Heap of the counts, rankings and versions of popular objects",
        _ -> (double) sample.counters().popularityBytes);
  }

  private void registerFlowControlMeters() {
    addGauge(
        "commit.queue.length",
        "Votes and reservations in the primary's queues",
        _ -> getAdmission().queuedCount.doubleValue());
    addTotal(
        "commit.queue.seconds",
        "Time that requests have spent in the primary's queues",
        () -> getAdmission().queueNanos.get() / NANOS_PER_SECOND);
    addTotal(
        "commit.shed",
        "Votes and reservations refused because they queued too long",
        () -> getAdmission().shedCount.doubleValue());
    addTotal(
        "apply.busy.seconds",
        "Time that this server has spent applying the log",
        () -> getAdmission().applyNanos.get() / NANOS_PER_SECOND);
    addGauge(
        "apply.backlog.seconds",
        "On the primary, the estimated time until the serving members have applied the log",
        _ -> getAdmission().applyBacklogNanos.get() / NANOS_PER_SECOND);
    addGauge(
        "commit.pool.bytes",
        "Heap of the commits that the primary has admitted",
        _ -> getAdmission().poolBytes.doubleValue());
    addGauge(
        "spool.heap.bytes",
        "Heap of the votes and reservations in the spool",
        _ -> (double) sample.spool().getHeapBytes());
    addGauge(
        "spool.file.bytes",
        "Disk space of the votes and reservations in the spool",
        _ -> (double) sample.spool().getFileBytes());
  }

  private AdmissionStatistics getAdmission() {
    return sample.counters().admission;
  }

  private void addGauge(String name, String description, ToDoubleFunction<ServerStatus> value) {
    Gauge.builder("tidemark." + name, this, metrics -> value.applyAsDouble(metrics.sample.status()))
        .description(description)
        .register(registry);
  }

  private void addCounter(
      String name, String description, Function<ServerCounters, LongAdder> counter) {
    addTotal(name, description, () -> counter.apply(sample.counters()).doubleValue());
  }

  private void addTotal(String name, String description, DoubleSupplier total) {
    FunctionCounter.builder("tidemark." + name, this, _ -> total.getAsDouble())
        .description(description)
        .register(registry);
  }
}
