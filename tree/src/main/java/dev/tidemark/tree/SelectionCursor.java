package dev.tidemark.tree;

import dev.tidemark.base.Invariant;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapQuery.Selection;
import dev.tidemark.tree.PartUnion.Write;
import dev.tidemark.tree.PrefixSet.Listed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Selection} with the operations that its transaction had when the cursor was opened
 * (M12). It has no I/O.
 *
 * <p>A server intersects all terms, as long as that takes few {@linkplain PartUnion parts}.
 * Otherwise each term with several prefixes gets a cursor of its own, and this one intersects them.
 * The requests then grow with the sum of the terms' prefixes, and not with their product.
 */
public final class SelectionCursor implements EntryCursor {
  /** The first page of a term's own cursor. Most of its entries may be no matches. */
  private static final int FIRST_CANDIDATE_COUNT = 256;

  private final List<QueryTerm> terms;
  private final List<Write> writes = new ArrayList<>(0);
  private final KeyInterval suffixes;
  private final boolean descending;
  private final PageSource pages;

  /** The entries are those of the first, whose suffixes all others have. */
  private List<PartUnion> unions;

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
    this.suffixes = suffixes;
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
      source.trackReads(() -> listReadIntervals(prefixes));
    }
    writes.sort(
        (first, second) -> KeyInterval.compareKeys(first.suffix(), second.suffix(), descending));
    terms = sources.stream().map(TermSource::createTerm).toList();
    unions = List.of(new PartUnion(terms, writes, suffixes, descending, pages));
  }

  @Override
  public @Nullable TreeEntry readNext() {
    if (!finished && !unions.getFirst().tryFillParts()) {
      unions = openSeparateUnions();
    }
    byte[] suffix = finished ? null : findCommonSuffix();
    if (suffix == null) {
      finished = true;
      return null;
    }
    lastSuffix = suffix;
    return unions.getFirst().takeEntry(suffix);
  }

  /** Skips each union to the next suffix of the others, until all have the same. */
  private byte @Nullable [] findCommonSuffix() {
    byte[] candidate = null;
    for (int index = 0, agreedCount = 0; agreedCount < unions.size(); ) {
      PartUnion union = unions.get(index);
      if (candidate != null) {
        union.skipTo(candidate);
      }
      Invariant.check(union.tryFillParts(), "A separate union has split several terms");
      byte[] suffix = union.peekSuffix();
      if (suffix == null) {
        return null;
      }
      agreedCount = Arrays.equals(suffix, candidate) ? agreedCount + 1 : 1;
      candidate = suffix;
      index = (index + 1) % unions.size();
    }
    return candidate;
  }

  private List<PartUnion> openSeparateUnions() {
    return IntStream.range(0, terms.size())
        .filter(this::isSplittable)
        .mapToObj(this::openUnion)
        .toList();
  }

  private boolean isSplittable(int termIndex) {
    return !(terms.get(termIndex).prefixes() instanceof Listed(List<byte[]> prefixes))
        || prefixes.size() > 1;
  }

  /** Returns the unread matches of one term and of all those that cannot be split. */
  private PartUnion openUnion(int splittableIndex) {
    List<Integer> termIndexes =
        IntStream.range(0, terms.size())
            .filter(index -> index == splittableIndex || !isSplittable(index))
            .boxed()
            .toList();
    KeyInterval unread =
        lastSuffix == null ? suffixes : suffixes.getRemainder(lastSuffix, descending);
    List<Write> unionWrites = new ArrayList<>();
    for (Write write : writes) {
      int index = termIndexes.indexOf(write.termIndex());
      if (index >= 0 && unread.contains(write.suffix())) {
        unionWrites.add(new Write(index, write.prefix(), write.suffix(), write.operation()));
      }
    }
    return new PartUnion(
        termIndexes.stream().map(terms::get).toList(),
        unionWrites,
        unread,
        descending,
        new CandidatePages());
  }

  private List<KeyInterval> listReadIntervals(PrefixSet prefixes) {
    if (finished) {
      return prefixes.listIntervals(suffixes);
    }
    return lastSuffix == null
        ? List.of()
        : prefixes.listIntervals(suffixes.getPartThrough(lastSuffix, descending));
  }

  /** The pages of one separate union. They grow with what it has read. */
  private final class CandidatePages implements PageSource {
    private long entryCount;

    @Override
    public TreeNode fetchPage(MapQuery query) {
      TreeNode page = pages.fetchBarePage(query);
      entryCount += page.getEntryCount();
      return page;
    }

    @Override
    public int getPageSize() {
      return Math.clamp(entryCount / 2, FIRST_CANDIDATE_COUNT, MapQuery.MAX_PAGE_ENTRIES);
    }
  }
}
