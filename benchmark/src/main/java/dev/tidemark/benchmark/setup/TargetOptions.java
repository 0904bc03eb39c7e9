package dev.tidemark.benchmark.setup;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of a benchmark that has one client, of running servers or of its own. */
public final class TargetOptions {
  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT,...",
      description = "Use this cluster, without TLS, instead of starting one.")
  private @Nullable String servers;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keep the cluster here. Default: a temporary one.")
  private @Nullable Path directory;

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();

  public WorkDirectory createWorkDirectory() throws IOException {
    clusterOptions.validateOptions();
    return new WorkDirectory(directory);
  }

  /** Starts the cluster in {@code work}, unless {@code --servers} names one. */
  public TidemarkClient connectClient(WorkDirectory work) throws IOException {
    TidemarkClientBuilder builder;
    if (servers == null) {
      LocalCluster cluster = work.startCluster(clusterOptions::configure);
      builder = Drivers.createBuilder(cluster.getServers(), cluster.getCertificates(Role.WRITE));
    } else {
      builder = Drivers.createBuilder(servers, null);
    }
    return builder.inMemoryCache().connect();
  }
}
