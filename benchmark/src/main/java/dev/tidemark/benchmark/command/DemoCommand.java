package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.load.LoadGenerator;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.publishing.Corpus;
import dev.tidemark.benchmark.publishing.ExamplePublisherDriver;
import dev.tidemark.benchmark.publishing.PublishingDriver;
import dev.tidemark.benchmark.publishing.PublishingVerdict;
import dev.tidemark.benchmark.publishing.PublishingWorkload;
import dev.tidemark.benchmark.report.StepReport;
import dev.tidemark.benchmark.setup.Drivers;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark demo}. */
@Command(
    name = "demo",
    description =
        "Start three servers, publish from many clients, kill the primary, and check every answer.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class DemoCommand implements Callable<Integer> {
  /** The figures before and during the failover, and the verdict on both. */
  public record DemoReport(StepReport steady, StepReport failover, PublishingVerdict check) {
    String formatText() {
      return "%s clients publish and edit articles in the same indexes.\nWith three servers:\n%s\nWith the primary killed:\n%s\nChecker: %s"
          .formatted(
              CLIENT_COUNT,
              steady.formatFigures(),
              failover.formatFigures(),
              check.formatVerdict());
    }
  }

  private static final int SERVER_COUNT = 3;
  private static final int ARTICLE_COUNT = 2000;
  private static final int CLIENT_COUNT = 20;
  private static final int MAX_IN_FLIGHT = 5000;
  private static final double SCALE_PER_CORE = 0.05;
  private static final long SEED = 1;

  @Spec private CommandSpec spec;
  @Mixin private OutputOptions output;

  @Option(
      names = "--duration",
      defaultValue = "10s",
      converter = Options.SecondsConverter.class,
      description = "Length of each of the three periods of load. Default: 10s.")
  private Duration duration;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Options.require(duration.isPositive(), "--duration must be above 0");
    Consumer<String> log = Options.createLog(spec);
    double scale = SCALE_PER_CORE * Math.min(Runtime.getRuntime().availableProcessors(), 10);
    try (WorkDirectory work = new WorkDirectory(null)) {
      log.accept("starting " + SERVER_COUNT + " servers");
      LocalCluster cluster = work.startCluster(builder -> builder.serverCount(SERVER_COUNT));
      Driver driver = Drivers.createForCluster(cluster, work.resolve("caches"));
      Measurement steady;
      Measurement failover;
      PublishingVerdict check;
      try (PublishingDriver publishers = new ExamplePublisherDriver(driver, CLIENT_COUNT);
          PublishingWorkload workload =
              new PublishingWorkload(publishers, new Corpus(ARTICLE_COUNT, SEED), log)) {
        LoadGenerator generator =
            new LoadGenerator(driver::getServerUsage, workload, CLIENT_COUNT, MAX_IN_FLIGHT, SEED);
        generator.run(scale / 2, duration, line -> log.accept("warm-up " + line));
        steady = generator.run(scale, duration, log);
        CompletableFuture<Void> kill =
            CompletableFuture.runAsync(
                () -> killPrimary(cluster, log),
                CompletableFuture.delayedExecutor(duration.toMillis() / 4, TimeUnit.MILLISECONDS));
        failover = generator.run(scale, duration, log);
        kill.join();
        check = workload.verifyRun(log);
      }
      DemoReport report =
          new DemoReport(
              StepReport.of(steady, PublishingWorkload.LIMITS),
              StepReport.of(failover, PublishingWorkload.LIMITS),
              check);
      output.printResult(report, report::formatText);
      if (!check.isClean()) {
        work.preserve(log);
      }
      return Options.getExitCode(!check.isClean());
    }
  }

  private static void killPrimary(LocalCluster cluster, Consumer<String> log) {
    int primary = cluster.findPrimary().orElseThrow();
    log.accept("killing the primary, server-" + primary + ", with SIGKILL");
    cluster.killServer(primary);
  }
}
