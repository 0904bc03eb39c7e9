package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import dev.tidemark.server.status.ServerStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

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
    return statuses.stream()
        .anyMatch(status -> status.computeEffectiveFloorTid() > 0 || !status.verified());
  }

  /**
   * Returns the {@code members} that cannot supply a copy now, but may have history after {@code
   * lastTid} that every present source lacks.
   */
  List<Member> listUnavailableHolders(List<Member> members, long lastTid, long minFreeBytes) {
    long floorTid =
        members.stream()
            .mapToLong(member -> getSourceFloorTid(member, minFreeBytes))
            .min()
            .orElse(0);
    return members.stream()
        .filter(
            member ->
                floorTid > lastTid
                    && member.id() != primary.memberId()
                    && findStatus(member)
                        .map(
                            status ->
                                status.copy() == null
                                    && status.lastTid() > 0
                                    && status.computeEffectiveFloorTid() < floorTid)
                        .orElse(true))
        .toList();
  }

  /** Returns whether the verified voters that have answered are a majority. */
  boolean hasMajority() {
    List<Member> voters = primary.members().stream().filter(Member::voter).toList();
    return voters.stream()
            .filter(voter -> findStatus(voter).filter(ServerStatus::verified).isPresent())
            .count()
        > voters.size() / 2;
  }

  private Optional<ServerStatus> findStatus(Member member) {
    return statuses.stream().filter(status -> status.memberId() == member.id()).findAny();
  }

  private long getSourceFloorTid(Member member, long minFreeBytes) {
    if (member.id() == primary.memberId()) {
      return primary.computeEffectiveFloorTid();
    }
    return statuses.stream()
        .filter(status -> status.memberId() == member.id())
        .filter(status -> status.serving() && status.freeDiskBytes() >= minFreeBytes)
        .mapToLong(ServerStatus::computeEffectiveFloorTid)
        .findAny()
        .orElse(Long.MAX_VALUE);
  }
}
