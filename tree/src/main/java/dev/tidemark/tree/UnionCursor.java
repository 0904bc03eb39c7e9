package dev.tidemark.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Visits each suffix once that one of several prefixes has, removed keys included. A prefix whose
 * cursor does not fit in the {@link QueryMemory} keeps only its position.
 */
final class UnionCursor {
  /** An open cursor is measured again after this many moves, or when it has entered a leaf. */
  private static final int MOVES_PER_MEASUREMENT = 16;

  /** The keys of one prefix. */
  private final class Source {
    final int index;
    final byte[] prefix;
    byte[] suffix = KeyInterval.ALL.lowKey();
    private @Nullable KeyCursor cursor;
    private int countedLeafCount;
    private int moveCount;
    private int reservedSuffixBytes;

    /** What {@link #memory} counts for the cursor, or 0 if it did not fit. */
    private long heldBytes;

    Source(int index, byte[] prefix) {
      this.index = index;
      this.prefix = prefix;
    }

    /** Opens a cursor at the first key of {@code suffixes}. */
    KeyCursor openCursor(KeyInterval suffixes) {
      cursor = map.openCursor(suffixes.prependPrefix(prefix).intersect(keys), descending);
      countedLeafCount = 0;
      moveCount = 0;
      return cursor;
    }

    /** Moves past {@link #suffix}, and returns its entry if {@code needsEntry}. */
    @Nullable TreeEntry passSuffix(boolean needsEntry) {
      KeyCursor current = cursor;
      if (current == null && !needsEntry) {
        openCursor(range.getRemainder(suffix, descending));
        return null;
      }
      if (current == null) {
        current = openCursor(range.getPartThrough(suffix, !descending));
        if (!Arrays.equals(current.peekKey(), KeyIntersection.concatenate(prefix, suffix, 0))) {
          throw new MalformedTreeException("the keys of a prefix are out of order");
        }
      }
      if (needsEntry) {
        return current.takePeekedEntry();
      }
      current.skipPeekedEntry();
      return null;
    }

    /** Queues this source under its next suffix, if it has one. */
    void enqueue() {
      KeyCursor current = Objects.requireNonNull(cursor);
      byte[] key = current.peekKey();
      int addedLeafCount = current.getLeafCount() - countedLeafCount;
      leafCount += addedLeafCount;
      countedLeafCount += addedLeafCount;
      if (key == null) {
        memory.releaseCursor(heldBytes);
        cursor = null;
        return;
      }
      suffix = KeyIntersection.concatenate(KeyInterval.ALL.lowKey(), key, prefix.length);
      if (suffix.length > reservedSuffixBytes) {
        memory.reserveBytes(suffix.length - reservedSuffixBytes);
        reservedSuffixBytes = suffix.length;
      }
      sources.add(this);
      if (moveCount++ % MOVES_PER_MEASUREMENT == 0 || addedLeafCount > 0) {
        measureCursor(current);
      }
    }

    @SuppressWarnings("ReferenceEquality") // The source may have opened another cursor since.
    private void measureCursor(KeyCursor current) {
      boolean isExcess = heldBytes == 0 && moveCount > 1;
      if (isExcess) {
        return;
      }
      memory.releaseCursor(heldBytes);
      heldBytes = Math.max(1, current.computeHeldBytes());
      if (!memory.tryHoldCursor(heldBytes)) {
        heldBytes = 0;
        memory.replaceExcessCursor(() -> cursor = cursor == current ? null : cursor);
      }
    }
  }

  private final MapView map;
  private final KeyInterval keys;
  private final KeyInterval range;
  private final QueryMemory memory;
  private final boolean descending;
  private final PriorityQueue<Source> sources;

  private int leafCount;

  /** Reads those keys of {@code keys} that consist of one of {@code prefixes} and a suffix. */
  UnionCursor(
      MapView map,
      List<byte[]> prefixes,
      KeyInterval keys,
      MapQuery.Range suffixes,
      QueryMemory memory) {
    this.map = map;
    this.keys = keys;
    this.memory = memory;
    range = suffixes.interval();
    descending = suffixes.descending();
    sources =
        new PriorityQueue<>(
            Math.max(1, prefixes.size()),
            (first, second) -> {
              int order = KeyInterval.compareKeys(first.suffix, second.suffix, descending);
              return order != 0 ? order : Integer.compare(first.index, second.index);
            });
    for (int index = 0; index < prefixes.size(); index++) {
      Source source = new Source(index, prefixes.get(index));
      source.openCursor(range);
      source.enqueue();
    }
    leafCount = 0;
  }

  /** Returns the next suffix without moving past it, or null after the last. */
  byte @Nullable [] peekSuffix() {
    return sources.isEmpty() ? null : sources.element().suffix;
  }

  /** Moves past the next suffix, and returns its entry under the lowest prefix, if any. */
  @Nullable TreeEntry takeEntry() {
    byte[] suffix = Objects.requireNonNull(peekSuffix());
    TreeEntry entry = null;
    for (Source source : removeSources(other -> Arrays.equals(other, suffix))) {
      TreeEntry passed = source.passSuffix(entry == null);
      entry = entry == null ? passed : entry;
      source.enqueue();
    }
    return entry;
  }

  /** Drops the suffixes that precede {@code suffix} in this cursor's order. */
  void skipTo(byte[] suffix) {
    for (Source source :
        removeSources(other -> KeyInterval.compareKeys(other, suffix, descending) < 0)) {
      var _ = source.passSuffix(false);
      Objects.requireNonNull(source.cursor)
          .skipTo(KeyIntersection.concatenate(source.prefix, suffix, 0));
      source.enqueue();
    }
  }

  /** Returns the work since it reached its first suffix, as a number of leaves read. */
  int getLeafCount() {
    return leafCount;
  }

  /** A damaged leaf may not advance, so the sources leave the queue before any of them moves. */
  private List<Source> removeSources(Predicate<byte[]> suffixCondition) {
    List<Source> removed = new ArrayList<>(1);
    while (!sources.isEmpty() && suffixCondition.test(sources.element().suffix)) {
      removed.add(sources.remove());
    }
    return removed;
  }
}
