package dev.tidemark.server.site;

import dev.tidemark.replication.Member;
import dev.tidemark.server.status.ServerStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Decides when the primary moves to the site of most clients. It has no I/O, and counts time in
 * checks of about a second (journal/sites.md). Not thread-safe.
 */
final class PrimaryPlacement {
  /** The checks for which a voter must have been the better choice. */
  static final int STABLE_CHECK_COUNT = 5;

  /** A voter that has handed over for a slow disk or link would soon do so again. */
  static final int EXCLUSION_CHECK_COUNT = 600;

  /** Sites of about equal size must not take the role in turn. */
  private static final double MIN_CLIENT_RATIO = 1.25;

  private final long minFreeBytes;
  private final Map<Integer, Long> exclusionEndsByMemberId = new HashMap<>();
  private Map<Integer, Integer> stableCountsByMemberId = Map.of();
  private long checkCount;

  /** A successor needs {@code minFreeBytes} of disk space. */
  PrimaryPlacement(long minFreeBytes) {
    this.minFreeBytes = minFreeBytes;
  }

  /** Runs one check, and returns the voter that should replace {@code self} as the primary. */
  OptionalInt findSuccessor(ServerStatus self, Collection<ServerStatus> peers) {
    checkCount++;
    Map<String, Long> clientCounts = new HashMap<>(self.clientCountsBySite());
    for (ServerStatus peer : peers) {
      peer.clientCountsBySite()
          .forEach((site, count) -> clientCounts.merge(site, count, Long::sum));
      if (peer.degraded()) {
        exclusionEndsByMemberId.put(peer.memberId(), checkCount + EXCLUSION_CHECK_COUNT);
      }
    }
    ToLongFunction<ServerStatus> clientCount =
        server -> clientCounts.getOrDefault(server.site(), 0L);
    List<ServerStatus> candidates =
        peers.stream()
            .filter(
                peer -> self.primary() && !self.site().isEmpty() && canLead(peer, self.members()))
            .filter(
                peer ->
                    clientCount.applyAsLong(peer)
                        > MIN_CLIENT_RATIO * clientCount.applyAsLong(self))
            .toList();
    stableCountsByMemberId =
        candidates.stream()
            .map(ServerStatus::memberId)
            .collect(
                Collectors.toMap(id -> id, id -> stableCountsByMemberId.getOrDefault(id, 0) + 1));
    return candidates.stream()
        .filter(
            peer -> stableCountsByMemberId.getOrDefault(peer.memberId(), 0) >= STABLE_CHECK_COUNT)
        .sorted(Comparator.comparingLong(clientCount).reversed())
        .mapToInt(ServerStatus::memberId)
        .findFirst();
  }

  /** A failed transfer has delayed commits, so it is not repeated soon. */
  void recordFailedTransfer(int memberId) {
    exclusionEndsByMemberId.put(memberId, checkCount + EXCLUSION_CHECK_COUNT / 10);
  }

  private boolean canLead(ServerStatus peer, List<Member> members) {
    return peer.serving()
        && peer.verified()
        && peer.freeDiskBytes() > minFreeBytes
        && exclusionEndsByMemberId.getOrDefault(peer.memberId(), 0L) < checkCount
        && members.stream().anyMatch(member -> member.id() == peer.memberId() && member.voter());
  }
}
