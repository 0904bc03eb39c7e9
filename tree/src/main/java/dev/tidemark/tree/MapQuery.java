package dev.tidemark.tree;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;

/**
 * A read of a map that a server evaluates, with bounded work (M6, M8, M12).
 *
 * <p>Its result is a <i>page</i>: a leaf that is not stored, whose range is the part of the query
 * that was answered and whose entries are the matches in that range. A cursor therefore continues
 * from a page's bound as it does from a stored leaf's, and the server keeps no state in between.
 */
public sealed interface MapQuery {
  int MAX_PAGE_ENTRIES = 4096;

  /** The keys of one query total at most this, so that it fits in a frame. */
  int MAX_KEY_BYTES = 64 << 10;

  /** The limit on the terms of a {@link Selection}. */
  int MAX_TERM_COUNT = 32;

  /** One query lists at most this many prefixes, and a server finds as many in its intervals. */
  int MAX_PREFIX_COUNT = 1024;

  /** Returns the page. It covers at least one key, so that every continuation makes progress. */
  TreeNode readPage(MapView map);

  /** Returns the page of the tree whose root is {@code rootOid}. */
  default TreeNode readPage(NodeSource nodes, long rootOid) {
    return readPage(MapView.viewTree(nodes, rootOid));
  }

  /** Returns the page of the map {@code rootOid}, or of those that its terms name. */
  default TreeNode readPage(long rootOid, LongFunction<MapView> mapsByRootOid, QueryMemory memory) {
    return readPage(mapsByRootOid.apply(rootOid));
  }

  /** Returns the map's entries that this query's {@code page} has. */
  default List<TreeEntry> listEntries(TreeNode page) {
    return page.listEntries();
  }

  private static void checkTerms(List<QueryTerm> terms) {
    int prefixCount =
        terms.stream().mapToInt(term -> QueryTerm.countListedPrefixes(term.prefixes())).sum();
    if (terms.isEmpty() || terms.size() > MAX_TERM_COUNT || prefixCount > MAX_PREFIX_COUNT) {
      throw new IllegalArgumentException(
          "A query takes 1 to %s terms with at most %s prefixes, not %s with %s"
              .formatted(MAX_TERM_COUNT, MAX_PREFIX_COUNT, terms.size(), prefixCount));
    }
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

  /**
   * For each of {@code suffixes} that every term has, its entry under the first term's lowest
   * prefix. The page's keys are the suffixes; {@link SelectionPage} has its layout.
   */
  record Selection(Range suffixes, List<QueryTerm> terms) implements MapQuery {
    public Selection {
      checkTerms(terms);
    }

    @Override
    public TreeNode readPage(MapView map) {
      return SelectionPage.computePage(this, _ -> map, QueryMemory.createUnlimited());
    }

    @Override
    public TreeNode readPage(
        long rootOid, LongFunction<MapView> mapsByRootOid, QueryMemory memory) {
      return SelectionPage.computePage(this, mapsByRootOid, memory);
    }

    @Override
    public List<TreeEntry> listEntries(TreeNode page) {
      return page.listEntries().stream()
          .filter(SelectionPage::isMatch)
          .map(SelectionPage::decodeMatch)
          .toList();
    }
  }

  /** The first entry in {@code range} of each prefix of {@code term}. It skips the others. */
  record FirstEntries(Range range, QueryTerm term) implements MapQuery {
    public FirstEntries {
      checkTerms(List.of(term));
    }

    @Override
    public TreeNode readPage(MapView map) {
      return readPage(term.rootOid(), _ -> map, QueryMemory.createUnlimited());
    }

    @Override
    public TreeNode readPage(
        long rootOid, LongFunction<MapView> mapsByRootOid, QueryMemory memory) {
      MapView map = term.openView(mapsByRootOid);
      PageBuilder page =
          new PageBuilder(range.interval, range.descending, range.maxEntries, 2 * MAX_PREFIX_COUNT);
      List<KeyInterval> intervals = term.prefixes().listIntervals(KeyInterval.ALL);
      int leafCount = 0;
      for (KeyInterval interval : range.descending ? intervals.reversed() : intervals) {
        KeyCursor cursor = map.openCursor(interval.intersect(range.interval), range.descending);
        for (byte[] key = cursor.peekKey(); key != null; key = cursor.peekKey()) {
          TreeEntry entry = cursor.takePeekedEntry();
          page.addEntry(entry);
          if (page.isFull(leafCount + cursor.getLeafCount())) {
            return page.buildThrough(key);
          }
          if (entry != null
              && !cursor.skipPrefix(term.prefixes().getPrefix(key), range.descending)) {
            break;
          }
        }
        leafCount += cursor.getLeafCount();
      }
      return page.buildComplete();
    }
  }
}
