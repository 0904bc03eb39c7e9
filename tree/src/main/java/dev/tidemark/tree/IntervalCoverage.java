package dev.tidemark.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts how many of some intervals, which may overlap, contain a key. */
final class IntervalCoverage {
  /** Each count applies from its key up to the next one. */
  private final NavigableMap<byte[], Integer> countsByLowKey =
      new TreeMap<>(Arrays::compareUnsigned);

  private final List<KeyInterval> union;

  IntervalCoverage(List<KeyInterval> intervals) {
    union = MapChanges.mergeIntervals(new ArrayList<>(intervals));
    for (KeyInterval interval : intervals) {
      if (!interval.isEmpty()) {
        countsByLowKey.merge(interval.lowKey(), 1, Integer::sum);
        if (interval.highKey() != null) {
          countsByLowKey.merge(interval.highKey(), -1, Integer::sum);
        }
      }
    }
    int count = 0;
    for (var bound : countsByLowKey.entrySet()) {
      count += bound.getValue();
      bound.setValue(count);
    }
  }

  /** Returns the covered keys as ascending, disjoint intervals. */
  List<KeyInterval> getUnion() {
    return union;
  }

  int countIntervals(byte[] key) {
    var bound = countsByLowKey.floorEntry(key);
    return bound == null ? 0 : bound.getValue();
  }
}
