package dev.tidemark.tree;

import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapQuery.Range;
import dev.tidemark.tree.MapQuery.Selection;
import dev.tidemark.tree.PrefixSet.Listed;
import dev.tidemark.tree.SelectionPage.Split;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the matches of a {@link Selection} page by page. It has no I/O.
 *
 * <p>A term with too many prefixes or operations for one query is split in two. The selection is
 * then the union of its <i>parts</i>, which this cursor merges. The splits of several terms
 * multiply the parts.
 */
final class PartUnion {
  /** One operation of the transaction on a key of a term. */
  record Write(int termIndex, byte[] prefix, byte[] suffix, Operation operation) {}

  /** Up to this many combinations cost less than the transfer of each term's own matches. */
  private static final int MAX_COMBINED_PART_COUNT = 16;

  private final boolean descending;
  private final PageSource pages;
  private final List<Part> parts = new ArrayList<>(1);
  private final BitSet splitTermIndexes = new BitSet(0);
  private int createdPartCount = 1;

  /** {@code writes} are in the cursor's order, and within {@code suffixes}. */
  PartUnion(
      List<QueryTerm> terms,
      List<Write> writes,
      KeyInterval suffixes,
      boolean descending,
      PageSource pages) {
    this.descending = descending;
    this.pages = pages;
    parts.add(new Part(terms, writes, suffixes));
  }

  /**
   * Leaves only parts with a match. Returns false instead once the splits of several terms have
   * made too many parts; the cursor is then unusable.
   */
  boolean tryFillParts() {
    for (int index = 0; index < parts.size(); ) {
      if (createdPartCount > MAX_COMBINED_PART_COUNT && splitTermIndexes.cardinality() > 1) {
        return false;
      }
      Part part = parts.get(index);
      if (!part.matches.isEmpty()) {
        index++;
      } else if (part.unread.isEmpty()) {
        parts.remove(index);
      } else {
        advancePart(index);
      }
    }
    return true;
  }

  /** Returns the next match's suffix, or null at the end. {@link #tryFillParts} precedes it. */
  byte @Nullable [] peekSuffix() {
    byte[] suffix = null;
    for (Part part : parts) {
      byte[] other = part.matches.element().key();
      if (suffix == null || KeyInterval.compareKeys(other, suffix, descending) < 0) {
        suffix = other;
      }
    }
    return suffix;
  }

  /** Removes the matches of the peeked {@code suffix}, and returns the one with the lowest key. */
  @Nullable TreeEntry takeEntry(byte[] suffix) {
    TreeEntry lowest = null;
    for (Part part : parts) {
      if (Arrays.equals(part.matches.element().key(), suffix)) {
        TreeEntry entry = SelectionPage.decodeMatch(part.matches.remove());
        lowest = lowest == null || KeyInterval.isBelow(entry.key(), lowest.key()) ? entry : lowest;
      }
    }
    return lowest;
  }

  /** Drops the matches before {@code suffix}, without a request. */
  void skipTo(byte[] suffix) {
    KeyInterval remainder = KeyInterval.ALL.getPartThrough(suffix, !descending);
    for (Part part : parts) {
      while (!part.matches.isEmpty() && !remainder.contains(part.matches.element().key())) {
        part.matches.remove();
      }
      part.setUnread(part.unread.intersect(remainder));
    }
  }

  /** Splits the part, or reads its next page. */
  private void advancePart(int index) {
    Part part = parts.get(index);
    List<Write> sentWrites = part.listNextWrites();
    Split split = part.findSplitOfPrefixes();
    split = split != null ? split : part.findSplitOfWrites(sentWrites);
    if (split != null) {
      splitPart(index, split);
      return;
    }
    TreeNode page = pages.fetchPage(part.createQuery(sentWrites));
    List<TreeEntry> matches = new ArrayList<>(page.getEntryCount());
    for (TreeEntry entry : page.listEntries()) {
      if (SelectionPage.isMatch(entry)) {
        matches.add(entry);
      } else {
        splitPart(index, SelectionPage.decodeSplit(entry));
      }
    }
    parts.get(index).addMatches(matches, new KeyInterval(page.lowKey(), page.highKey()));
  }

  /** Leaves at {@code index} the prefixes that come first in the cursor's order. */
  private void splitPart(int index, Split split) {
    Part part = parts.get(index);
    Part lower = part.restrictTerm(split, new KeyInterval(new byte[0], split.prefix()));
    Part upper = part.restrictTerm(split, new KeyInterval(split.prefix(), null));
    parts.set(index, descending ? upper : lower);
    parts.add(descending ? lower : upper);
    createdPartCount++;
    splitTermIndexes.set(split.termIndex());
  }

  private final class Part {
    final List<QueryTerm> terms;

    /** In the cursor's order. Those before {@link #firstWriteIndex} have been read. */
    final List<Write> writes;

