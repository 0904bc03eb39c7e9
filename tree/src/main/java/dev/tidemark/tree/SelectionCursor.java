package dev.tidemark.tree;

import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapQuery.Range;
import dev.tidemark.tree.MapQuery.Selection;
import dev.tidemark.tree.PrefixSet.Listed;
import dev.tidemark.tree.SelectionPage.Split;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Selection} page by page, with the operations that its transaction had when the
 * cursor was opened (M12). It has no I/O.
 *
 * <p>A term with too many prefixes or operations for one query is split in two. The selection is
 * then the union of its <i>parts</i>, which this cursor merges.
 */
public final class SelectionCursor implements EntryCursor {
  /** One operation of the transaction on a key of a term. */
  private record Write(int termIndex, byte[] prefix, byte[] suffix, Operation operation) {}

  private final boolean descending;
  private final PageSource pages;
  private final List<Part> parts = new ArrayList<>(1);
  private byte @Nullable [] lastSuffix;
  private boolean finished;

  public SelectionCursor(
      List<TermSource> sources, KeyInterval suffixes, boolean descending, PageSource pages) {
    if (sources.size() > MapQuery.MAX_TERM_COUNT) {
      throw new IllegalArgumentException(
          "A selection has %s terms; the limit is %s"
              .formatted(sources.size(), MapQuery.MAX_TERM_COUNT));
    }
    this.descending = descending;
    this.pages = pages;
    List<Write> writes = new ArrayList<>(0);
    for (int termIndex = 0; termIndex < sources.size(); termIndex++) {
      TermSource source = sources.get(termIndex);
      PrefixSet prefixes = source.prefixes();
      for (Operation operation : source.listOperations(() -> prefixes.listIntervals(suffixes))) {
        byte[] key = operation.entry().key();
        byte[] prefix = prefixes.getPrefix(key);
        byte[] suffix = Arrays.copyOfRange(key, prefix.length, key.length);
        if (suffixes.contains(suffix)) {
          writes.add(new Write(termIndex, prefix, suffix, operation));
        }
      }
      source.trackReads(() -> listReadIntervals(prefixes, suffixes));
    }
    writes.sort(
        (first, second) -> KeyInterval.compareKeys(first.suffix, second.suffix, descending));
    parts.add(new Part(sources.stream().map(TermSource::createTerm).toList(), writes, suffixes));
  }

  @Override
  public @Nullable TreeEntry readNext() {
    fillParts();
    if (parts.isEmpty()) {
      finished = true;
      return null;
    }
    byte[] suffix = parts.getFirst().matches.element().key();
    for (Part part : parts) {
      byte[] other = part.matches.element().key();
      suffix = KeyInterval.compareKeys(other, suffix, descending) < 0 ? other : suffix;
    }
    TreeEntry lowest = null;
    for (Part part : parts) {
      if (Arrays.equals(part.matches.element().key(), suffix)) {
        TreeEntry entry = SelectionPage.decodeMatch(part.matches.remove());
        lowest = lowest == null || KeyInterval.isBelow(entry.key(), lowest.key()) ? entry : lowest;
      }
    }
    lastSuffix = suffix;
    return lowest;
  }

  /** Leaves only parts with a match. */
  private void fillParts() {
    for (int index = 0; index < parts.size(); ) {
      Part part = parts.get(index);
      if (!part.matches.isEmpty()) {
        index++;
      } else if (part.unread.isEmpty()) {
        parts.remove(index);
      } else {
        advancePart(index);
      }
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
  }

  private List<KeyInterval> listReadIntervals(PrefixSet prefixes, KeyInterval suffixes) {
    if (finished) {
      return prefixes.listIntervals(suffixes);
    }
    return lastSuffix == null
        ? List.of()
        : prefixes.listIntervals(suffixes.getPartThrough(lastSuffix, descending));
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
      unread = unread.getRemainder(covered, descending);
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
