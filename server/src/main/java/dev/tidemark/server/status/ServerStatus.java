package dev.tidemark.server.status;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.commit.validation.ConflictStatistics;
import dev.tidemark.server.session.ClientStatus;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One server's answer to the command {@value #COMMAND}, as JSON.
 *
 * @param formatLevel the cluster's level, as far as it has applied the log
 * @param maxFormatLevel the highest level that its release supports
 * @param serving whether it has recently confirmed that it is current, and takes clients
 * @param verified whether it counts toward quorums and needs no store copy
 * @param degraded whether it asks its clients to move
 * @param appliedIndex the last entry of the replicated log that it has applied
 * @param commitCount a counter of the applied commits, which all members share
 * @param horizonTid the oldest readable snapshot
 * @param historyFloorTid its loads of older snapshots ask other servers, after a store copy
 * @param lacksDiskSpace whether it counts as having no room for commits; false on release 0.4
 * @param copy null unless it is receiving a store copy
 * @param historySeconds how far back its own history reaches, not counting downtime
 * @param historyBytes the part of {@code storeBytes} that superseded versions hold
 * @param memberLags empty except on the primary of a cluster with sites or read replicas
 */
public record ServerStatus(
    int memberId,
    String site,
    UUID databaseId,
    String version,
    int formatLevel,
    int maxFormatLevel,
    long uptimeSeconds,
    boolean primary,
    boolean serving,
    boolean verified,
    boolean draining,
    boolean degraded,
    long term,
    long appliedIndex,
    long lastTid,
    long commitCount,
    long horizonTid,
    long nextOid,
    int clientCount,
    long storeBytes,
    long historyBytes,
    long historySeconds,
    long freeDiskBytes,
    long totalDiskBytes,
    List<Member> members,
    Map<String, Long> clientCountsBySite,
    List<MemberLag> memberLags,
    long historyFloorTid,
    boolean lacksDiskSpace,
    @Nullable CopyStatus copy) {
  public static final String COMMAND = "status";

  /** Answered with an array of {@link ClientStatus}. */
  public static final String CLIENTS_COMMAND = "clients";

  /** Takes a name or an address in UTF-8. Answered with the {@link ClientStatus} of each match. */
  public static final String DISCONNECT_COMMAND = "disconnect";

  /** Answered with an array of {@link ConflictStatistics.ContendedObject}. */
  public static final String CONFLICTS_COMMAND = "conflicts";

  /** Returns the TID at which this server's own history begins, or 0 if it has all history. */
  public long computeEffectiveFloorTid() {
    return historyFloorTid > horizonTid ? historyFloorTid : 0;
  }

  /** Returns whether this server has history that none of {@code others} has. */
  public boolean hasOnlyCopyOfHistory(Collection<ServerStatus> others) {
    return verified
        && others.stream()
                .filter(other -> other.memberId != memberId && other.verified)
                .mapToLong(ServerStatus::computeEffectiveFloorTid)
                .min()
                .orElse(0)
            > Math.max(historyFloorTid, horizonTid);
  }

  /** Asks the server at the other end of {@code client}. */
  public static ServerStatus fetch(ControlClient client) {
    return Json.decode(client.runCommand(COMMAND, new byte[0]), ServerStatus.class);
  }

  /**
   * Asks all {@code members} at once, and returns the statuses by member ID. A member is absent if
   * it does not answer, or if another member or database answers at its address.
   */
  public static Map<Integer, ServerStatus> fetchAll(
      List<Member> members, UUID databaseId, Function<String, ControlClient> connector) {
    return fetchAll(members, databaseId, connector, (_, _) -> {});
  }

  /** Also passes each failed request to {@code failureListener}, on any thread. */
  public static Map<Integer, ServerStatus> fetchAll(
      List<Member> members,
      UUID databaseId,
      Function<String, ControlClient> connector,
      BiConsumer<Member, ControlException> failureListener) {
    Map<Integer, ServerStatus> statuses = new ConcurrentSkipListMap<>();
    try (ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Member member : members) {
        requests.execute(
            () -> {
              try (ControlClient client = connector.apply(member.clientAddress())) {
                ServerStatus status = fetch(client);
                if (status.memberId() == member.id() && status.databaseId().equals(databaseId)) {
                  statuses.put(member.id(), status);
                }
              } catch (ControlException failure) {
                failureListener.accept(member, failure);
              }
            });
      }
    }
    return statuses;
  }
}
