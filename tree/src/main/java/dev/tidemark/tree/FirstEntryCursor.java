package dev.tidemark.tree;

import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapQuery.FirstEntries;
import dev.tidemark.tree.MapQuery.Range;
import dev.tidemark.tree.PrefixSet.Listed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link FirstEntries} page by page, with the operations that its transaction had when the
 * cursor was opened (M12). It has no I/O.
 */
public final class FirstEntryCursor implements EntryCursor {
  private final QueryTerm term;
  private final KeyInterval keys;
  private final boolean descending;
  private final PageSource pages;

  /** Those on unread keys, in the cursor's order. */
  private final Queue<Operation> operations;

  /** Those of a {@link Listed} set that have unread keys, in the cursor's order. */
  private final Queue<byte[]> listedPrefixes;

  private final Queue<TreeEntry> entries = new ArrayDeque<>();
  private KeyInterval unread;
  private byte @Nullable [] lastPrefix;
  private byte @Nullable [] lastKey;
  private boolean finished;

  public FirstEntryCursor(
      TermSource source, KeyInterval keys, boolean descending, PageSource pages) {
    this.keys = keys;
    this.descending = descending;
    this.pages = pages;
    term = source.createTerm();
    operations = createQueue(source.listOperations(() -> listIntervals(keys)));
    listedPrefixes =
        createQueue(term.prefixes() instanceof Listed listed ? listed.prefixes() : List.of());
    unread = keys;
    dropReadKeys();
    source.trackReads(this::listReadIntervals);
  }

  @Override
  public @Nullable TreeEntry readNext() {
    while (entries.isEmpty() && hasUnreadKeys()) {
      fetchEntries();
    }
    TreeEntry entry = entries.poll();
    finished = entry == null;
    lastKey = entry == null ? lastKey : entry.key();
    return entry;
  }

  private boolean hasUnreadKeys() {
    return !unread.isEmpty() && !(term.prefixes() instanceof Listed && listedPrefixes.isEmpty());
  }

  private void fetchEntries() {
    KeyInterval interval = unread;
    PrefixSet prefixes = term.prefixes();
    if (prefixes instanceof Listed) {
      List<byte[]> sentPrefixes = listNextPrefixes();
      KeyInterval last = KeyInterval.ofPrefix(sentPrefixes.getLast());
      interval =
          interval.intersect(
              descending
                  ? new KeyInterval(last.lowKey(), null)
                  : new KeyInterval(interval.lowKey(), last.highKey()));
      prefixes = new Listed(descending ? sentPrefixes.reversed() : sentPrefixes);
    }
    List<Operation> sentOperations = new ArrayList<>(0);
    int sizeBytes = 0;
    for (Operation operation : operations) {
      if (!interval.contains(operation.entry().key())) {
        break;
      }
      sentOperations.add(operation);
      sizeBytes += operation.entry().getSizeBytes();
      if (sizeBytes > TermSource.MAX_PART_BYTES) {
        interval = interval.getPartThrough(operation.entry().key(), descending);
      }
    }
    FirstEntries query =
        new FirstEntries(
            new Range(interval, descending, pages.getPageSize()),
            TermSource.completeTerm(term, prefixes, sentOperations));
    TreeNode page = pages.fetchPage(query);
    addPage(page, query.listEntries(page));
  }

  private List<byte[]> listNextPrefixes() {
    List<byte[]> prefixes = new ArrayList<>();
    int sizeBytes = 0;
    for (byte[] prefix : listedPrefixes) {
      prefixes.add(prefix);
      sizeBytes += MapWrite.getMaxBytes(prefix);
      if (sizeBytes > TermSource.MAX_PART_BYTES || prefixes.size() == MapQuery.MAX_PREFIX_COUNT) {
        break;
      }
    }
    return prefixes;
  }

  private void addPage(TreeNode page, List<TreeEntry> pageEntries) {
    for (TreeEntry entry : descending ? pageEntries.reversed() : pageEntries) {
      byte[] prefix = term.prefixes().getPrefix(entry.key());
      if (!Arrays.equals(prefix, lastPrefix)) {
        entries.add(entry);
        lastPrefix = prefix;
      }
    }
    unread = unread.getRemainder(new KeyInterval(page.lowKey(), page.highKey()), descending);
    if (lastPrefix != null) {
      unread = unread.intersect(unread.getRemainder(KeyInterval.ofPrefix(lastPrefix), descending));
    }
    dropReadKeys();
  }

  private void dropReadKeys() {
    while (!operations.isEmpty() && !unread.contains(operations.element().entry().key())) {
      operations.remove();
    }
    while (!listedPrefixes.isEmpty()
        && !unread.overlaps(KeyInterval.ofPrefix(listedPrefixes.element()))) {
      listedPrefixes.remove();
    }
  }

  private List<KeyInterval> listReadIntervals() {
    if (finished) {
      return listIntervals(keys);
    }
    return lastKey == null ? List.of() : listIntervals(keys.getPartThrough(lastKey, descending));
  }

  private List<KeyInterval> listIntervals(KeyInterval interval) {
    return term.prefixes().listIntervals(KeyInterval.ALL).stream()
        .map(interval::intersect)
        .toList();
  }

  private <E> Queue<E> createQueue(List<E> ascending) {
    return new ArrayDeque<>(descending ? ascending.reversed() : ascending);
  }
}
