package dev.tidemark.benchmark.setup;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin that sets how much load a benchmark offers, and for how long. */
public final class LoadOptions {
  @Option(
      names = "--scale",
      split = ",",
      paramLabel = "MULTIPLE",
      description = "Multiples of the load, run in order. Default: 1.")
  private List<Double> scales = List.of(1.0);

  @Option(names = "--clients", paramLabel = "COUNT", description = "Clients in all. Default: 400.")
  private int clientCount = 400;

  @Option(
      names = "--duration",
      converter = Options.SecondsConverter.class,
      description = "Measured time for each scale. Default: 60s.")
  private Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--warm-up",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description =
          "Unmeasured load before the first scale, for the JIT compilers and the disk. Default: 40s.")
  private Duration warmUp = Duration.ofSeconds(40);

  @Option(names = "--seed", description = "Seed of the workload and its arrivals. Default: 1.")
  private long seed = 1;

  public void validateOptions() {
    Options.require(
        scales.stream().allMatch(scale -> scale > 0 && scale <= 1000),
        "--scale must be above 0 and at most 1000");
    Options.require(
        clientCount >= 1 && clientCount <= 100_000, "--clients must be from 1 to 100000");
    Options.require(duration.isPositive(), "--duration must be above 0");
  }

  public List<Double> getScales() {
    return scales;
  }

  public int getClientCount() {
    return clientCount;
  }

  public Duration getDuration() {
    return duration;
  }

  public Duration getWarmUp() {
    return warmUp;
  }

  public long getSeed() {
    return seed;
  }
}
