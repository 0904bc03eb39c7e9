package dev.tidemark.server.config;

import dev.tidemark.protocol.RetiredServer;
import dev.tidemark.replication.Member;
import dev.tidemark.transport.Addresses;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The servers that the forced recoveries of a cluster and of its ancestors declared as lost. */
public record SupersededServers(List<RetiredServer> servers) {
  static final SupersededServers NONE = new SupersededServers(List.of());

  /** Parses the value that {@link #writeSetting} writes. */
  static SupersededServers parseSetting(String text) {
    return text.isEmpty()
        ? NONE
        : new SupersededServers(
            Stream.of(text.split(",", -1)).map(SupersededServers::parseServer).toList());
  }

  private static RetiredServer parseServer(String text) {
    String[] parts = text.strip().split("@", -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException(
          "'" + text + "' is not allowed; expected CLUSTER_ID@HOST:PORT");
    }
    return new RetiredServer(
        Settings.CLUSTER_ID.parser().apply(parts[0]), Addresses.format(Addresses.parse(parts[1])));
  }

  /** Returns these servers and the {@code members} of the cluster {@code clusterId}. */
  public SupersededServers addMembers(UUID clusterId, List<Member> members) {
    Stream<RetiredServer> added =
        members.stream().map(member -> new RetiredServer(clusterId, member.clientAddress()));
    return new SupersededServers(Stream.concat(servers.stream(), added).distinct().toList());
  }

  /** Returns these servers without those of the cluster {@code clusterId}. */
  public SupersededServers removeCluster(UUID clusterId) {
    return new SupersededServers(
        servers.stream().filter(server -> !server.clusterId().equals(clusterId)).toList());
  }

  public boolean containsCluster(UUID clusterId) {
    return servers.stream().anyMatch(server -> server.clusterId().equals(clusterId));
  }

  /** Passes {@link Settings#SUPERSEDED_SERVERS} and its value to {@code writer}, unless empty. */
  public void writeSetting(BiConsumer<String, String> writer) {
    if (!servers.isEmpty()) {
      writer.accept(
          Settings.SUPERSEDED_SERVERS.name(),
          servers.stream()
              .map(server -> server.clusterId() + "@" + server.clientAddress())
              .collect(Collectors.joining(",")));
    }
  }
}
