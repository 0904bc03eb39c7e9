package dev.tidemark.server.commit;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each of a request's first maps, one interval that contains all its written and checked keys.
 * Other maps are unbounded. It fits the fixed overhead that a reservation is charged.
 */
final class KeyBounds {
  private static final int MAX_MAP_COUNT = 8;
  private static final int MAX_BOUND_BYTES = 64;

  private final Map<Long, KeyInterval> intervalsByRootOid = new HashMap<>();

  /** {@code map} must not write every key. */
  void addMap(MapFootprint map) {
    KeyOperations operations = map.write().operations();
    if (operations.getCount() > 0) {
      byte[] highKey = KeyInterval.createSuccessor(operations.getKey(operations.getCount() - 1));
      addInterval(map.rootOid(), new KeyInterval(operations.getKey(0), highKey));
    }
    List<KeyInterval> checks = map.write().checks();
    if (!checks.isEmpty()) {
      addInterval(
          map.rootOid(), new KeyInterval(checks.getFirst().lowKey(), checks.getLast().highKey()));
    }
  }

  void addWholeMap(long rootOid) {
    addInterval(rootOid, KeyInterval.ALL);
  }

  /** Returns whether both requests may have a key in common in the map {@code rootOid}. */
  boolean overlapsInMap(KeyBounds other, long rootOid) {
    return getInterval(rootOid).overlaps(other.getInterval(rootOid));
  }

  private KeyInterval getInterval(long rootOid) {
    return intervalsByRootOid.getOrDefault(rootOid, KeyInterval.ALL);
  }

  private void addInterval(long rootOid, KeyInterval interval) {
    if (intervalsByRootOid.size() < MAX_MAP_COUNT || intervalsByRootOid.containsKey(rootOid)) {
      intervalsByRootOid.merge(rootOid, widenToShortBounds(interval), KeyBounds::createHull);
    }
  }

  private static KeyInterval widenToShortBounds(KeyInterval interval) {
    byte[] lowKey = interval.lowKey();
    byte[] highKey = interval.highKey();
    return new KeyInterval(
        lowKey.length <= MAX_BOUND_BYTES ? lowKey : Arrays.copyOf(lowKey, MAX_BOUND_BYTES),
        highKey == null || highKey.length <= MAX_BOUND_BYTES
            ? highKey
            : KeyInterval.ofPrefix(Arrays.copyOf(highKey, MAX_BOUND_BYTES)).highKey());
  }

  private static KeyInterval createHull(KeyInterval first, KeyInterval second) {
    boolean firstStartsLower = Arrays.compareUnsigned(first.lowKey(), second.lowKey()) < 0;
    boolean firstEndsHigher =
        first.highKey() == null
            || (second.highKey() != null
                && Arrays.compareUnsigned(first.highKey(), second.highKey()) > 0);
    return new KeyInterval(
        (firstStartsLower ? first : second).lowKey(), (firstEndsHigher ? first : second).highKey());
  }
}
