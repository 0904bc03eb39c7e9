package dev.tidemark.tree;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shows a transaction's later writes in a query whose requests carry the operations of the time
 * when its cursor was opened (M12). It opens that cursor again when it reaches the first position
 * that has been written since, so writes behind it, or beyond where it stops, cost no request.
 *
 * <p>A <i>position</i> is the interval that yields one entry: a suffix of a selection, or the keys
 * of one prefix.
 */
public final class ReopeningCursor implements EntryCursor {
  private static final int FIRST_REOPENED_PAGE_SIZE = 16;

  private final List<TermSource> sources;
  private final PageSource pages;
  private final boolean descending;
  private final BiFunction<PrefixSet, byte[], KeyInterval> positionFunction;
  private final BiFunction<KeyInterval, PageSource, EntryCursor> cursorFactory;

  /** For each source, the number of its {@link MapChanges#trackWrites} that have been examined. */
  private final int[] examinedCounts;

  private KeyInterval unread;
  private EntryCursor entries;

  /** The part of {@link #unread} from the first position that {@link #entries} may show stale. */
  private @Nullable KeyInterval stale;

  private boolean finished;

  private ReopeningCursor(
      List<TermSource> sources,
      KeyInterval interval,
      boolean descending,
      PageSource pages,
      BiFunction<PrefixSet, byte[], KeyInterval> positionFunction,
      BiFunction<KeyInterval, PageSource, EntryCursor> cursorFactory) {
    this.sources = sources;
    this.pages = pages;
    this.descending = descending;
    this.positionFunction = positionFunction;
    this.cursorFactory = cursorFactory;
    examinedCounts = sources.stream().mapToInt(source -> source.trackWrites().size()).toArray();
    unread = interval;
    entries = cursorFactory.apply(interval, pages);
  }

  /** Opens a {@link SelectionCursor} that shows later writes. */
  public static EntryCursor openSelection(
      List<TermSource> sources, KeyInterval suffixes, boolean descending, PageSource pages) {
    return openCursor(
        sources,
        suffixes,
        descending,
        pages,
        (prefixes, key) ->
            KeyInterval.ofKey(Arrays.copyOfRange(key, prefixes.getPrefix(key).length, key.length)),
        (interval, pageSource) -> new SelectionCursor(sources, interval, descending, pageSource));
  }

  /** Opens a {@link FirstEntryCursor} that shows later writes. */
  public static EntryCursor openFirstEntries(
      TermSource source, KeyInterval keys, boolean descending, PageSource pages) {
    return openCursor(
        List.of(source),
        keys,
        descending,
        pages,
        (prefixes, key) -> KeyInterval.ofPrefix(prefixes.getPrefix(key)),
        (interval, pageSource) -> new FirstEntryCursor(source, interval, descending, pageSource));
  }

  private static EntryCursor openCursor(
      List<TermSource> sources,
      KeyInterval interval,
      boolean descending,
      PageSource pages,
      BiFunction<PrefixSet, byte[], KeyInterval> positionFunction,
      BiFunction<KeyInterval, PageSource, EntryCursor> cursorFactory) {
    return sources.stream().allMatch(source -> source.changes() == null)
        ? cursorFactory.apply(interval, pages)
        : new ReopeningCursor(
            sources, interval, descending, pages, positionFunction, cursorFactory);
  }

  @Override
  public @Nullable TreeEntry readNext() {
    if (finished) {
      return null;
    }
    examineWrites();
    TreeEntry entry =
        stale != null && stale.coversStartOf(unread, descending) ? null : entries.readNext();
    if (stale != null && (entry == null || stale.overlaps(getPosition(entry)))) {
      entries = cursorFactory.apply(unread, new ReopenedPages());
      stale = null;
      entry = entries.readNext();
    }
    finished = entry == null;
    if (entry != null) {
      unread = unread.intersect(unread.getRemainder(getPosition(entry), descending));
      finished = unread.isEmpty();
    }
    return entry;
  }

  private KeyInterval getPosition(TreeEntry entry) {
    return positionFunction.apply(sources.getFirst().prefixes(), entry.key());
  }

  private void examineWrites() {
    for (int index = 0; index < sources.size(); index++) {
      PrefixSet prefixes = sources.get(index).prefixes();
      List<byte @Nullable []> keys = sources.get(index).trackWrites();
      for (; examinedCounts[index] < keys.size(); examinedCounts[index]++) {
        byte[] key = keys.get(examinedCounts[index]);
        if (key == null) {
          stale = unread;
        } else if (prefixes.containsKey(key)) {
          addWrittenPosition(positionFunction.apply(prefixes, key));
        }
      }
    }
  }

  private void addWrittenPosition(KeyInterval position) {
    if (!position.overlaps(unread)) {
      return;
    }
    KeyInterval rest =
        descending
            ? new KeyInterval(unread.lowKey(), position.highKey())
            : new KeyInterval(position.lowKey(), unread.highKey());
    if (stale == null || !stale.overlaps(position)) {
      stale = rest;
    }
  }

  /** Pages start small again, since the next write may make the rest of one stale. */
  private final class ReopenedPages implements PageSource {
    private long entryCount;

    @Override
    public TreeNode fetchPage(MapQuery query) {
      TreeNode page = pages.fetchPage(query);
      entryCount += page.getEntryCount();
      return page;
    }

    @Override
    public TreeNode fetchBarePage(MapQuery query) {
      return pages.fetchBarePage(query);
    }

    @Override
    public int getPageSize() {
      return (int) Math.min(pages.getPageSize(), FIRST_REOPENED_PAGE_SIZE + entryCount);
    }
  }
}
