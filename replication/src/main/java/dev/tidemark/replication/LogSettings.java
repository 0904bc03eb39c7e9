package dev.tidemark.replication;

import dev.tidemark.transport.socket.PortAccess;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one server's {@link ReplicatedLog}.
 *
 * @param directory holds the log's files and nothing else; created if missing
 * @param databaseId identifies the cluster, so that a server of another cluster is refused
 * @param kind whether this server has peers; a standalone one ignores all other members
 * @param initialMembers the membership until the log or a leader supplies a newer one
 * @param listenAddress the address to bind, which may differ from {@link Member#peerAddress}
 * @param electionTimeout the minimum time without a leader's message before an election starts
 * @param markerExpiry the time for which a member may be stopped or paused and stay verified
 * @param retainedBytes the most that is kept below the checkpoint for lagging members
 * @param bootstrap true only for the first start after {@code tidemark init}; any other start on an
 *     empty directory joins the existing cluster and never creates one
 * @param access who may connect to the replication port, or null for anyone, without TLS
 */
public record LogSettings(
    Path directory,
    UUID databaseId,
    ClusterKind kind,
    int memberId,
    List<Member> initialMembers,
    InetSocketAddress listenAddress,
    Duration electionTimeout,
    Duration markerExpiry,
    long retainedBytes,
    boolean bootstrap,
    @Nullable PortAccess access) {
  public static final Duration DEFAULT_MARKER_EXPIRY = Duration.ofSeconds(60);
  public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofMillis(400);

  /** Seven hours of a log that grows by 16 MB a second. */
  public static final long DEFAULT_RETAINED_BYTES = 384L << 30;

  public LogSettings {
    if (initialMembers.stream().noneMatch(member -> member.id() == memberId)) {
      throw new IllegalArgumentException(
          "memberId " + memberId + " is not among the initial members " + initialMembers);
    }
    initialMembers =
        initialMembers.stream()
            .filter(member -> kind == ClusterKind.REPLICATED || member.id() == memberId)
            .map(member -> kind == ClusterKind.REPLICATED ? member : member.toVoter())
            .toList();
  }

  /** Creates the settings of a cluster that was founded with {@code initialMembers}. */
  public LogSettings(
      Path directory,
      UUID databaseId,
      int memberId,
      List<Member> initialMembers,
      InetSocketAddress listenAddress,
      Duration electionTimeout,
      long retainedBytes,
      boolean bootstrap,
      @Nullable PortAccess access) {
    this(
        directory,
        databaseId,
        ClusterKind.forFoundingMembers(initialMembers),
        memberId,
        initialMembers,
        listenAddress,
        electionTimeout,
        DEFAULT_MARKER_EXPIRY,
        retainedBytes,
        bootstrap,
        access);
  }

  /** Returns this server's entry in {@link #initialMembers}. */
  public Member getSelf() {
    return initialMembers.stream()
        .filter(member -> member.id() == memberId)
        .findFirst()
        .orElseThrow();
  }
}
