package dev.tidemark.server.copy;

import dev.tidemark.replication.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the source of each attempt at a store copy: the primary, unless its files are damaged.
 * Other failures do not change the source, because another server's files may have another layout,
 * which restarts the copy. One thread uses it.
 */
final class CopySourceSelector {
  private final Set<Integer> damagedIds = new HashSet<>();
  private final Set<Integer> unavailableIds = new HashSet<>();

  /**
   * Returns the first usable one of {@code candidates}, which start with the primary. When none is
   * left, all get another attempt, since a damaged server may have replaced its state meanwhile.
   */
  Member selectSource(List<Member> candidates) {
    for (Member candidate : candidates) {
      if (!damagedIds.contains(candidate.id())
          && (candidate.equals(candidates.getFirst())
              || !unavailableIds.contains(candidate.id()))) {
        return candidate;
      }
    }
    damagedIds.clear();
    unavailableIds.clear();
    return candidates.getFirst();
  }

  void recordDamage(Member source) {
    damagedIds.add(source.id());
  }

  void recordUnavailableExport(Member source) {
    unavailableIds.add(source.id());
  }
}
