package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.transport.Role;
import dev.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Creates Tidemark drivers whose clients have the default settings. */
public final class Drivers {
  private Drivers() {}

  public static Driver createForServers(String servers, Path cacheDirectory) {
    return new TidemarkDriver(
        _ -> TidemarkClient.builder().servers(servers), cacheDirectory, List::of);
  }

  public static Driver createForCluster(LocalCluster cluster, Path cacheDirectory) {
    return new TidemarkDriver(
        _ -> {
          var builder = TidemarkClient.builder().servers(cluster.getServers());
          Path certificates = cluster.getCertificates(Role.WRITE);
          return certificates == null ? builder : builder.certificates(certificates);
        },
        cacheDirectory,
        () ->
            cluster.getServerIndexes().stream()
                .map(
                    index ->
                        cluster
                            .getProcess(index)
                            .flatMap(process -> process.info().totalCpuDuration())
                            .orElse(Duration.ZERO))
                .toList());
  }
}
