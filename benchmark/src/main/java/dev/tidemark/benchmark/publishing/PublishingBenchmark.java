package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.LoadOptions;
import dev.tidemark.benchmark.setup.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The phases of the {@code publishing} benchmark against any {@link PublishingDriver}, with their
 * options as a picocli mixin: population, warm-up, one period of load for each scale, and check.
 */
public final class PublishingBenchmark {
  public static final int MAX_IN_FLIGHT = 20_000;
  private static final List<Double> WARM_UP_SHARES = List.of(0.1, 0.25, 0.5, 1.0);

  @Mixin private final LoadOptions load = new LoadOptions();

  @Option(names = "--keep-going", description = "Run every scale, also after a limit was exceeded.")
  private boolean keepGoing;

  @Option(
      names = "--articles",
      paramLabel = "COUNT",
      description = "Articles to store before the load. Default: 100000.")
  private int articleCount = 100_000;

  public void validateOptions() {
    load.validateOptions();
    validateArticleCount(articleCount);
  }

  public static void validateArticleCount(int count) {
    Options.require(count >= 1 && count <= 10_000_000, "--articles must be from 1 to 10000000");
  }

  /** Raises the load to {@code scale} in steps, so that interpreted code builds up no backlog. */
  public static void runWarmUp(
      LoadGenerator generator, double scale, Duration duration, Consumer<String> log)
      throws InterruptedException {
    if (duration.isPositive()) {
      for (double share : WARM_UP_SHARES) {
        generator.run(
            share * scale,
            duration.dividedBy(WARM_UP_SHARES.size()),
            line -> log.accept("warm-up " + line));
      }
    }
  }

  public int getClientCount() {
    return load.getClientCount();
  }

  /** Calls {@code cacheLimiter} between the population and the warm-up. */
  public PublishingReport run(
      PublishingDriver driver,
      Supplier<List<ProcessUsage>> serverUsage,
      Runnable cacheLimiter,
      Consumer<String> log)
      throws InterruptedException {
    try (PublishingWorkload workload =
        new PublishingWorkload(driver, new Corpus(articleCount, load.getSeed()), log)) {
      cacheLimiter.run();
      LoadGenerator generator =
          new LoadGenerator(serverUsage, workload, getClientCount(), MAX_IN_FLIGHT, load.getSeed());
      runWarmUp(generator, load.getScales().getFirst(), load.getWarmUp(), log);
      List<StepReport> steps = new ArrayList<>();
      for (double scale : load.getScales()) {
        Measurement measurement =
            generator.run(
                scale, load.getDuration(), line -> log.accept("scale " + scale + " " + line));
        StepReport step = StepReport.of(measurement, PublishingWorkload.LIMITS);
        steps.add(step);
        log.accept(step.formatSummary());
        if (!keepGoing && !step.withinLimits()) {
          break;
        }
      }
      return PublishingReport.of(steps, workload.verifyRun(log));
    }
  }
}
