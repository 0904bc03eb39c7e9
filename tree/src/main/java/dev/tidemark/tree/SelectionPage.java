package dev.tidemark.tree;

import dev.tidemark.tree.MapQuery.Range;
import dev.tidemark.tree.MapQuery.Selection;
import dev.tidemark.tree.PrefixSet.Bounded;
import dev.tidemark.tree.PrefixSet.Listed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes and reads the page of a {@link Selection}. Each term skips to the others' next suffix,
 * so the work follows the term with the fewest keys, whichever that is. A short page of one range
 * of prefixes takes a {@link UnionScan} instead, which needs no cursor for each prefix.
 *
 * <pre>
 * entry    key     value
 * match    suffix  0  prefixLength:2  prefix  value
 * split    empty   1  termIndex:2     prefix
 * </pre>
 *
 * A split says that the term has too many prefixes for one query, and that the matches are those of
 * its prefixes below {@code prefix}, or in descending order those of the others.
 */
final class SelectionPage {
  record Split(int termIndex, byte[] prefix) {}

  private static final byte MATCH = 0;
  private static final byte SPLIT = 1;
  private static final int HEADER_BYTES = 1 + Short.BYTES;

  /** A sparse intersection reads a leaf for most candidates. */
  private static final int MAX_READ_LEAVES = 2048;

  /** A scan reads each entry of a page several times over, so a longer page is merged. */
  private static final int MAX_SCANNED_ENTRIES = 512;

  private SelectionPage() {}

  static TreeNode computePage(
      Selection selection, LongFunction<MapView> mapsByRootOid, QueryMemory memory) {
    Range range = selection.suffixes();
    List<TreeEntry> splits = new ArrayList<>(0);
    List<QueryTerm> terms = selection.terms();
    if (terms.size() == 1
        && terms.getFirst().prefixes() instanceof Bounded bounded
        && range.maxEntries() <= MAX_SCANNED_ENTRIES) {
      return scanPage(terms.getFirst().openView(mapsByRootOid), bounded, range);
    }
    long boundedCount = terms.stream().filter(term -> term.prefixes() instanceof Bounded).count();
    List<UnionCursor> unions = new ArrayList<>(terms.size());
    for (QueryTerm term : terms) {
      MapView map = term.openView(mapsByRootOid);
      switch (term.prefixes()) {
        case Listed(List<byte[]> prefixes) ->
            unions.add(new UnionCursor(map, prefixes, KeyInterval.ALL, range, memory));
        case Bounded bounded -> {
          int maxCount = (int) (MapQuery.MAX_PREFIX_COUNT / boundedCount);
          List<byte[]> prefixes =
              listPrefixes(map, bounded, range.descending(), maxCount + 1, memory);
          if (prefixes.size() > maxCount) {
            byte[] next = prefixes.removeLast();
            splits.add(encodeSplit(unions.size(), range.descending() ? prefixes.getLast() : next));
          }
          List<byte[]> ascending = range.descending() ? prefixes.reversed() : prefixes;
          unions.add(new UnionCursor(map, ascending, bounded.keys(), range, memory));
        }
      }
    }
    int maxEntries = splits.size() + range.maxEntries();
    PageBuilder page =
        new PageBuilder(range.interval(), range.descending(), maxEntries, MAX_READ_LEAVES);
    splits.forEach(page::addEntry);
    return buildMatches(unions, page);
  }

  static boolean isMatch(TreeEntry entry) {
    return entry.value()[0] == MATCH;
  }

  static Split decodeSplit(TreeEntry split) {
    byte[] value = split.value();
    return new Split(
        ByteBuffer.wrap(value).getShort(1), Arrays.copyOfRange(value, HEADER_BYTES, value.length));
  }

  /** Returns the map's entry that {@code match} stands for. */
  static TreeEntry decodeMatch(TreeEntry match) {
    byte[] value = match.value();
    int prefixEnd = HEADER_BYTES + ByteBuffer.wrap(value).getShort(1);
    return new TreeEntry(
        KeyIntersection.concatenate(
            Arrays.copyOfRange(value, HEADER_BYTES, prefixEnd), match.key(), 0),
        Arrays.copyOfRange(value, prefixEnd, value.length),
        match.referencedOids());
  }

