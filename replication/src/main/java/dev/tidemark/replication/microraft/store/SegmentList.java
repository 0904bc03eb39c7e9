package dev.tidemark.replication.microraft.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments that make up the log, oldest first. Immutable. */
final class SegmentList {
  private final List<Segment> segments;

  /** For each segment, the lowest {@code previousIndex} from it on. They never descend. */
  private final long[] baseIndexes;

  SegmentList(List<Segment> segments) {
    this.segments = List.copyOf(segments);
    baseIndexes = new long[segments.size() + 1];
    baseIndexes[segments.size()] = Long.MAX_VALUE;
    for (int position = segments.size() - 1; position >= 0; position--) {
      baseIndexes[position] =
          Math.min(baseIndexes[position + 1], this.segments.get(position).previousIndex());
    }
  }

  List<Segment> segments() {
    return segments;
  }

  /** Keeps the newest segment and its predecessors, back to a gap or the start of the log. */
  static SegmentList linkSegments(Collection<Segment> found) {
    List<Segment> sorted =
        found.stream().sorted(Comparator.comparingLong(Segment::sequence)).toList();
    int first = Math.max(0, sorted.size() - 1);
    while (first > 0
        && !sorted.get(first).startsLog()
        && sorted.get(first - 1).sequence() == sorted.get(first).sequence() - 1) {
      first--;
    }
    return new SegmentList(sorted.subList(first, sorted.size()));
  }

  /** Returns the newest linked segments that begin before the entry {@code index}, or none. */
  static SegmentList linkSegmentsBefore(Collection<Segment> found, long index) {
    List<Segment> remaining = new ArrayList<>(found);
    SegmentList list = linkSegments(remaining);
    while (list.getBaseIndex() >= index && remaining.removeAll(list.segments())) {
      list = linkSegments(remaining);
    }
    return list;
  }

  /** Returns the index that precedes the oldest entry. */
  long getBaseIndex() {
    return getEndIndex(-1);
  }

  /** Returns the position of the segment for the entry {@code index}, or -1 if it is purged. */
  int findPosition(long index) {
    int low = 0;
    for (int high = segments.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (baseIndexes[middle] < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** Returns the highest index that no segment after {@code position} replaces. */
  long getEndIndex(int position) {
    return baseIndexes[position + 1];
  }

  /**
   * Returns a commit point whose successors are all in the log: the newest at or below {@code
   * maxIndex}, else the oldest, else null.
   */
  @Nullable CommitPoint findCommitPoint(long maxIndex) {
    long baseIndex = getBaseIndex();
    long endIndex = Long.MAX_VALUE;
    CommitPoint oldest = null;
    for (Segment segment : segments.reversed()) {
      endIndex = Math.min(endIndex, segment.previousIndex());
      CommitPoint point = segment.commitPoint();
      if (point.index() >= baseIndex && point.index() <= endIndex) {
        if (point.index() <= maxIndex) {
          return point;
        }
        oldest = point;
      }
    }
    return oldest;
  }
}
