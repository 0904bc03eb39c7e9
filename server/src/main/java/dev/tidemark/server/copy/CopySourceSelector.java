package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Selects the source of each attempt at a store copy: the first member, unless its files are
 * damaged. If every source has lost part of its change log, it selects the one whose intact part is
 * the longest. One thread uses it.
 */
final class CopySourceSelector {
  /** The damage TID of a state that cannot be opened. */
  private static final long UNUSABLE = Long.MAX_VALUE;

  private final Map<Integer, Long> damageTidsById = new HashMap<>();
  private final Set<Integer> unavailableIds = new HashSet<>();
  private final Set<Integer> answeredIds = new HashSet<>();

  /**
   * Returns the first member that has not been tried, or else the least damaged one. If none is
   * usable, all get another attempt, since a damaged server may have replaced its state meanwhile.
   */
  Member selectSource(CopyPeers peers) {
    Optional<Member> source = findUntriedSource(peers).or(() -> findLeastDamagedSource(peers));
    if (source.isPresent()) {
      return source.get();
    }
    unavailableIds.clear();
    damageTidsById.values().removeIf(tid -> tid == UNUSABLE);
    return findUntriedSource(peers).orElse(peers.members().getFirst());
  }

  /**
   * Returns whether the verified copy of {@code source} may be installed, which ends the selection.
   *
   * @param damageTid the last TID of damaged history in the copy, or 0
   */
  boolean acceptCopy(Member source, long damageTid, CopyPeers peers) {
    recordDamageTid(source, damageTid);
    boolean accepted =
        damageTid == 0
            || (findUntriedSource(peers).isEmpty()
                && findLeastDamagedSource(peers).map(this::getDamageTid).orElse(0L) == damageTid);
    if (accepted) {
      damageTidsById.clear();
      unavailableIds.clear();
      answeredIds.clear();
    }
    return accepted;
  }

  private Optional<Member> findUntriedSource(CopyPeers peers) {
    return peers.members().stream()
        .filter(member -> !damageTidsById.containsKey(member.id()))
        .filter(
            member ->
                member.equals(peers.members().getFirst()) || !unavailableIds.contains(member.id()))
        .findFirst();
  }

  private Optional<Member> findLeastDamagedSource(CopyPeers peers) {
    return peers.members().stream()
        .filter(member -> getDamageTid(member) != UNUSABLE)
        .min(Comparator.comparingLong(this::getDamageTid))
        .filter(_ -> peers.hasQuorum(answeredIds));
  }

  private long getDamageTid(Member member) {
    return damageTidsById.getOrDefault(member.id(), UNUSABLE);
  }

  private void recordDamageTid(Member source, long damageTid) {
    damageTidsById.put(source.id(), damageTid);
    answeredIds.add(source.id());
  }

  /** Records that the state of {@code source} cannot be opened. */
  void recordDamage(Member source) {
    recordDamageTid(source, UNUSABLE);
  }

  /** {@code answered} is false for a silent {@code source}, and true for one that has refused. */
  void recordUnavailableExport(Member source, boolean answered) {
    unavailableIds.add(source.id());
    damageTidsById.remove(source.id());
    if (answered) {
      answeredIds.add(source.id());
    }
  }
}
