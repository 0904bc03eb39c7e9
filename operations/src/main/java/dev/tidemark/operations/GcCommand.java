package dev.tidemark.operations;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark gc}. */
@Command(
    name = "gc",
    description = "Delete the objects that no root reaches, while the database is in use.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class GcCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(names = "--dry-run", description = "Count the garbage, and delete nothing.")
  private boolean dryRun;

  @Option(
      names = "--keep",
      paramLabel = "DURATION",
      description =
          "Keep what was in use within this time, such as 1h or 0s. Earlier commits may no longer be undoable. It is refused if the retained history is shorter. Default: the retained history.")
  private @Nullable Duration keptDuration;

  @Option(
      names = "--ignore-zodb-state",
      description =
          "Collect a ZODB database although others may refer to it, or a copy into it may continue, as pack-gc true does.")
  private boolean ignoresZodbState;

  private final long startNanos = System.nanoTime();
  private long lastPrintNanos = startNanos;

  @Override
  public Integer call() {
    try (Cluster cluster = new Cluster(connection, "gc")) {
      GarbageOptions options =
          new GarbageOptions(findSnapshotTid(cluster), dryRun, false)
              .withZodbStateIgnored(ignoresZodbState);
      GarbageReport report = cluster.getClient().collectGarbage(options, this::printProgress);
      output.printResult(report, () -> formatResult(report));
    }
    return ExitCode.SUCCESS.getCode();
  }

  private long findSnapshotTid(Cluster cluster) {
    if (keptDuration == null) {
      return 0;
    }
    if (keptDuration.isZero()) {
      return Long.MAX_VALUE; // A fixed value for "now" lets a repeated command resume the run.
    }
    // 0 would select the horizon.
    long startTid = Math.max(1, KeptHistory.findStartTid(cluster, keptDuration));
    // The primary checks this too, unless it runs release 0.4, which would collect at its horizon.
    long horizonTid = cluster.locate(null, cluster.getClient().getLastTid()).horizonTid();
    if (startTid < horizonTid) {
      throw new CommandException(
          ExitCode.USAGE,
          "Nothing was collected. --keep starts before the retained history, which starts at TID %s (%s). Choose a shorter --keep, or omit it"
              .formatted(horizonTid, Tids.toInstant(horizonTid)));
    }
    return startTid;
  }

  private void printProgress(GarbageReport report) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastPrintNanos < PROGRESS_INTERVAL_NANOS) {
      return;
    }
    lastPrintNanos = nowNanos;
    String state =
        switch (report.phase()) {
          case WAITING -> "Waiting for another run";
          case MARKING ->
              formatCounts(
                  "Marking: read %,d objects; the database has %,d",
                  report.tracedCount(), report.objectCount());
          case RETIRING -> "Retiring the garbage";
          case SWEEPING, DONE ->
              formatCounts(
                  "Deleting: %,d of %,d objects", report.sweptCount(), report.garbageCount());
        };
    System.err.println(
        state + " after " + TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos) + " s");
  }

  private String formatResult(GarbageReport report) {
    String summary =
        "%s %s (%s) that no root has reached since TID %s."
            .formatted(
                dryRun ? "Would delete" : "Deleted",
                formatCounts("%,d of %,d objects", report.garbageCount(), report.objectCount()),
                Units.formatBytes(report.garbageBytes()),
                report.snapshotTid());
    if (report.garbageCount() > 0 && !dryRun) {
      return summary + "\nTheir space is freed when history expires; see 'tidemark history trim'.";
    }
    return report.garbageCount() == 0 && keptDuration == null
        ? summary + "\nNewer garbage is kept for undo; '--keep 0s' includes it."
        : summary;
  }

  private static String formatCounts(String format, long count, long totalCount) {
    return String.format(Locale.ROOT, format, count, totalCount);
  }
}
