package dev.tidemark.benchmark.setup;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.tls.Role;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates Tidemark drivers whose clients have the default settings. */
public final class Drivers {
  private Drivers() {}

  public static Driver createForServers(String servers, Path cacheDirectory) {
    return createForServers(servers, null, cacheDirectory);
  }

  /** Uses TLS unless {@code certificates} is null. */
  public static Driver createForServers(
      String servers, @Nullable Path certificates, Path cacheDirectory) {
    return new TidemarkDriver(_ -> createBuilder(servers, certificates), cacheDirectory, List::of);
  }

  public static TidemarkClientBuilder createBuilder(String servers, @Nullable Path certificates) {
    TidemarkClientBuilder builder = TidemarkClient.builder().servers(servers);
    return certificates == null ? builder : builder.certificates(certificates);
  }

  public static Driver createForCluster(LocalCluster cluster, Path cacheDirectory) {
    return new TidemarkDriver(
        _ -> createBuilder(cluster.getServers(), cluster.getCertificates(Role.WRITE)),
        cacheDirectory,
        () ->
            cluster.getServerIndexes().stream()
                .map(
                    index ->
                        cluster.getProcess(index).map(ProcessUsage::read).orElse(ProcessUsage.ZERO))
                .toList());
  }
}
