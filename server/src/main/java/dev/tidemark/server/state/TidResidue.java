package dev.tidemark.server.state;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import java.util.ArrayList;
import java.util.List;

/**
 * The residue modulo 8 of the TIDs that one cluster issues. Clusters with different residues never
 * issue equal TIDs, even if they commit at the same time. Residues are even, because clients also
 * accept the value just below each TID.
 */
public record TidResidue(int value) {
  private static final int MODULUS = 8;

  /** Excluding more ancestors would leave two restores of one backup the same residue. */
  private static final int EXCLUDED_ANCESTOR_COUNT = 2;

  /** Returns the residue of the cluster that was made from existing data at {@code restoredTid}. */
  static TidResidue fromRestoredTid(long restoredTid) {
    return new TidResidue(Math.floorMod(restoredTid, MODULUS) & ~1);
  }

  /**
   * Returns a residue that differs from those of {@code parent} and of its parent, and between
   * consecutive values of {@code restoreIndex}.
   */
  static TidResidue chooseForSuccessor(ClusterIdentity parent, int restoreIndex) {
    List<TidResidue> lineage = new ArrayList<>(List.of(fromRestoredTid(0)));
    for (Ancestor ancestor : parent.ancestors()) {
      lineage.add(fromRestoredTid(ancestor.successorStartTid()));
    }
    List<TidResidue> candidates = new ArrayList<>();
    for (int value = 0; value < MODULUS; value += 2) {
      candidates.add(new TidResidue(value));
    }
    lineage.reversed().stream().limit(EXCLUDED_ANCESTOR_COUNT).forEach(candidates::remove);
    return candidates.get(restoreIndex % candidates.size());
  }

  /** Returns the lowest TID with this residue from {@code minimumTid} on. */
  public long alignTid(long minimumTid) {
    return minimumTid + Math.floorMod(value - minimumTid, MODULUS);
  }
}
