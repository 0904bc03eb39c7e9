package dev.tidemark.tree;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored entries of a {@link KeyIntersection}. Each side skips to the other's next
 * suffix, so the work follows the side with fewer keys, whichever that is.
 */
public final class IntersectionCursor implements EntryCursor {
  private final KeyIntersection intersection;
  private final KeyCursor candidates;
  private final KeyCursor others;
  private boolean finished;

  /** Reads the matches among {@code keys}. */
  public IntersectionCursor(
      MapView map, KeyIntersection intersection, KeyInterval keys, boolean descending) {
    this.intersection = intersection;
    candidates = map.openCursor(keys.intersect(intersection.getKeys(KeyInterval.ALL)), descending);
    others = map.openCursor(intersection.getOtherKeys(KeyInterval.ALL), descending);
  }

  /** Reads the matches among {@code keys} in a tree. */
  public IntersectionCursor(
      NodeSource nodes,
      long rootOid,
      KeyIntersection intersection,
      KeyInterval keys,
      boolean descending) {
    this(MapView.viewTree(nodes, rootOid), intersection, keys, descending);
  }

  @Override
  public @Nullable TreeEntry readNext() {
    for (byte[] key = peekCandidate(); key != null; key = peekCandidate()) {
      TreeEntry match = testCandidate(key);
      if (match != null) {
        return match;
      }
    }
    return null;
  }

  /** Returns the next key that may match, or null after the last. */
  byte @Nullable [] peekCandidate() {
    return finished ? null : candidates.peekKey();
  }

  /** Moves past the result of {@link #peekCandidate}, and returns its entry if it matches. */
  @Nullable TreeEntry testCandidate(byte[] key) {
    if (candidates.isPeekedKeyRemoved()) {
      candidates.skipPeekedEntry();
      return null;
    }
    byte[] requiredKey = intersection.toOtherKey(key);
    others.skipTo(requiredKey);
    byte[] otherKey = others.peekKey();
    if (otherKey == null) {
      finished = true;
    } else if (Arrays.equals(otherKey, requiredKey)) {
      TreeEntry entry = candidates.takePeekedEntry();
      return others.isPeekedKeyRemoved() ? null : entry;
    } else {
      // In a leaf with unordered keys, the search alone may not move.
      candidates.skipPeekedEntry();
      candidates.skipTo(intersection.toKey(otherKey));
    }
    return null;
  }

  int getLeafCount() {
    return candidates.getLeafCount() + others.getLeafCount();
  }
}
