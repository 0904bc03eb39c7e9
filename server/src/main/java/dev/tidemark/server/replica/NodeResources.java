package dev.tidemark.server.replica;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.copy.PeerConnections;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.tls.TlsCredentials;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a server process keeps for its whole life, across replacements of its {@link Replica}.
 *
 * @param connector opens connections to other servers, on {@code commitScheduler}
 * @param failureHandler stops the server
 */
public record NodeResources(
    ServerConfig config,
    DataDirectory directory,
    ReplicatedLog log,
    Connector connector,
    Scheduler commitScheduler,
    Supplier<DiskSpace> diskSpace,
    InstantSource clock,
    AdminCommands adminCommands,
    Consumer<Throwable> failureHandler) {
  /** Returns the current members other than this server. */
  public List<Member> listPeers() {
    return log.getMembers().stream()
        .filter(member -> member.id() != config.getSelf().id())
        .toList();
  }

  public PeerConnections createPeerConnections(Duration timeout) {
    return new PeerConnections(address -> connectPeer(address, timeout));
  }

  /** Like {@link #createPeerConnections}, with an event loop for each connection. */
  public PeerConnections createBulkConnections(Duration timeout) {
    TlsCredentials credentials =
        ConnectionOptions.loadCredentials(config.findCertificateDirectory().orElse(null));
    return new PeerConnections(
        address ->
            ControlClient.connect(
                address,
                config.get(Settings.DATABASE_ID),
                config.getClusterId(),
                credentials,
                timeout));
  }

  /** Returns the statuses of those {@code members} that answer within {@code timeout}. */
  public Collection<ServerStatus> fetchStatuses(List<Member> members, Duration timeout) {
    return ServerStatus.fetchAll(
            members, config.get(Settings.DATABASE_ID), address -> connectPeer(address, timeout))
        .values();
  }

  private ControlClient connectPeer(String address, Duration timeout) {
    return ControlClient.connect(
        connector, commitScheduler, address, config.getClusterId(), timeout);
  }
}
