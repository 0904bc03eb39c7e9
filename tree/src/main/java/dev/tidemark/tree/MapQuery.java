package dev.tidemark.tree;

import java.util.Arrays;
import java.util.List;

/**
 * A read of one map that a server evaluates, with bounded work (M6, M8).
 *
 * <p>Its result is a <i>page</i>: a leaf that is not stored, whose range is the part of the query
 * that was answered and whose entries are the matches in that range. A cursor therefore continues
 * from a page's bound as it does from a stored leaf's, and the server keeps no state in between.
 */
public sealed interface MapQuery {
  int MAX_PAGE_ENTRIES = 4096;

  /** The keys of one query total at most this, so that it fits in a frame. */
  int MAX_KEY_BYTES = 64 << 10;

  /** Returns the page. It covers at least one key, so that every continuation makes progress. */
  TreeNode readPage(MapView map);

  /** Returns the page of the tree whose root is {@code rootOid}. */
  default TreeNode readPage(NodeSource nodes, long rootOid) {
    return readPage(MapView.viewTree(nodes, rootOid));
  }

  /** The entries of {@code keys}, which ascend strictly. A page covers the first one or more. */
  record Keys(List<byte[]> keys) implements MapQuery {
    public Keys {
      if (keys.isEmpty() || keys.size() > MAX_PAGE_ENTRIES) {
        throw new IllegalArgumentException(
            "A query takes 1 to %s keys, not %s".formatted(MAX_PAGE_ENTRIES, keys.size()));
      }
      for (int index = 1; index < keys.size(); index++) {
        if (Arrays.compareUnsigned(keys.get(index - 1), keys.get(index)) >= 0) {
          throw new IllegalArgumentException("The keys of a query must ascend strictly");
        }
      }
    }

    @Override
    public TreeNode readPage(MapView map) {
      KeyInterval interval =
          new KeyInterval(keys.getFirst(), KeyInterval.createSuccessor(keys.getLast()));
      PageBuilder page = new PageBuilder(interval, false, MAX_PAGE_ENTRIES);
      int initialLeafCount = map.getLookupLeafCount();
      for (byte[] key : keys) {
        page.addEntry(map.findEntry(key));
        if (page.isFull(map.getLookupLeafCount() - initialLeafCount)) {
          return page.buildThrough(key);
        }
      }
      return page.buildComplete();
    }
  }

  /** The first {@code maxEntries} entries of {@code interval}, in the given order. */
  record Range(KeyInterval interval, boolean descending, int maxEntries) implements MapQuery {
    public Range {
      if (interval.isEmpty() || maxEntries < 1 || maxEntries > MAX_PAGE_ENTRIES) {
        throw new IllegalArgumentException(
            "A query needs a non-empty range and maxEntries from 1 to %s, not %s"
                .formatted(MAX_PAGE_ENTRIES, maxEntries));
      }
    }

    @Override
    public TreeNode readPage(MapView map) {
      KeyCursor cursor = map.openCursor(interval, descending);
      PageBuilder page = new PageBuilder(interval, descending, maxEntries);
      for (byte[] key = cursor.peekKey(); key != null; key = cursor.peekKey()) {
        page.addEntry(cursor.takePeekedEntry());
        if (page.isFull(cursor.getLeafCount())) {
          return page.buildThrough(key);
        }
      }
      return page.buildComplete();
    }
  }

  /** Those entries of {@code range} that belong to {@code intersection}. */
  record Intersection(Range range, KeyIntersection intersection) implements MapQuery {
    @Override
    public TreeNode readPage(MapView map) {
      IntersectionCursor cursor =
          new IntersectionCursor(map, intersection, range.interval, range.descending);
      PageBuilder page = new PageBuilder(range.interval, range.descending, range.maxEntries);
      for (byte[] key = cursor.peekCandidate(); key != null; key = cursor.peekCandidate()) {
        page.addEntry(cursor.testCandidate(key));
        if (page.isFull(cursor.getLeafCount())) {
          return page.buildThrough(key);
        }
      }
      return page.buildComplete();
    }
  }
}
