package dev.tidemark.replication.microraft;

import dev.tidemark.base.io.Disk;
import dev.tidemark.replication.ClusterRuntime;
import dev.tidemark.replication.LogSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Set;

/** The machines and the network of a {@link FaultyCluster}. */
public interface FaultyRuntime extends ClusterRuntime, AutoCloseable {
  /** Returns the address to bind for a member that its peers dial at {@code peerAddress}. */
  InetSocketAddress prepareListenAddress(int memberId, InetSocketAddress peerAddress)
      throws IOException;

  ReplicationEnvironment createEnvironment(LogSettings settings) throws IOException;

  Disk getDisk(int memberId);

  Disk getMarkerDisk(int memberId);

  Path getMarkerDirectory();

  /** Holds back the bytes between {@code memberIds} and the other members, until the next call. */
  void setPartition(Set<Integer> memberIds);

  @Override
  void close() throws IOException;
}
