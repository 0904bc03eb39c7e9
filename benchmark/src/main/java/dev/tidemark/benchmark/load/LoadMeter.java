package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.benchmark.load.Measurement.Counter;
import dev.tidemark.benchmark.load.Measurement.Series;
import dev.tidemark.benchmark.workload.TransactionType;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Collects the figures of one period of load. Any thread may record; the thread that created it
 * takes the intervals and the result.
 */
final class LoadMeter {
  private static final int SIGNIFICANT_DIGITS = 3;
  private static final int MAX_CAUSE_CHARS = 160;
  private static final int MAX_CAUSES = 500;

  private final Supplier<List<ProcessUsage>> readServerUsage;
  private final LoadTarget target;
  private final Map<Series, Recorder> recorders = new EnumMap<>(Series.class);
  private final Map<Series, Histogram> totals = new EnumMap<>(Series.class);
  private final Map<Counter, LongAdder> counters = new EnumMap<>(Counter.class);
  private final Map<String, Long> failures = new ConcurrentHashMap<>();
  private final DriverClient.CacheCounts startCacheCounts;
  private final List<ProcessUsage> startServerUsage;
  private final ProcessUsage startOwnUsage = ProcessUsage.read(ProcessHandle.current());
  private final long startStealNanos = StealTime.readNanos();
  private final long startNanos;
  private final CommitGapMeter commitGaps;
  private long intervalStartNanos;
  private long intervalStartStealNanos = startStealNanos;
  private long intervalStartLoads;
  private long intervalStartCommits;

  LoadMeter(Supplier<List<ProcessUsage>> readServerUsage, LoadTarget target) {
    this.readServerUsage = readServerUsage;
    this.target = target;
    for (Series series : Series.values()) {
      recorders.put(series, new Recorder(SIGNIFICANT_DIGITS));
      totals.put(series, new Histogram(SIGNIFICANT_DIGITS));
    }
    for (Counter counter : Counter.values()) {
      counters.put(counter, new LongAdder());
    }
    startCacheCounts = target.sumCacheCounts();
    startServerUsage = readServerUsage.get();
    startNanos = System.nanoTime();
    intervalStartNanos = startNanos;
    commitGaps = new CommitGapMeter(startNanos);
  }

  void recordLatency(Series series, long nanos) {
    recordValue(series, TimeUnit.NANOSECONDS.toMicros(Math.max(0, nanos)));
  }

  void recordSuccess(
      TransactionType type, LoadTarget.Result result, long intendedNanos, long endNanos) {
    recordLatency(Series.valueOf(type.name()), endNanos - intendedNanos);
    getCounter(Counter.TRANSACTIONS).increment();
    getCounter(Counter.LOADS).add(result.loadCount());
    if (result.writeCount() > 0) {
      getCounter(Counter.COMMITS).increment();
      getCounter(Counter.WRITTEN_OBJECTS).add(result.writeCount());
      getCounter(Counter.RETRIED_COMMITS).add(result.attemptCount() - 1);
      commitGaps.recordCommit(endNanos);
    }
    if (type == TransactionType.REINDEX) {
      recordValue(Series.REINDEX_ATTEMPTS, result.attemptCount());
    }
  }

