package dev.tidemark.operations.member;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The primary's membership, and what each member said about itself, at one moment.
 *
 * @param statuses by member ID; a member that did not answer is absent
 */
record ClusterView(ServerStatus primary, Map<Integer, ServerStatus> statuses) {
  /** Asks every member; returns null if none is the primary. */
  static @Nullable ClusterView fetch(ConnectionOptions connection) {
    ServerStatus seed = fetchAnyStatus(connection);
    Map<Integer, ServerStatus> statuses =
        ServerStatus.fetchAll(seed.members(), seed.databaseId(), connection::connect);
    ServerStatus primary =
        statuses.values().stream()
            .filter(ServerStatus::primary)
            .max(Comparator.comparingLong(ServerStatus::term))
            .orElse(null);
    if (primary == null) {
      return null;
    }
    return new ClusterView(
        primary,
        primary.members().equals(seed.members())
            ? statuses
            : ServerStatus.fetchAll(primary.members(), seed.databaseId(), connection::connect));
  }

  List<Member> getMembers() {
    return primary.members();
  }

  Member getMember(int memberId) {
    return getMembers().stream()
        .filter(member -> member.id() == memberId)
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    ExitCode.USAGE,
                    "There is no member "
                        + memberId
                        + "; the members are "
                        + getMembers().stream().map(Member::id).toList()));
  }

  /** A draining server is about to stop, so it does not count. */
  boolean isServing(int memberId) {
    ServerStatus status = statuses.get(memberId);
    return status != null && status.serving() && status.verified();
  }

  /** Refuses unless a majority of the voters serves without {@code memberId}. */
  void checkSafeToStop(int memberId) {
    getMember(memberId);
    List<Integer> voterIds = getMembers().stream().filter(Member::voter).map(Member::id).toList();
    List<Integer> servingIds =
        voterIds.stream().filter(id -> id != memberId && isServing(id)).toList();
    int majority = voterIds.size() / 2 + 1;
    if (servingIds.size() < majority) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "Server %s is not safe to stop: the voters %s need a majority of %s, and the other serving ones are %s"
              .formatted(memberId, voterIds, majority, servingIds));
    }
    checkKeepsDiskSpace("Server " + memberId + " is not safe to stop", voterIds, servingIds);
  }

  /**
   * Refuses a step after which commits would be refused for lack of space, unless they already are.
   *
   * @param voterIds the voters after the step
   * @param runningIds those of them that still run
   */
  void checkKeepsDiskSpace(String refusal, List<Integer> voterIds, List<Integer> runningIds) {
    List<Integer> currentIds = getMembers().stream().filter(Member::voter).map(Member::id).toList();
    List<Integer> roomIds = listIdsWithRoom(runningIds);
    if (listIdsWithRoom(currentIds).size() > currentIds.size() / 2
        && roomIds.size() <= voterIds.size() / 2) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          ("%s: commits need storage.min_free_space on a majority of the voters %s, and only %s would"
                  + " have it. Free or add disk space first")
              .formatted(refusal, voterIds, roomIds));
    }
  }

  private List<Integer> listIdsWithRoom(List<Integer> memberIds) {
    return memberIds.stream()
        .filter(id -> statuses.containsKey(id) && !statuses.get(id).lacksDiskSpace())
        .toList();
  }

  /** Prefers a serving server, because the membership of another may be outdated. */
  private static ServerStatus fetchAnyStatus(ConnectionOptions connection) {
    ServerStatus fallback = null;
    ControlException lastFailure = null;
    for (String address : connection.getServers()) {
      try (ControlClient client = connection.connect(address)) {
        fallback = ServerStatus.fetch(client);
        if (fallback.serving()) {
          break;
        }
      } catch (ControlException failure) {
        lastFailure = failure;
      }
    }
    if (fallback == null) {
      throw Objects.requireNonNull(lastFailure);
    }
    return fallback;
  }
}