  private static TreeNode scanPage(MapView map, Bounded bounded, Range range) {
    UnionScan scan = new UnionScan(map, bounded, range, MAX_READ_LEAVES);
    byte[] splitPrefix = scan.scanPrefixes();
    PageBuilder page = new PageBuilder(range.interval(), range.descending(), Integer.MAX_VALUE);
    page.addEntry(splitPrefix == null ? null : encodeSplit(0, splitPrefix));
    for (Map.Entry<byte[], TreeEntry> match : scan.entriesBySuffix.entrySet()) {
      page.addEntry(encodeMatch(match.getValue(), match.getKey()));
      if (page.isFull(0)) {
        return page.buildThrough(match.getKey());
      }
    }
    return page.buildPage(scan.getCoveredSuffixes());
  }

  private static TreeNode buildMatches(List<UnionCursor> unions, PageBuilder page) {
    UnionCursor first = unions.getFirst();
    for (byte[] suffix = first.peekSuffix(); suffix != null; suffix = first.peekSuffix()) {
      byte[] nextSuffix = skipOthersTo(unions, suffix);
      if (nextSuffix == null) {
        break;
      }
      TreeEntry entry = first.takeEntry();
      if (!Arrays.equals(nextSuffix, suffix)) {
        first.skipTo(nextSuffix);
      } else if (entry != null && takeOthers(unions)) {
        page.addEntry(encodeMatch(entry, suffix));
      }
      int leafCount = 0;
      for (UnionCursor union : unions) {
        leafCount += union.getLeafCount();
      }
      if (page.isFull(leafCount)) {
        return page.buildThrough(suffix);
      }
    }
    return page.buildComplete();
  }

  /** Returns {@code suffix} if all have it, or else the first that may match, or null for none. */
  private static byte @Nullable [] skipOthersTo(List<UnionCursor> unions, byte[] suffix) {
    byte[] nextSuffix = suffix;
    for (int index = 1; index < unions.size() && nextSuffix != null; index++) {
      unions.get(index).skipTo(nextSuffix);
      nextSuffix = unions.get(index).peekSuffix();
    }
    return nextSuffix;
  }

  /** Returns false if one of the other terms has only removed keys at its next suffix. */
  private static boolean takeOthers(List<UnionCursor> unions) {
    for (int index = 1; index < unions.size(); index++) {
      if (unions.get(index).takeEntry() == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first prefixes. Those of removed keys count, since a union ignores them. */
  private static List<byte[]> listPrefixes(
      MapView map, Bounded bounded, boolean descending, int maxCount, QueryMemory memory) {
    List<byte[]> prefixes = new ArrayList<>();
    KeyCursor cursor = map.openCursor(bounded.keys(), descending);
    for (byte[] key; prefixes.size() < maxCount && (key = cursor.peekKey()) != null; ) {
      prefixes.add(bounded.getPrefix(key));
      memory.reserveBytes(prefixes.getLast().length);
      if (!cursor.skipPrefix(prefixes.getLast(), descending)) {
        break;
      }
    }
    return prefixes;
  }

  private static TreeEntry encodeMatch(TreeEntry entry, byte[] suffix) {
    int prefixLength = entry.key().length - suffix.length;
    ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + prefixLength + entry.value().length);
    value.put(MATCH).putShort((short) prefixLength);
    value.put(entry.key(), 0, prefixLength).put(entry.value());
    return new TreeEntry(suffix, value.array(), entry.referencedOids());
  }

  private static TreeEntry encodeSplit(int termIndex, byte[] prefix) {
    ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + prefix.length);
    value.put(SPLIT).putShort((short) termIndex).put(prefix);
    return new TreeEntry(KeyInterval.ALL.lowKey(), value.array(), new long[0]);
  }
}
