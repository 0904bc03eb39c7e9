package dev.tidemark.testkit;

import dev.tidemark.replication.Member;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.testing.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntFunction;

/** Describes a {@link LocalCluster}. Counts, ports and TLS apply only to a new directory. */
public final class LocalClusterBuilder {
  /** Chooses the address that others use for a port, such as a proxy's. */
  public interface AddressMapper {
    String getAdvertisedAddress(int serverIndex, LocalCluster.PortKind kind, String listenAddress);
  }

  final ClusterDirectory directory;
  IntFunction<List<String>> jvmOptions = _ -> List.of();
  IntFunction<String> cpuList = _ -> "";
  boolean detached;

  private final Map<String, IntFunction<String>> settings = new LinkedHashMap<>();
  private AddressMapper addressMapper = (_, _, listenAddress) -> listenAddress;
  private int serverCount = 3;
  private int readReplicaCount;
  private int firstPort;
  private boolean tls;

  LocalClusterBuilder(Path directory) {
    this.directory = new ClusterDirectory(directory);
  }

  /** Sets the number of voters. Default: 3. */
  public LocalClusterBuilder serverCount(int count) {
    serverCount = count;
    return this;
  }

  /** Adds servers that do not vote, numbered after the voters. Default: 0. */
  public LocalClusterBuilder readReplicaCount(int count) {
    readReplicaCount = count;
    return this;
  }

  /** Sets the client port of server 0; the others follow it. Default: free ports. */
  public LocalClusterBuilder firstPort(int port) {
    firstPort = port;
    return this;
  }

  /** Sets a configuration key on every server. */
  public LocalClusterBuilder setting(String key, String value) {
    return setting(key, _ -> value);
  }

  /** Sets a configuration key by server index. */
  public LocalClusterBuilder setting(String key, IntFunction<String> values) {
    settings.put(key, values);
    return this;
  }

  /** Sets further JVM options by server index; it is called at each start. */
  public LocalClusterBuilder jvmOptions(IntFunction<List<String>> options) {
    jvmOptions = options;
    return this;
  }

  /** Confines each server to the CPUs of a {@code taskset} list, unless that is empty. */
  public LocalClusterBuilder cpuList(IntFunction<String> lists) {
    cpuList = lists;
    return this;
  }

  public LocalClusterBuilder advertisedAddresses(AddressMapper mapper) {
    addressMapper = mapper;
    return this;
  }

  /** Sets whether certificates are issued and required. Default: false. */
  public LocalClusterBuilder tls(boolean enabled) {
    tls = enabled;
    return this;
  }

  /** Sets whether the servers outlive this JVM and {@link LocalCluster#close}. Default: false. */
  public LocalClusterBuilder detached(boolean enabled) {
    detached = enabled;
    return this;
  }

  /** Initializes the directory unless it holds a cluster. Starts nothing. */
  public LocalCluster create() {
    try {
      if (directory.listMemberIds().isEmpty()) {
        initializeDirectory();
      }
      return new LocalCluster(this);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Map<String, String> getSettings(int serverIndex) {
    Map<String, String> values = new LinkedHashMap<>();
    settings.forEach((key, value) -> values.put(key, value.apply(serverIndex)));
    return values;
  }

  private void initializeDirectory() throws IOException {
    Map<Member, Map<String, String>> members = new LinkedHashMap<>();
    for (int index = 0; index < serverCount + readReplicaCount; index++) {
      String listen =
          firstPort == 0 ? FreePorts.findAddress() : FreePorts.formatAddress(firstPort + index);
      String peerListen = FreePorts.findAddress();
      Member member =
          new Member(
              index,
              addressMapper.getAdvertisedAddress(index, LocalCluster.PortKind.CLIENT, listen),
              addressMapper.getAdvertisedAddress(index, LocalCluster.PortKind.PEER, peerListen),
              index < serverCount);
      Map<String, String> values = getSettings(index);
      values.put(Settings.LISTEN.name(), listen);
      values.put(Settings.PEER_LISTEN.name(), peerListen);
      members.put(member, values);
    }
    directory.initialize(
        UUID.randomUUID(),
        List.copyOf(members.keySet()),
        tls,
        member -> Objects.requireNonNull(members.get(member)));
  }
}