    /** Entries of a page, whose keys are suffixes. */
    final Queue<TreeEntry> matches = new ArrayDeque<>();

    int firstWriteIndex;
    KeyInterval unread;

    Part(List<QueryTerm> terms, List<Write> writes, KeyInterval unread) {
      this.terms = terms;
      this.writes = writes;
      this.unread = unread;
    }

    Selection createQuery(List<Write> sentWrites) {
      KeyInterval suffixes =
          firstWriteIndex + sentWrites.size() == writes.size()
              ? unread
              : unread.getPartThrough(sentWrites.getLast().suffix, descending);
      return new Selection(
          new Range(suffixes, descending, pages.getPageSize()), addWrites(sentWrites));
    }

    Part restrictTerm(Split split, KeyInterval prefixes) {
      List<QueryTerm> restricted = new ArrayList<>(terms);
      QueryTerm term = terms.get(split.termIndex());
      restricted.set(
          split.termIndex(),
          TermSource.completeTerm(term, term.prefixes().restrictTo(prefixes), List.of()));
      return new Part(
          restricted,
          writes.subList(firstWriteIndex, writes.size()).stream()
              .filter(
                  write -> write.termIndex != split.termIndex() || prefixes.contains(write.prefix))
              .toList(),
          unread);
    }

    void addMatches(List<TreeEntry> ascendingMatches, KeyInterval covered) {
      matches.addAll(descending ? ascendingMatches.reversed() : ascendingMatches);
      setUnread(unread.getRemainder(covered, descending));
    }

    void setUnread(KeyInterval remainder) {
      unread = remainder;
      while (firstWriteIndex < writes.size()
          && !unread.contains(writes.get(firstWriteIndex).suffix)) {
        firstWriteIndex++;
      }
    }

    /** Returns all writes of the next suffixes that fit in a query, and of one suffix at least. */
    List<Write> listNextWrites() {
      int end = firstWriteIndex;
      int sizeBytes = 0;
      for (int index = firstWriteIndex; index < writes.size(); index++) {
        Write write = writes.get(index);
        sizeBytes += write.operation.entry().getSizeBytes();
        if (sizeBytes > TermSource.MAX_PART_BYTES && end > firstWriteIndex) {
          break;
        }
        if (index + 1 == writes.size()
            || !Arrays.equals(write.suffix, writes.get(index + 1).suffix)) {
          end = index + 1;
        }
      }
      return writes.subList(firstWriteIndex, end);
    }

    private List<QueryTerm> addWrites(List<Write> sentWrites) {
      if (sentWrites.isEmpty()) {
        return terms;
      }
      List<QueryTerm> completed = new ArrayList<>(terms.size());
      for (QueryTerm term : terms) {
        List<Operation> operations =
            selectWrites(sentWrites, completed.size()).stream().map(Write::operation).toList();
        completed.add(TermSource.completeTerm(term, term.prefixes(), operations));
      }
      return completed;
    }

    @Nullable Split findSplitOfPrefixes() {
      int count = 0;
      int sizeBytes = 0;
      for (QueryTerm term : terms) {
        count += QueryTerm.countListedPrefixes(term.prefixes());
        sizeBytes += QueryTerm.getMaxBytes(term.prefixes());
      }
      return count <= MapQuery.MAX_PREFIX_COUNT && sizeBytes <= TermSource.MAX_PART_BYTES
          ? null
          : halveLongestList(
              terms.stream()
                  .map(
                      term ->
                          term.prefixes() instanceof Listed listed
                              ? listed.prefixes()
                              : List.<byte[]>of())
                  .toList());
    }

    /** Writes exceed the limit only if all have one suffix. */
    @Nullable Split findSplitOfWrites(List<Write> sentWrites) {
      int sizeBytes = 0;
      for (Write write : sentWrites) {
        sizeBytes += write.operation.entry().getSizeBytes();
      }
      return sizeBytes <= TermSource.MAX_PART_BYTES
          ? null
          : halveLongestList(
              IntStream.range(0, terms.size())
                  .mapToObj(
                      index -> selectWrites(sentWrites, index).stream().map(Write::prefix).toList())
                  .toList());
    }
  }

  private static List<Write> selectWrites(List<Write> writes, int termIndex) {
    return writes.stream().filter(write -> write.termIndex == termIndex).toList();
  }

  /** Takes ascending prefixes for each term. Returns null if no term has two. */
  private static @Nullable Split halveLongestList(List<List<byte[]>> prefixesByTerm) {
    int termIndex =
        IntStream.range(0, prefixesByTerm.size())
            .boxed()
            .max(Comparator.comparingInt(index -> prefixesByTerm.get(index).size()))
            .orElseThrow();
    List<byte[]> prefixes = prefixesByTerm.get(termIndex);
    return prefixes.size() < 2 ? null : new Split(termIndex, prefixes.get(prefixes.size() / 2));
  }
}
