package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads an interval of a run map, one leaf's range at a time. For that range it merges the tables
 * and the runs of the nodes from the top to the leaf. The sources of a node keep their positions
 * while the cursor stays below it.
 *
 * <p>For the keys of one term it reads only the slots and the runs that may have the term. From a
 * cold disk it reads the runs' indexes in parallel, and then their blocks.
 */
final class RunCursor implements KeyCursor {
  /** The visited keys that count as the work of reading one leaf of a tree. */
  private static final int KEYS_PER_LEAF = 128;

  /** A node on the path to the leaf, and the sources of its runs, the oldest first. */
  private record Level(BufferNode node, KeyInterval range, List<RunSource> sources) {}

  private final RunReader reader;
  private final BufferNode top;
  private final List<TableContents> tables;
  private final KeyInterval interval;
  private final boolean descending;
  private final boolean hasTerm;
  private final long termHash;
  private final List<Level> path = new ArrayList<>();

  private @Nullable MergedSource tableSource;

  /** Null before the first read, and while the cursor is outside the leaf's range. */
  private @Nullable MergedSource source;

  /** Where the next descent starts, as {@link OperationSource} defines a bound. */
  private byte @Nullable [] bound;

  /** The part of the interval that lies in the leaf's range. */
  private KeyInterval segment;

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
    this.tables = tables;
    this.interval = interval;
    this.descending = descending;
    int termLength = Terms.findCommonTermLength(interval);
    hasTerm = termLength > 0;
    termHash = Terms.computeHash(interval.lowKey(), 0, termLength);
    bound = descending ? interval.highKey() : interval.lowKey();
    segment = interval;
    finished = interval.isEmpty();
  }

  @Override
  public byte @Nullable [] peekKey() {
    while (peekedKey == null && !finished) {
      MergedSource merged = source != null ? source : openSegment();
      byte[] end = getEnd(segment);
      if (!merged.exhausted && (end == null || merged.isBefore(end))) {
        peekedKey = merged.copyKey();
      } else if (end == null) {
        finished = true;
      } else {
        leaveSegment(end);
      }
    }
    return peekedKey;
  }

  @Override
  public boolean isPeekedKeyRemoved() {
    return Objects.requireNonNull(source).isRemoval();
  }

  @Override
  public @Nullable TreeEntry takePeekedEntry() {
    TreeEntry entry = createPeekedEntry();
    skipPeekedEntry();
    return entry;
  }

  /** Returns the entry of the key that {@link #peekKey} has just returned, if it has one. */
  @Nullable TreeEntry createPeekedEntry() {
    return Objects.requireNonNull(source).createEntry(Objects.requireNonNull(peekedKey));
  }

  @Override
  public void skipPeekedEntry() {
    peekedKey = null;
    visitedKeyCount++;
    Objects.requireNonNull(source).advance();
  }

  @Override
  public void skipTo(byte[] key) {
    byte[] newBound = descending ? KeyInterval.createSuccessor(key) : key;
    if (finished || !precedes(bound, newBound)) {
      return;
    }
    byte[] end = getEnd(segment);
    if (source == null || (end != null && !precedes(newBound, end))) {
      leaveSegment(newBound);
    } else if (!source.exhausted && source.isBefore(newBound)) {
      peekedKey = null;
      prefetchBlocks(newBound, path.size());
      source.seek(newBound);
    }
  }

  @Override
  public int getLeafCount() {
    return Math.toIntExact(leafCount + visitedKeyCount / KEYS_PER_LEAF);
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

  private void leaveSegment(byte[] newBound) {
    byte[] end = getEnd(interval);
    finished = end != null && !precedes(newBound, end);
    bound = newBound;
    source = null;
    peekedKey = null;
  }

  private MergedSource openSegment() {
    leafCount++;
    while (!path.isEmpty() && !reachesBound(path.getLast().range)) {
      path.removeLast();
    }
    int keptCount = path.size();
    descendToLeaf();
    prefetchBlocks(bound, keptCount);
    List<OperationSource> sources = new ArrayList<>();
    for (int depth = path.size() - 1; depth >= 0; depth--) {
      for (RunSource run : path.get(depth).sources) {
        if (depth >= keptCount) {
          run.seek(bound);
        }
        sources.add(run);
      }
    }
    sources.add(tableSource != null ? tableSource : openTables());
    MergedSource merged = new MergedSource(sources, descending);
    merged.seek(bound);
    segment = interval.intersect(path.getLast().range);
    source = merged;
    return merged;
  }

  /** Returns whether {@code range}, in which the cursor has been, extends beyond the bound. */
  private boolean reachesBound(KeyInterval range) {
    byte[] end = getEnd(range);
    return end == null || precedes(bound, end);
  }

  private void descendToLeaf() {
    int keptCount = path.size();
    if (path.isEmpty()) {
      path.add(new Level(top, KeyInterval.ALL, new ArrayList<>()));
    }
    for (Level parent = path.getLast(); parent.node.level() > 0; parent = path.getLast()) {
      int index = parent.node.findChildIndex(bound, descending);
      path.add(
          new Level(
              reader.readChild(parent.node, index),
              parent.node.getChildRange(index, parent.range),
              new ArrayList<>()));
    }
    List<Level> addedLevels = path.subList(keptCount, path.size());
    List<Run> runs = new ArrayList<>();
    addedLevels.forEach(level -> runs.addAll(level.node.runs()));
    Iterator<RunIndex> indexes = reader.readIndexes(runs).iterator();
    for (Level level : addedLevels) {
      for (int count = level.node.runs().size(); count > 0; count--) {
        RunIndex index = indexes.next();
        if ((!hasTerm || index.filter().mayContainTerm(termHash)) && index.overlaps(interval)) {
          level.sources.add(new RunSource(reader, index, descending));
        }
      }
    }
  }

  /**
   * The sources of the first {@code positionedCount} levels move only if they are before the bound.
   */
  private void prefetchBlocks(byte @Nullable [] newBound, int positionedCount) {
    if (!reader.isBlocking()) {
      return;
    }
    LongArrayList oids = new LongArrayList();
    for (int depth = 0; depth < path.size(); depth++) {
      for (RunSource run : path.get(depth).sources) {
        if (depth >= positionedCount || (!run.exhausted && run.isBefore(newBound))) {
          run.collectBlockOid(newBound, oids);
        }
      }
    }
    reader.prefetchObjects(oids.toLongArray());
  }

  private MergedSource openTables() {
    List<OperationSource> slots = new ArrayList<>();
    for (TableContents table : tables) {
      if (hasTerm) {
        table.collectTermSources(termHash, reader.getTid(), descending, slots);
      } else {
        table.collectSources(reader.getTid(), descending, slots);
      }
    }
    slots.forEach(slot -> slot.seek(bound));
    tableSource = new MergedSource(slots, descending);
    return tableSource;
  }
}
