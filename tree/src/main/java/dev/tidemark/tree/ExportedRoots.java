package dev.tidemark.tree;

import dev.tidemark.protocol.ObjectKind;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Keeps the kind of a map's root while it is a plain object, from an export until the handover
 * (M0). The root's reference list then ends with its own OID: once for a cached map, and twice for
 * an uncached one. Every version imports such a list, and a further export keeps it.
 */
public final class ExportedRoots {
  private ExportedRoots() {}

  /** Returns the reference list to export for an object of {@code kind}. */
  public static long[] appendKind(long oid, ObjectKind kind, long[] referencedOids) {
    if (!kind.isRoot()) {
      return referencedOids;
    }
    long[] extended =
        Arrays.copyOf(referencedOids, referencedOids.length + (kind.isUncached() ? 2 : 1));
    Arrays.fill(extended, referencedOids.length, extended.length, oid);
    return extended;
  }

  /** Returns the kind in a plain root's reference list, or {@code PLAIN} if that states none. */
  public static ObjectKind readKind(long rootOid, TreeNode root, LongStream references) {
    long[] entryOids = root.collectReferencedOids();
    // A kind adds at most two OIDs, so a third shows that the list states none.
    long[] referencedOids = references.limit(entryOids.length + 3L).toArray();
    for (ObjectKind kind : new ObjectKind[] {ObjectKind.ROOT, ObjectKind.UNCACHED_ROOT}) {
      if (Arrays.equals(referencedOids, appendKind(rootOid, kind, entryOids))) {
        return kind;
      }
    }
    return ObjectKind.PLAIN;
  }
}
