package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.command.ClusterOptions;
import dev.tidemark.benchmark.command.WorkDirectory;
import dev.tidemark.benchmark.torture.ProxyNetwork.Direction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.protocol.transport.Addresses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A local cluster in which every pair of nodes has proxies of its own. Thread-safe.
 *
 * <p>A server advertises one address to all its peers, so the address alone cannot tell a proxy who
 * connects. Each server's JVM therefore gets its own hosts file, in which server D has the loopback
 * address 127.0.S.D for server S (both counted from 1).
 */
final class ProxiedCluster {
  private final ProxyNetwork network;
  private final int serverCount;
  private final LocalCluster servers;
  private final Map<String, String> addressesByClient = new ConcurrentHashMap<>();

  ProxiedCluster(WorkDirectory work, ClusterOptions options, ProxyNetwork network)
      throws IOException {
    this.network = network;
    serverCount = options.getServerCount();
    String hostName = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    for (int source = 0; source < serverCount; source++) {
      List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost " + hostName));
      for (int target = 0; target < serverCount; target++) {
        lines.add(getLoopbackAddress(source, target) + " " + getServerName(target));
      }
      Files.write(work.resolve("hosts-" + source), lines);
    }
    servers =
        work.startCluster(
            builder -> {
              options.configure(builder);
              builder
                  .jvmOptions(
                      index ->
                          Stream.concat(
                                  Stream.of(
                                      "-Djdk.net.hosts.file=" + work.resolve("hosts-" + index)),
                                  options.getJvmOptions().stream())
                              .toList())
                  .advertisedAddresses(
                      (index, _, listenAddress) -> addServerProxies(index, listenAddress));
            });
  }

  static String getServerName(int index) {
    return "server-" + index;
  }

  LocalCluster getServers() {
    return servers;
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  List<Integer> getServerIndexes() {
    return IntStream.range(0, serverCount).boxed().toList();
  }

  /** Returns a builder whose client reaches the servers only through proxies. */
  TidemarkClientBuilder createClientBuilder(String name) {
    String addresses = addressesByClient.computeIfAbsent(name, this::addClientProxies);
    return TidemarkClient.builder().servers(addresses).discoverServers(false);
  }

  private String addClientProxies(String name) {
    return getServerIndexes().stream()
        .map(
            index ->
                "127.0.0.1:"
                    + network.addProxy(
                        new Direction(name, getServerName(index)),
                        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                        Addresses.resolve(
                            servers.getListenAddress(index, LocalCluster.PortKind.CLIENT))))
        .collect(Collectors.joining(","));
  }

  private String addServerProxies(int target, String listenAddress) {
    int port = 0;
    for (int source = 0; source < serverCount; source++) {
      port =
          network.addProxy(
              new Direction(getServerName(source), getServerName(target)),
              new InetSocketAddress(
                  InetAddress.ofLiteral(getLoopbackAddress(source, target)), port),
              Addresses.resolve(listenAddress));
    }
    return getServerName(target) + ":" + port;
  }

  private static String getLoopbackAddress(int source, int target) {
    return "127.0." + (source + 1) + "." + (target + 1);
  }
}
