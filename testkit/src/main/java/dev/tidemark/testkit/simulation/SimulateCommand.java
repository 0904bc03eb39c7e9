package dev.tidemark.testkit.simulation;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs consecutive seeds of the {@link Simulation} on several threads. */
@Command(
    name = "simulate",
    description = "Runs simulated clusters under faults, and checks every promise in each.")
// Picocli sets the fields.
@SuppressWarnings({"NullAway.Init", "FieldCanBeFinal"})
public final class SimulateCommand implements Callable<Integer> {
  private static final long DEFAULT_RUN_COUNT = 1000;
  private static final int MAX_VIOLATION_COUNT = 10;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** What the command prints. */
  public record Report(
      long firstSeed,
      long runCount,
      long eventCount,
      double seconds,
      Map<Coverage, Long> coverage,
      List<String> violations) {}

  @Spec private CommandSpec spec;
  @Mixin private OutputOptions output;

  @Option(names = "--seed", description = "The first seed; alone, the only one. Default: random.")
  private @Nullable Long seed;

  @Option(names = "--runs", description = "The number of runs. Default: 1000.")
  private @Nullable Long runLimit;

  @Option(names = "--duration", description = "Start runs for this long, for example 1h.")
  private @Nullable Duration duration;

  @Option(
      names = "--kind",
      description = "Skip the seeds of other kinds: faults, membership or sick_minority.")
  private @Nullable RunKind kind;

  @Option(names = "--gc", description = "Edit a graph, undo commits and collect its garbage.")
  private boolean collectsGarbage;

  @Option(names = "--threads", description = "Parallel runs. Default: one for each core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every message and fault of one --seed.")
  private boolean trace;

  private final Map<Coverage, Long> coverage = new EnumMap<>(Coverage.class);
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final AtomicLong startedRunCount = new AtomicLong();
  private long takenSeedCount;
  private long runCount;
  private long eventCount;
  private long lastProgressNanos = System.nanoTime();

  @Override
  public Integer call() throws Exception {
    long maxRunCount = getMaxRunCount();
    if (maxRunCount < 1 || threadCount < 1 || (trace && maxRunCount != 1)) {
      throw new CommandException(
          ExitCode.USAGE, "--runs and --threads must be at least 1, and --trace needs one --seed");
    }
    // Simulated clients and servers log every fault that they meet.
    for (String module : List.of("client", "server", "storage", "replication")) {
      System.setProperty(
          "org.slf4j.simpleLogger.log.dev.tidemark." + module,
          trace && module.equals("replication") ? "info" : "off");
    }
    System.setProperty("org.slf4j.simpleLogger.log.io.microraft", trace ? "error" : "off");
    long firstSeed = seed != null ? seed : new SplittableRandom().nextLong(1L << 48);
    long startNanos = System.nanoTime();
    Callable<Object> worker =
        Executors.callable(() -> runSeeds(firstSeed, maxRunCount, startNanos));
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Object> completion :
          executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        completion.get();
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Report report = new Report(firstSeed, runCount, eventCount, seconds, coverage, violations);
    output.printResult(report, () -> formatReport(report));
    return (violations.isEmpty() ? ExitCode.SUCCESS : ExitCode.VIOLATION).getCode();
  }

  private long getMaxRunCount() {
    if (runLimit != null) {
      return runLimit;
    } else if (duration != null) {
      return Long.MAX_VALUE;
    }
    return seed != null ? 1 : DEFAULT_RUN_COUNT;
  }

  private void runSeeds(long firstSeed, long maxRunCount, long startNanos) {
    PrintWriter errors = spec.commandLine().getErr();
    while (violations.size() < MAX_VIOLATION_COUNT
        && (duration == null || System.nanoTime() - startNanos < duration.toNanos())) {
      long index = startedRunCount.getAndIncrement();
      if (index >= maxRunCount) {
        return;
      }
      long nextSeed = takeNextSeed(firstSeed);
      Consumer<String> traceLines = trace ? errors::println : null;
      addResult(
          collectsGarbage
              ? Simulation.runWithCollection(nextSeed, traceLines)
              : Simulation.run(nextSeed, traceLines),
          errors);
    }
  }

  private synchronized long takeNextSeed(long firstSeed) {
    long next;
    do {
      next = firstSeed + takenSeedCount++;
    } while (kind != null && Simulation.getKind(next) != kind);
    return next;
  }

  private synchronized void addResult(Simulation.Result result, PrintWriter errors) {
    runCount++;
    eventCount += result.eventCount();
    result.coverage().forEach((situation, count) -> coverage.merge(situation, count, Long::sum));
    AssertionError violation = result.violation();
    if (violation != null) {
      violations.add(result.describeViolation());
      errors.println("Seed " + result.seed() + " has a violation");
      if (trace && violation.getCause() != null) {
        violation.getCause().printStackTrace(errors);
      }
    }
    if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = System.nanoTime();
      errors.println(runCount + " runs, " + violations.size() + " violations");
    }
    errors.flush();
  }

  private static String formatReport(Report report) {
    List<String> lines = new ArrayList<>();
    report
        .coverage()
        .forEach(
            (situation, count) ->
                lines.add(
                    String.format(
                        Locale.ROOT,
                        "%,15d  %s",
                        count,
                        situation.name().toLowerCase(Locale.ROOT).replace('_', ' '))));
    lines.addAll(report.violations());
    lines.add(
        String.format(
            Locale.ROOT,
            "%,d runs from seed %d, %,d events in %.1f s: %d violations",
            report.runCount(),
            report.firstSeed(),
            report.eventCount(),
            report.seconds(),
            report.violations().size()));
    return String.join(System.lineSeparator(), lines);
  }
}
