package dev.tidemark.benchmark.setup;

import dev.tidemark.base.HeapShare;
import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.storage.segment.SegmentSettings;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that chooses a workload's servers: running ones, or its own, which can be cold. */
public final class ServerOptions {
  /**
   * The servers under test.
   *
   * @param cacheLimiter must run after the population; it does nothing without {@code --cold}
   */
  public record Servers(Driver driver, Runnable cacheLimiter) {}

  private static final List<HeapShare> HEAP_CACHES =
      List.of(HeapShare.RECENT_VERSIONS, HeapShare.RUN_CACHE, HeapShare.NODE_CACHE);

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT,...",
      description = "Use this cluster instead of starting one.")
  private @Nullable String addresses;

  @Option(
      names = "--certificates",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:TIDEMARK_CERTIFICATES}",
      description = "The TLS files for --servers. Default: TIDEMARK_CERTIFICATES, or no TLS.")
  private @Nullable Path certificates;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--cold",
      description = "Limit each server's caches, with the page cache, to a tenth of its data.")
  private boolean cold;

  @Option(
      names = "--cold-heap",
      converter = Commands.SizeConverter.class,
      paramLabel = "SIZE",
      description = "Each server's heap with --cold. Default: 2GiB.")
  private long coldHeapBytes = 2L << 30;

  @Mixin private final CacheOptions cacheOptions = new CacheOptions();

  public boolean isExternal() {
    return addresses != null;
  }

  /** {@code temporary} says whether the command's own cluster would start without data. */
  public void validateOptions(boolean temporary) {
    cluster.validateOptions();
    Options.require(
        !(cold || cluster.hasDelay()) || (temporary && !isExternal()),
        (cold ? "--cold" : "--round-trip")
            + " needs a temporary cluster; omit --servers and --directory");
    Options.require(coldHeapBytes >= 256 << 20, "--cold-heap must be at least 256MiB");
  }

  /** Starts the cluster in {@code work}, unless {@code --servers} names one. */
  public Servers openServers(WorkDirectory work, Consumer<String> log) throws IOException {
    Path caches = cacheOptions.resolveDirectory(work);
    if (addresses != null) {
      return new Servers(Drivers.createForServers(addresses, certificates, caches), () -> {});
    }
    LocalCluster started =
        work.startCluster(
            builder -> {
              cluster.configure(builder);
              if (cold) {
                builder.jvmOptions(_ -> listColdJvmOptions());
              }
            });
    Driver driver = Drivers.createForCluster(started, caches);
    if (!cold) {
      return new Servers(driver, () -> {});
    }
    List<PageCacheLimit> limits =
        started.getServerIndexes().stream()
            .map(index -> work.createPageCacheLimit(started.getProcess(index).orElseThrow()))
            .toList();
    return new Servers(driver, () -> limitCaches(started, limits, log));
  }

  /** The heap is resident from the start, so that it cannot outgrow the cgroup's limit. */
  private List<String> listColdJvmOptions() {
    return Stream.concat(
            Stream.of(
                "-XX:+UseZGC",
                "-Xms" + coldHeapBytes,
                "-Xmx" + coldHeapBytes,
                "-XX:+AlwaysPreTouch"),
            cluster.getJvmOptions().stream())
        .toList();
  }

  private void limitCaches(
      LocalCluster servers, List<PageCacheLimit> limits, Consumer<String> log) {
    // The figure includes the garbage that compaction tolerates.
    long storedBytes =
        servers.getServerIndexes().stream()
            .flatMap(index -> servers.findStatus(index).stream())
            .mapToLong((ServerStatus status) -> status.storeBytes() - status.historyBytes())
            .min()
            .orElseThrow();
    long pageCacheBytes =
        PageCacheLimit.computePageCacheBytes(
            (long) (storedBytes / (1 + SegmentSettings.DEFAULT.garbageRatio())),
            HEAP_CACHES.stream().mapToLong(share -> share.getBytes(coldHeapBytes)).sum(),
            log);
    limits.forEach(limit -> limit.enforce(pageCacheBytes));
  }
}
