package dev.tidemark.testkit.simulation;

import java.util.Collections;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What one transaction does to one map of small integer keys, as the application sees it. */
final class MapAttempt {
  final long rootOid;

  /** The entries that the transaction sees. */
  final NavigableMap<Integer, Long> entries;

  final Set<Integer> replacedKeys = new HashSet<>();
  final NavigableMap<Integer, Long> additions = new TreeMap<>();
  final Set<Integer> checkedKeys = new HashSet<>();
  boolean writesEveryKey;
  boolean deletesMap;

  MapAttempt(long rootOid, NavigableMap<Integer, Long> storedEntries) {
    this.rootOid = rootOid;
    this.entries = new TreeMap<>(storedEntries);
  }

  boolean hasWrites() {
    return writesEveryKey || !replacedKeys.isEmpty() || !additions.isEmpty();
  }

  /** Returns whether this attempt must fail if {@code earlier} commits after its snapshot (M1). */
  boolean conflictsWith(MapAttempt earlier) {
    if (writesEveryKey || earlier.writesEveryKey) {
      return earlier.hasWrites() && (hasWrites() || !checkedKeys.isEmpty());
    }
    Set<Integer> exclusiveKeys = new HashSet<>(replacedKeys);
    exclusiveKeys.addAll(checkedKeys);
    return !Collections.disjoint(exclusiveKeys, earlier.replacedKeys)
        || !Collections.disjoint(exclusiveKeys, earlier.additions.keySet())
        || !Collections.disjoint(additions.keySet(), earlier.replacedKeys);
  }

  /** Returns whether both write one key of one map, other than by two additions. */
  boolean sharesWrittenKey(MapAttempt other) {
    return rootOid == other.rootOid
        && hasWrites()
        && other.hasWrites()
        && (writesEveryKey
            || other.writesEveryKey
            || !Collections.disjoint(replacedKeys, other.replacedKeys)
            || !Collections.disjoint(replacedKeys, other.additions.keySet())
            || !Collections.disjoint(additions.keySet(), other.replacedKeys));
  }

  /** Returns the entries after this attempt, given those just before its commit. */
  NavigableMap<Integer, Long> applyTo(NavigableMap<Integer, Long> previous) {
    NavigableMap<Integer, Long> result = new TreeMap<>(writesEveryKey ? entries : previous);
    if (!writesEveryKey) {
      additions.forEach((key, delta) -> result.merge(key, delta, Long::sum));
      replacedKeys.forEach(key -> result.compute(key, (_, _) -> entries.get(key)));
    }
    return result;
  }

  @Override
  public String toString() {
    return "map %s (writes %s, additions %s, checks %s)"
        .formatted(rootOid, writesEveryKey ? "every key" : replacedKeys, additions, checkedKeys);
  }
}
