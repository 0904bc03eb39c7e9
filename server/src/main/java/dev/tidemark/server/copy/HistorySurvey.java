package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.status.ServerStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Decides the source of a store copy and how much history it takes.
 *
 * @param statuses of the other members that have answered
 */
public record HistorySurvey(ServerStatus primary, Collection<ServerStatus> statuses) {
  /**
   * Returns {@code members} in the order in which a copy tries them. The first is retried without
   * limit, so only a member that can supply a copy now precedes the primary, and only if it has
   * more history.
   *
   * @param minFreeBytes the free space below which a server drops its exports
   */
  public List<Member> sortSources(List<Member> members, long minFreeBytes) {
    return members.stream()
        .sorted(
            Comparator.comparingLong((Member member) -> getSourceFloorTid(member, minFreeBytes))
                .thenComparing(member -> member.id() != primary.memberId()))
        .toList();
  }

  /**
   * Returns whether another member lacks history, or may lack it after a copy of its own. Read
   * replicas count, since any of them may become a voter.
   */
  public boolean needsAllHistory() {
    return statuses.stream().anyMatch(status -> getFloorTid(status) > 0 || !status.verified());
  }

  private long getSourceFloorTid(Member member, long minFreeBytes) {
    if (member.id() == primary.memberId()) {
      return getFloorTid(primary);
    }
    return statuses.stream()
        .filter(status -> status.memberId() == member.id())
        .filter(status -> status.serving() && status.freeDiskBytes() >= minFreeBytes)
        .mapToLong(HistorySurvey::getFloorTid)
        .findAny()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns 0 for a server that has all history. */
  private static long getFloorTid(ServerStatus status) {
    return status.historyFloorTid() > status.horizonTid() ? status.historyFloorTid() : 0;
  }
}
