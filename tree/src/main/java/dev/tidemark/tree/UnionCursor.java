package dev.tidemark.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Visits each suffix once that one of several prefixes has, removed keys included. */
final class UnionCursor {
  /** The keys of one prefix. */
  private final class Source {
    final int index;
    final byte[] prefix;
    final KeyCursor cursor;
    byte[] suffix = KeyInterval.ALL.lowKey();
    int countedLeafCount;

    Source(int index, byte[] prefix, KeyCursor cursor) {
      this.index = index;
      this.prefix = prefix;
      this.cursor = cursor;
    }

    /** Queues this source under its next suffix, if it has one. */
    void enqueue() {
      byte[] key = cursor.peekKey();
      leafCount += cursor.getLeafCount() - countedLeafCount;
      countedLeafCount = cursor.getLeafCount();
      if (key != null) {
        suffix = KeyIntersection.concatenate(KeyInterval.ALL.lowKey(), key, prefix.length);
        sources.add(this);
      }
    }
  }

  private final boolean descending;
  private final PriorityQueue<Source> sources;

  /** A damaged leaf may not advance, so each call moves a source at most once. */
  private final List<Source> movedSources = new ArrayList<>();

  private int leafCount;

  /** Reads those keys of {@code keys} that consist of one of {@code prefixes} and a suffix. */
  UnionCursor(MapView map, List<byte[]> prefixes, KeyInterval keys, MapQuery.Range suffixes) {
    descending = suffixes.descending();
    sources =
        new PriorityQueue<>(
            Math.max(1, prefixes.size()),
            (first, second) -> {
              int order = KeyInterval.compareKeys(first.suffix, second.suffix, descending);
              return order != 0 ? order : Integer.compare(first.index, second.index);
            });
    for (int index = 0; index < prefixes.size(); index++) {
      byte[] prefix = prefixes.get(index);
      KeyInterval interval = suffixes.interval().prependPrefix(prefix).intersect(keys);
      new Source(index, prefix, map.openCursor(interval, descending)).enqueue();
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
    while (Arrays.equals(peekSuffix(), suffix)) {
      Source source = sources.remove();
      if (entry == null) {
        entry = source.cursor.takePeekedEntry();
      } else {
        source.cursor.skipPeekedEntry();
      }
      movedSources.add(source);
    }
    enqueueMovedSources();
    return entry;
  }

  /** Drops the suffixes that precede {@code suffix} in this cursor's order. */
  void skipTo(byte[] suffix) {
    while (!sources.isEmpty()
        && KeyInterval.compareKeys(sources.element().suffix, suffix, descending) < 0) {
      Source source = sources.remove();
      source.cursor.skipPeekedEntry();
      source.cursor.skipTo(KeyIntersection.concatenate(source.prefix, suffix, 0));
      movedSources.add(source);
    }
    enqueueMovedSources();
  }

  /** Returns the work since it reached its first suffix, as a number of leaves read. */
  int getLeafCount() {
    return leafCount;
  }

  private void enqueueMovedSources() {
    movedSources.forEach(Source::enqueue);
    movedSources.clear();
  }
}
