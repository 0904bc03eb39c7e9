package dev.tidemark.tree;

import dev.tidemark.tree.MapQuery.Range;
import dev.tidemark.tree.PrefixSet.Bounded;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first suffixes of a range of prefixes in one pass of one cursor. Once it has enough, it
 * reads only the keys that would displace one of them, and lets the cursor omit all others.
 */
final class UnionScan {
  private static final int MAX_PREFIX_COUNT = 8192;

  /** For each of the first suffixes, in the range's order, its entry under the lowest prefix. */
  final NavigableMap<byte[], TreeEntry> entriesBySuffix;

  private final Bounded prefixes;
  private final boolean descending;
  private final int maxEntries;
  private final int maxReadLeaves;
  private final KeyCursor cursor;

  /** The suffixes for which {@link #entriesBySuffix} is complete. It only shrinks. */
  private KeyInterval coveredSuffixes;

  private int entryBytes;

  UnionScan(MapView map, Bounded prefixes, Range suffixes, int maxReadLeaves) {
    this.prefixes = prefixes;
    this.maxReadLeaves = maxReadLeaves;
    descending = suffixes.descending();
    maxEntries = suffixes.maxEntries();
    coveredSuffixes = suffixes.interval();
    entriesBySuffix =
        new TreeMap<>((first, second) -> KeyInterval.compareKeys(first, second, descending));
    cursor = map.openCursor(prefixes.keys(), descending);
  }

  /**
   * Reads the prefixes in the range's order. If their work exceeds the limits, it returns the bound
   * between those that it has read and the others, and otherwise null.
   */
  byte @Nullable [] scanPrefixes() {
    cursor.restrictSuffixes(prefixes.elementTypes(), coveredSuffixes);
    byte[] lastPrefix = null;
    int prefixCount = 0;
    for (byte[] key; (key = cursor.peekKey()) != null; prefixCount++) {
      byte[] prefix = prefixes.getPrefix(key);
      if (lastPrefix != null && (prefixCount == MAX_PREFIX_COUNT || isAtLeafLimit())) {
        return descending ? lastPrefix : prefix;
      }
      readPrefix(prefix, key);
      if (!cursor.skipPrefix(prefix, descending)) {
        break;
      }
      lastPrefix = prefix;
    }
    return null;
  }

  KeyInterval getCoveredSuffixes() {
    return coveredSuffixes;
  }

  private void readPrefix(byte[] prefix, byte[] firstKey) {
    KeyInterval initialSuffixes = coveredSuffixes;
    KeyInterval keys = coveredSuffixes.prependPrefix(prefix);
    if (!keys.contains(firstKey)) {
      cursor.skipToStart(keys, descending);
    }
    for (byte[] key; (key = cursor.peekKey()) != null && keys.contains(key); ) {
      byte[] suffix = Arrays.copyOfRange(key, prefix.length, key.length);
      if (!coveredSuffixes.contains(suffix)) {
        break;
      }
      addEntry(suffix, cursor.takePeekedEntry());
      if (isAtLeafLimit()) {
        narrowThrough(suffix);
        break;
      }
    }
    if (!coveredSuffixes.equals(initialSuffixes)) {
      cursor.restrictSuffixes(prefixes.elementTypes(), coveredSuffixes);
    }
  }

  /** {@code entry} is null for a removed key. */
  private void addEntry(byte[] suffix, @Nullable TreeEntry entry) {
    if (entry == null) {
      return;
    }
    if (descending || !entriesBySuffix.containsKey(suffix)) {
      TreeEntry replaced = entriesBySuffix.put(suffix, entry);
      entryBytes += entry.getSizeBytes() - (replaced == null ? 0 : replaced.getSizeBytes());
    }
    // The page ends with the entry that fills it.
    while (entriesBySuffix.size() > maxEntries
        || entryBytes - entriesBySuffix.lastEntry().getValue().getSizeBytes()
            >= PageBuilder.MAX_PAGE_BYTES) {
      removeLastEntry();
    }
    if (entriesBySuffix.size() == maxEntries || entryBytes >= PageBuilder.MAX_PAGE_BYTES) {
      coveredSuffixes = coveredSuffixes.getPartThrough(entriesBySuffix.lastKey(), descending);
    }
  }

  private void narrowThrough(byte[] lastSuffix) {
    coveredSuffixes = coveredSuffixes.getPartThrough(lastSuffix, descending);
    while (entriesBySuffix.higherKey(lastSuffix) != null) {
      removeLastEntry();
    }
  }

  private void removeLastEntry() {
    entryBytes -= entriesBySuffix.pollLastEntry().getValue().getSizeBytes();
  }

  private boolean isAtLeafLimit() {
    return cursor.getLeafCount() >= maxReadLeaves;
  }
}