  /** Counts a failure under its cause, without the numbers that differ between occurrences. */
  void recordFailure(String message) {
    String cause = message.replaceAll("-?\\d+", "N").replaceAll("dev\\.tidemark\\.[a-z.]+", "");
    cause = cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS));
    boolean listed = failures.size() < MAX_CAUSES || failures.containsKey(cause);
    String prefix =
        cause.startsWith(Measurement.UNEXPECTED_FAILURE) ? Measurement.UNEXPECTED_FAILURE : "";
    failures.merge(listed ? cause : prefix + "other causes", 1L, Long::sum);
  }

  /** Returns the rates of the transactions that have succeeded so far. */
  LoadGenerator.Goodput getGoodput() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return new LoadGenerator.Goodput(
        getCounter(Counter.COMMITS).sum() / seconds, getCounter(Counter.LOADS).sum() / seconds);
  }

  /** Describes the time since the previous call. */
  String takeInterval() {
    long nowNanos = System.nanoTime();
    double seconds = (nowNanos - intervalStartNanos) / 1e9;
    long loads = getCounter(Counter.LOADS).sum();
    long commits = getCounter(Counter.COMMITS).sum();
    long stealNanos = StealTime.readNanos();
    String text =
        String.format(
            Locale.ROOT,
            "%4.0f s: %,.0f loads/s, %,.0f commits/s, p99 ms: render %.1f, edit %.1f, publish %.1f, re-index %.0f, visibility %.1f; %d failed; steal %.1f",
            (nowNanos - startNanos) / 1e9,
            (loads - intervalStartLoads) / seconds,
            (commits - intervalStartCommits) / seconds,
            drainRecorder(Series.RENDER).getValueAtPercentile(99) / 1e3,
            drainRecorder(Series.EDIT).getValueAtPercentile(99) / 1e3,
            drainRecorder(Series.PUBLISH).getValueAtPercentile(99) / 1e3,
            drainRecorder(Series.REINDEX).getValueAtPercentile(99) / 1e3,
            drainRecorder(Series.VISIBILITY).getValueAtPercentile(99) / 1e3,
            failures.values().stream().mapToLong(Long::longValue).sum(),
            (stealNanos - intervalStartStealNanos) / 1e9 / seconds);
    intervalStartNanos = nowNanos;
    intervalStartStealNanos = stealNanos;
    intervalStartLoads = loads;
    intervalStartCommits = commits;
    return text;
  }

  /** Returns the result of a period whose last transaction ended at {@code endNanos}. */
  Measurement finish(double scale, long endNanos) {
    commitGaps.recordCommit(endNanos);
    double cpuPeriodNanos = (double) (System.nanoTime() - startNanos);
    List<ProcessUsage> serverUsage = readServerUsage.get();
    List<Double> serverCores = new ArrayList<>();
    for (int index = 0; index < serverUsage.size(); index++) {
      ProcessUsage used = serverUsage.get(index).subtract(startServerUsage.get(index));
      serverCores.add(used.cpuNanos() / cpuPeriodNanos);
      getCounter(Counter.SERVER_DISK_READ_BYTES).add(used.diskReadBytes());
      getCounter(Counter.SERVER_DISK_WRITTEN_BYTES).add(used.diskWrittenBytes());
    }
    ProcessUsage ownUsage = ProcessUsage.read(ProcessHandle.current()).subtract(startOwnUsage);
    getCounter(Counter.CLIENT_DISK_WRITTEN_BYTES).add(ownUsage.diskWrittenBytes());
    DriverClient.CacheCounts cacheCounts = target.sumCacheCounts();
    getCounter(Counter.CACHE_HITS).add(cacheCounts.hitCount() - startCacheCounts.hitCount());
    getCounter(Counter.CACHE_MISSES).add(cacheCounts.missCount() - startCacheCounts.missCount());
    getCounter(Counter.ROUND_TRIPS)
        .add(cacheCounts.roundTripCount() - startCacheCounts.roundTripCount());
    Map<Series, byte[]> histograms = new EnumMap<>(Series.class);
    totals.forEach(
        (series, total) -> {
          drainRecorder(series);
          histograms.put(series, Measurement.encodeHistogram(total));
        });
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    counters.forEach((counter, adder) -> counts.put(counter, adder.sum()));
    return new Measurement(
        scale,
        (endNanos - startNanos) / 1e9,
        histograms,
        counts,
        new TreeMap<>(failures),
        commitGaps.takeLongestGapNanos() / 1e6,
        ownUsage.cpuNanos() / cpuPeriodNanos,
        serverCores,
        (StealTime.readNanos() - startStealNanos) / cpuPeriodNanos);
  }

  private void recordValue(Series series, long value) {
    Objects.requireNonNull(recorders.get(series)).recordValue(value);
  }

  private Histogram drainRecorder(Series series) {
    Histogram interval = Objects.requireNonNull(recorders.get(series)).getIntervalHistogram();
    Objects.requireNonNull(totals.get(series)).add(interval);
    return interval;
  }

  private LongAdder getCounter(Counter counter) {
    return Objects.requireNonNull(counters.get(counter));
  }
}
