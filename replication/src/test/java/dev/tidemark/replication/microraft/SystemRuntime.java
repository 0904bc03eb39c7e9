package dev.tidemark.replication.microraft;

import dev.tidemark.base.io.Disk;
import dev.tidemark.replication.LogSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Real threads and files, and real connections through a {@link PeerProxy} for each member. */
final class SystemRuntime implements FaultyRuntime {
  private final Map<Integer, PeerProxy> proxies = new HashMap<>();
  private volatile Set<Integer> partitionedIds = Set.of();

  @Override
  public InetSocketAddress prepareListenAddress(int memberId, InetSocketAddress peerAddress)
      throws IOException {
    if (!proxies.containsKey(memberId)) {
      proxies.put(memberId, new PeerProxy(peerAddress, senderId -> isCutOff(senderId, memberId)));
    }
    return proxies.get(memberId).getTarget();
  }

  private boolean isCutOff(int firstId, int secondId) {
    Set<Integer> ids = partitionedIds;
    return ids.contains(firstId) != ids.contains(secondId);
  }

  @Override
  public ReplicationEnvironment createEnvironment(LogSettings settings) throws IOException {
    return ReplicationEnvironment.createSystem(settings, getMarkerDirectory());
  }

  @Override
  public Disk getDisk(int memberId) {
    return Disk.SYSTEM;
  }

  @Override
  public Disk getMarkerDisk(int memberId) {
    return Disk.SYSTEM;
  }

  @Override
  public Path getMarkerDirectory() {
    return MicroRaftLog.getDefaultMarkerDirectory();
  }

  @Override
  public void setPartition(Set<Integer> memberIds) {
    partitionedIds = memberIds;
  }

  @Override
  public void close() throws IOException {
    for (PeerProxy proxy : proxies.values()) {
      proxy.close();
    }
  }
}
