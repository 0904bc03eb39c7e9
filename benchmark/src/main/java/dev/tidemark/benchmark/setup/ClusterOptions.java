package dev.tidemark.benchmark.setup;

import dev.tidemark.testkit.LocalClusterBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Option;

/** The mixin that configures a command's own cluster. */
public final class ClusterOptions {
  /** Old versions and log entries are reclaimed while a run lasts. */
  private static final Map<String, String> DEFAULT_SETTINGS = Map.of("history.retention", "20s");

  @Option(
      names = {"--server-count", "--voters"},
      paramLabel = "1|3|5",
      description = "Servers to start. Default: 3.")
  private int serverCount = 3;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting for the servers. Repeatable.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--server-cpus",
      paramLabel = "CPU_LIST",
      description = "CPUs for the servers, such as 0-11. Give it once for all, or once for each.")
  private List<String> cpuLists = new ArrayList<>();

  @Option(
      names = "--server-jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option for the servers. Repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--tls", description = "Use mutual TLS between all clients and servers.")
  private boolean tls;

  @Option(
      names = "--round-trip",
      converter = Options.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "Add this round trip, such as 250us, to every link of a temporary cluster.")
  private Duration roundTrip = Duration.ZERO;

  public boolean usesTls() {
    return tls;
  }

  public boolean hasDelay() {
    return roundTrip.isPositive();
  }

  public int getServerCount() {
    return serverCount;
  }

  public List<String> getJvmOptions() {
    return jvmOptions;
  }

  public void validateOptions() {
    Options.require(
        Set.of(1, 3, 4, 5).contains(serverCount), "--server-count must be 1, 3, 4 or 5");
    Options.require(
        cpuLists.size() <= 1 || cpuLists.size() == serverCount,
        "--server-cpus must be given once, or once for each server");
  }

  public void configure(LocalClusterBuilder builder) {
    builder.serverCount(serverCount).tls(tls).jvmOptions(_ -> jvmOptions);
    DEFAULT_SETTINGS.forEach((key, value) -> builder.setting(key, value));
    settings.forEach((key, value) -> builder.setting(key, value));
    if (hasDelay()) {
      // The proxy ends with the process.
      DelayProxy proxy = new DelayProxy(roundTrip);
      builder.advertisedAddresses((_, _, address) -> proxy.openPort(address));
    }
    if (!cpuLists.isEmpty()) {
      builder.cpuList(index -> cpuLists.get(index % cpuLists.size()));
    }
  }
}
