package dev.tidemark.benchmark.report;

import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.Measurement.Counter;
import dev.tidemark.benchmark.load.Measurement.Series;
import java.util.ArrayList;
import java.util.Formatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.HdrHistogram.Histogram;

/**
 * The figures of one multiple of the load, and whether each limit held.
 *
 * @param conflictRate the share of writing attempts that were repeated
 */
public record StepReport(
    double scale,
    double seconds,
    double loadsPerSecond,
    double commitsPerSecond,
    double writtenObjectsPerSecond,
    Map<String, Distribution> latencyMillis,
    Distribution reindexAttempts,
    double hitRate,
    double conflictRate,
    double longestCommitGapMillis,
    double clientCores,
    List<Double> serverCores,
    double stealCores,
    Cost costPerTransaction,
    Map<String, Long> failures,
    List<Limit> limits,
    boolean withinLimits) {

  private static final int MAX_PRINTED_CAUSES = 4;
  private static final List<LatencyLimit> VANDEL_LIMITS =
      List.of(
          new LatencyLimit("render", Series.RENDER, 5),
          new LatencyLimit("edit", Series.EDIT, 20),
          new LatencyLimit("re-index", Series.REINDEX, 250),
          new LatencyLimit("visibility", Series.VISIBILITY, 50));

  public record Distribution(
      long count, double mean, double p50, double p99, double p999, double max) {
    static Distribution of(Histogram histogram, double divisor) {
      return new Distribution(
          histogram.getTotalCount(),
          histogram.getMean() / divisor,
          histogram.getValueAtPercentile(50) / divisor,
          histogram.getValueAtPercentile(99) / divisor,
          histogram.getValueAtPercentile(99.9) / divisor,
          histogram.getMaxValue() / divisor);
    }
  }

  /** Means over the successful transactions, of all servers together. 0 means unknown. */
  public record Cost(
      double clientCpuMicros,
      double serverCpuMicros,
      double roundTrips,
      double serverDiskReadBytes,
      double serverDiskWrittenBytes,
      double clientDiskWrittenBytes) {
    static Cost of(Measurement measurement) {
      double transactionCount = Math.max(1, measurement.getCount(Counter.TRANSACTIONS));
      double microsPerCore = 1e6 * measurement.seconds() / transactionCount;
      return new Cost(
          microsPerCore * measurement.clientCores(),
          microsPerCore * sumCores(measurement.serverCores()),
          measurement.getCount(Counter.ROUND_TRIPS) / transactionCount,
          measurement.getCount(Counter.SERVER_DISK_READ_BYTES) / transactionCount,
          measurement.getCount(Counter.SERVER_DISK_WRITTEN_BYTES) / transactionCount,
          measurement.getCount(Counter.CLIENT_DISK_WRITTEN_BYTES) / transactionCount);
    }

    String formatText() {
      return String.format(
          Locale.ROOT,
          "per transaction: CPU %.0f + %.0f us, %sservers' disk %.1f KB read and %.1f written, clients' %.1f written",
          clientCpuMicros,
          serverCpuMicros,
          roundTrips == 0 ? "" : String.format(Locale.ROOT, "%.2f round trips, ", roundTrips),
          serverDiskReadBytes / 1e3,
          serverDiskWrittenBytes / 1e3,
          clientDiskWrittenBytes / 1e3);
    }
  }

  public record Limit(String name, double maximum, double measured, boolean held) {
    static Limit of(String name, double maximum, double measured) {
      return new Limit(name, maximum, measured, measured <= maximum);
    }
  }

  /** The most that the 99th percentile of a series may be. */
  public record LatencyLimit(String name, Series series, double maxMillis) {}

  /** Judges {@code measurement} by the limits of the {@code vandel} workload. */
  public static StepReport of(Measurement measurement) {
    return of(measurement, VANDEL_LIMITS);
  }

  public static StepReport of(Measurement measurement, List<LatencyLimit> latencyLimits) {
    Map<String, Distribution> latencies = new LinkedHashMap<>();
    for (Series series : Series.values()) {
      if (series != Series.REINDEX_ATTEMPTS) {
        latencies.put(series.name().toLowerCase(Locale.ROOT), getLatency(measurement, series));
      }
    }
    double failedShare =
        getShare(measurement.getFailureCount(), measurement.getCount(Counter.TRANSACTIONS));
    List<Limit> limits = new ArrayList<>();
    for (LatencyLimit limit : latencyLimits) {
      limits.add(
          Limit.of(
              limit.name + " p99, ms", limit.maxMillis, getLatency(measurement, limit.series).p99));
    }
    limits.add(Limit.of("failed transactions, %", 0.01, 100 * failedShare));
    double seconds = measurement.seconds();
    return new StepReport(
        measurement.scale(),
        seconds,
        measurement.getCount(Counter.LOADS) / seconds,
        measurement.getCount(Counter.COMMITS) / seconds,
        measurement.getCount(Counter.WRITTEN_OBJECTS) / seconds,
        latencies,
        Distribution.of(measurement.decodeHistogram(Series.REINDEX_ATTEMPTS), 1),
        getShare(
            measurement.getCount(Counter.CACHE_HITS), measurement.getCount(Counter.CACHE_MISSES)),
        getShare(
            measurement.getCount(Counter.RETRIED_COMMITS), measurement.getCount(Counter.COMMITS)),
        measurement.longestCommitGapMillis(),
        measurement.clientCores(),
        measurement.serverCores(),
        measurement.stealCores(),
        Cost.of(measurement),
        measurement.failures(),
        limits,
        limits.stream().allMatch(Limit::held));
  }

  /** Returns the rates, latencies and failures as a table. */
  public String formatFigures() {
    StringBuilder text = new StringBuilder();
    try (Formatter out = new Formatter(text, Locale.ROOT)) {
      out.format(
          "Scale %s for %.0f s: %,.0f loads/s, %,.0f commits/s, %,.0f written objects/s%n",
          scale, seconds, loadsPerSecond, commitsPerSecond, writtenObjectsPerSecond);
      out.format(
          "  %-12s %11s %9s %9s %9s %9s%n", "latency, ms", "count", "p50", "p99", "p99.9", "max");
      latencyMillis.forEach(
          (name, each) -> {
            if (each.count > 0) {
              out.format(
                  "  %-12s %,11d %9.2f %9.2f %9.2f %9.2f%n",
                  name, each.count, each.p50, each.p99, each.p999, each.max);
            }
          });
      out.format(
          "  cache hits %.1f%%, conflicts %.2f%%, re-index attempts %.2f (at most %.0f), longest commit gap %.0f ms%n",
          100 * hitRate,
          100 * conflictRate,
          reindexAttempts.mean,
          reindexAttempts.max,
          longestCommitGapMillis);
      out.format("  CPU cores: clients %.2f", clientCores);
      for (int index = 0; index < serverCores.size(); index++) {
        out.format(", server-%d %.2f", index, serverCores.get(index));
      }
      out.format("; steal time %.2f%n  %s%n", stealCores, costPerTransaction.formatText());
      if (!failures.isEmpty()) {
        out.format(
            "  %,d failed; the most frequent causes:%n",
            failures.values().stream().mapToLong(Long::longValue).sum());
      }
      failures.entrySet().stream()
          .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
          .limit(MAX_PRINTED_CAUSES)
          .forEach(each -> out.format("    %,d: %s%n", each.getValue(), each.getKey()));
    }
    return text.toString();
  }

  /** Returns the verdict, the limited figures and the costs in one line. */
  public String formatSummary() {
    StringJoiner figures = new StringJoiner(", ");
    for (Limit limit : limits) {
      figures.add(
          String.format(Locale.ROOT, "%s %.1f", limit.name.split("[ ,]", 2)[0], limit.measured));
    }
    return String.format(
        Locale.ROOT,
        "%sx %s: %s; cores %.1f + %.1f, steal %.1f; %s",
        scale,
        withinLimits ? "held" : "EXCEEDED",
        figures,
        clientCores,
        sumCores(serverCores),
        stealCores,
        costPerTransaction.formatText());
  }

  public String formatLimits() {
    StringBuilder text = new StringBuilder();
    for (Limit limit : limits) {
      text.append(
          String.format(
              Locale.ROOT,
              "  %-8s %s: %.3f (limit %s)%n",
              limit.held ? "held" : "EXCEEDED",
              limit.name,
              limit.measured,
              limit.maximum));
    }
    return text.toString();
  }

  private static Distribution getLatency(Measurement measurement, Series series) {
    return Distribution.of(measurement.decodeHistogram(series), 1e3);
  }

  private static double sumCores(List<Double> cores) {
    return cores.stream().mapToDouble(Double::doubleValue).sum();
  }

  private static double getShare(long count, long otherCount) {
    return count == 0 ? 0 : (double) count / (count + otherCount);
  }
}
