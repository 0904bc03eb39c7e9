package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads an interval of a run map, one leaf's range at a time. For that range it merges the tables
 * and the runs of the nodes from the top to the leaf. The runs of a node keep their positions while
 * the cursor stays below it.
 */
final class RunCursor implements KeyCursor {
  /** The visited keys that count as the work of reading one leaf of a tree. */
  private static final int KEYS_PER_LEAF = 128;

  private final RunReader reader;
  private final BufferNode top;
  private final KeyInterval interval;
  private final boolean descending;
  private final UnopenedSources unopened;
  private final MergedSource merged;

  /** Null before the first read. */
  private @Nullable NodePath leaf;

  /** Where the cursor started or last skipped to, as {@link OperationSource} defines a bound. */
  private byte @Nullable [] bound;

  /** Where the interval or the leaf's range ends, whichever comes first. */
  private byte @Nullable [] segmentEnd;

  private boolean isInSegment;
  private byte @Nullable [] peekedKey;
  private boolean finished;
  private int leafCount;
  private long visitedKeyCount;

  RunCursor(
      RunReader reader,
      BufferNode top,
      List<TableContents> tables,
      KeyInterval interval,
      boolean descending) {
    this.reader = reader;
    this.top = top;
    this.interval = interval;
    this.descending = descending;
    unopened = new UnopenedSources(reader, tables, interval, descending);
    merged = new MergedSource(descending);
    bound = descending ? interval.highKey() : interval.lowKey();
    finished = interval.isEmpty();
  }

  @Override
  public byte @Nullable [] peekKey() {
    while (peekedKey == null && !finished) {
      if (!isInSegment) {
        enterSegment();
      }
      unopened.openReachedSources(merged, bound, segmentEnd);
      if (!merged.exhausted && (segmentEnd == null || merged.isBefore(segmentEnd))) {
        peekedKey = merged.copyKey();
      } else if (segmentEnd == null) {
        finished = true;
      } else {
        leaveSegment(segmentEnd);
      }
    }
    return peekedKey;
  }

  @Override
  public boolean isPeekedKeyRemoved() {
    return merged.isRemoval();
  }

  @Override
  public @Nullable TreeEntry takePeekedEntry() {
    TreeEntry entry = createPeekedEntry();
    skipPeekedEntry();
    return entry;
  }

  /** Returns the entry of the key that {@link #peekKey} has just returned, if it has one. */
  @Nullable TreeEntry createPeekedEntry() {
    return merged.createEntry(Objects.requireNonNull(peekedKey));
  }

  @Override
  public void skipPeekedEntry() {
    peekedKey = null;
    visitedKeyCount++;
    merged.advance();
  }

  @Override
  public void skipTo(byte[] key) {
    byte[] newBound = descending ? KeyInterval.createSuccessor(key) : key;
    if (finished || !precedes(bound, newBound)) {
      return;
    }
    if (!isInSegment || (segmentEnd != null && !precedes(newBound, segmentEnd))) {
      leaveSegment(newBound);
      return;
    }
    bound = newBound;
    seekBound();
  }

  @Override
  public void restrictSuffixes(String prefixTypes, KeyInterval suffixes) {
    if (Terms.isTerm(prefixTypes, interval)) {
      unopened.restrictRuns(SuffixRange.fromInterval(suffixes), merged);
      peekedKey = null;
    }
  }

  @Override
  public int getLeafCount() {
    return Math.toIntExact(leafCount + visitedKeyCount / KEYS_PER_LEAF);
  }

  @Override
  public long computeHeldBytes() {
    return unopened.computeHeldBytes();
  }

  private byte @Nullable [] getEnd(KeyInterval keys) {
    return descending ? keys.lowKey() : keys.highKey();
  }

  /** Returns whether {@code first} comes strictly before {@code second} in this order. */
  private boolean precedes(byte @Nullable [] first, byte[] second) {
    return descending
        ? KeyInterval.isBelow(second, first)
        : first != null && KeyInterval.isBelow(first, second);
  }

  /** Returns whether {@code range}, in which the cursor has been, extends beyond the bound. */
  private boolean reachesBound(KeyInterval range) {
    byte[] end = getEnd(range);
    return end == null || precedes(bound, end);
  }

  private void seekBound() {
    if (bound != null && !merged.exhausted && merged.isBefore(bound)) {
      peekedKey = null;
      unopened.prefetchBlocks(bound);
      merged.seek(bound);
    }
  }

  private void leaveSegment(byte[] newBound) {
    bound = newBound;
    finished = !reachesBound(interval);
    isInSegment = false;
    peekedKey = null;
  }

  private void enterSegment() {
    NodePath path = leaf;
    if (path == null) {
      path = NodePath.createTop(reader, top);
      unopened.addTables(merged, bound);
      unopened.addRuns(top);
    } else {
      seekBound();
      while (!reachesBound(path.range())) {
        unopened.removeRuns(path.node().level());
        path = Objects.requireNonNull(path.parent());
      }
    }
    while (path.node().level() > 0) {
      path = path.descendTo(reader, path.node().findChildIndex(bound, descending));
      unopened.addRuns(path.node());
    }
    leaf = path;
    leafCount++;
    segmentEnd = getEnd(interval.intersect(path.range()));
    isInSegment = true;
  }
}
