package dev.tidemark.benchmark.torture;

import dev.tidemark.benchmark.setup.ClusterOptions;
import dev.tidemark.benchmark.setup.WorkDirectory;
import dev.tidemark.benchmark.torture.ProxyNetwork.Direction;
import dev.tidemark.server.config.Settings;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalClusterBuilder;
import dev.tidemark.testkit.MachineFaults;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster in which every pair of nodes has proxies of its own. Thread-safe.
 *
 * <p>A server advertises one address to all its peers, so the address alone cannot tell a proxy who
 * connects. Each server's JVM therefore gets its own hosts file, in which server D has the loopback
 * address 127.0.S.D for server S (both counted from 1).
 */
public final class ProxiedCluster implements AutoCloseable {
  /** Lets several runs share a few cores, and shortens restarts. */
  static final List<String> LIGHT_JVM_OPTIONS =
      List.of("-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  /** How long the threads of a stopped process may need to leave their system calls. */
  private static final Duration PAUSE_DELAY = Duration.ofMillis(200);

  private final ProxyNetwork network = new ProxyNetwork();
  private final WorkDirectory work;
  private final List<Integer> serverIndexes;
  private final LocalCluster servers;
  private final Map<String, String> addressesByClient = new ConcurrentHashMap<>();

  /** Starts a cluster. With an odd seed its log is so short that laggards must copy the store. */
  public ProxiedCluster(WorkDirectory work, ClusterOptions options, long seed) throws IOException {
    this.work = work;
    serverIndexes = IntStream.range(0, options.getServerCount()).boxed().toList();
    String hostName = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    for (int source : serverIndexes) {
      List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost " + hostName));
      serverIndexes.forEach(
          target -> lines.add(getLoopbackAddress(source, target) + " " + getServerName(target)));
      Files.write(work.resolve("hosts-" + source), lines);
    }
    servers = work.startCluster(builder -> configureCluster(builder, options, seed));
  }

  private void configureCluster(LocalClusterBuilder builder, ClusterOptions options, long seed) {
    builder
        .setting(Settings.EVENT_LOOPS.name(), "2")
        .setting(Settings.CHECKPOINT_INTERVAL.name(), "2s")
        .setting(Settings.RETAINED_LOG_SIZE.name(), seed % 2 == 0 ? "64MiB" : "1MiB");
    options.configure(builder);
    builder.advertisedAddresses(
        (index, _, listenAddress) -> addServerProxies(index, listenAddress));
    builder.jvmOptions(
        index -> {
          List<String> jvmOptions = new ArrayList<>(LIGHT_JVM_OPTIONS);
          jvmOptions.add("-Djdk.net.hosts.file=" + work.resolve("hosts-" + index));
          jvmOptions.addAll(options.getJvmOptions());
          return jvmOptions;
        });
  }

  public LocalCluster getServers() {
    return servers;
  }

  /** Returns the clients' TLS files, or null without TLS. */
  public @Nullable Path getClientCertificates() {
    return servers.getCertificates(Role.WRITE);
  }

  /** Returns the addresses at which one client reaches the servers. Turn its discovery off. */
  public String getProxiedAddresses(String clientName) {
    return addressesByClient.computeIfAbsent(clientName, this::addClientProxies);
  }

  /** Throws if a server has exited although no fault ended it. */
  public void requireAllRunning() {
    for (int index : serverIndexes) {
      if (servers.getProcess(index).isEmpty()) {
        throw new IllegalStateException(
            "Server " + index + " exited by itself; see " + servers.getLogFile(index));
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (int index : serverIndexes) {
      servers.killServer(index);
      deleteMarker(index);
    }
    network.close();
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  List<Integer> getServerIndexes() {
    return serverIndexes;
  }

  /** Returns all servers in random order, except that a known primary comes first. */
  List<Integer> shufflePrimaryFirst(Choices choices) {
    List<Integer> order = choices.shuffle(serverIndexes);
    servers.findPrimary().ifPresent(primary -> Collections.swap(order, 0, order.indexOf(primary)));
    return order;
  }

  /** Returns a random minority, or the only server. Half of the time it includes the primary. */
  List<Integer> pickServers(Choices choices) {
    List<Integer> order =
        choices.random().nextBoolean()
            ? shufflePrimaryFirst(choices)
            : choices.shuffle(serverIndexes);
    return order.subList(0, choices.random().nextInt(Math.max(1, order.size() / 2)) + 1);
  }

  /** Copies a running server's data directory as a crash would leave it. */
  void saveDisk(int index) {
    servers.pauseServer(index);
    try {
      LockSupport.parkNanos(PAUSE_DELAY.toNanos());
      Directories.copyTree(servers.getDataDirectory(index), work.resolve("saved-disk-" + index));
    } finally {
      servers.resumeServer(index);
    }
  }

  /** Gives a killed server the disk that {@link #saveDisk} copied. */
  void restoreDisk(int index) {
    try {
      MachineFaults.rollBackInPlace(
          work.resolve("saved-disk-" + index), servers.getDataDirectory(index));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot roll back the disk of server " + index, e);
    }
  }

  /** Deletes what a reboot clears: the marker by which a server recognizes its own disk. */
  void deleteMarker(int index) throws IOException {
    MachineFaults.deleteMarker(servers.getConfig(index));
  }

  static String getServerName(int index) {
    return "server-" + index;
  }

  static List<Direction> listDirections(List<Integer> senders, List<Integer> receivers) {
    return senders.stream()
        .flatMap(
            sender ->
                receivers.stream()
                    .map(receiver -> new Direction(getServerName(sender), getServerName(receiver))))
        .toList();
  }

  static List<Direction> listBothDirections(List<Integer> first, List<Integer> second) {
    return Stream.concat(
            listDirections(first, second).stream(), listDirections(second, first).stream())
        .toList();
  }

  private String addClientProxies(String clientName) {
    return serverIndexes.stream()
        .map(
            index ->
                "127.0.0.1:"
                    + network.addProxy(
                        new Direction(clientName, getServerName(index)),
                        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                        Addresses.resolve(
                            servers.getListenAddress(index, LocalCluster.PortKind.CLIENT))))
        .collect(Collectors.joining(","));
  }

  private String addServerProxies(int target, String listenAddress) {
    int port = 0;
    for (int source : serverIndexes) {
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
