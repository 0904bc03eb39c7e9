package dev.tidemark.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Selects keys of a map, and divides each into a prefix and a suffix. In a word index a prefix is a
 * word, and a suffix names a document.
 */
public sealed interface PrefixSet {
  /** Returns ascending, disjoint intervals that have at least its keys with {@code suffixes}. */
  List<KeyInterval> listIntervals(KeyInterval suffixes);

  /** Returns the prefix of {@code key}, which is in one of {@link #listIntervals}. */
  byte[] getPrefix(byte[] key);

  /** Returns the prefixes in {@code interval}, whose bounds do not divide the keys of a prefix. */
  PrefixSet restrictTo(KeyInterval interval);

  /** Returns a set of the same storable keys that shares no array with this one. */
  PrefixSet createCopy();

  /** The keys that start with one of {@code prefixes}, which ascend. None starts with another. */
  record Listed(List<byte[]> prefixes) implements PrefixSet {
    public Listed {
      for (int index = 1; index < prefixes.size(); index++) {
        byte[] previous = prefixes.get(index - 1);
        if (Arrays.compareUnsigned(previous, prefixes.get(index)) >= 0
            || Arrays.mismatch(previous, prefixes.get(index)) == previous.length) {
          throw new IllegalArgumentException(
              "prefixes must ascend, and none may start with another, but index %s does not"
                  .formatted(index));
        }
      }
    }

    @Override
    public List<KeyInterval> listIntervals(KeyInterval suffixes) {
      List<KeyInterval> intervals = new ArrayList<>(prefixes.size());
      prefixes.forEach(prefix -> intervals.add(suffixes.prependPrefix(prefix)));
      return intervals;
    }

    @Override
    public byte[] getPrefix(byte[] key) {
      return prefixes.get(Math.max(0, countBelow(KeyInterval.createSuccessor(key)) - 1));
    }

    @Override
    public Listed restrictTo(KeyInterval interval) {
      int start = countBelow(interval.lowKey());
      byte[] highKey = interval.highKey();
      int end = highKey == null ? prefixes.size() : countBelow(highKey);
      return new Listed(prefixes.subList(start, Math.max(start, end)));
    }

    @Override
    public Listed createCopy() {
      return new Listed(
          prefixes.stream()
              .filter(prefix -> NodeLimits.isStorableKey(prefix, NodeLimits.MAX_NODE_BYTES))
              .map(byte[]::clone)
              .toList());
    }

    private int countBelow(byte[] key) {
      int index = Collections.binarySearch(prefixes, key, Arrays::compareUnsigned);
      return index >= 0 ? index : -index - 1;
    }
  }

  /**
   * The keys in {@code keys}. Each must start with a prefix of the given elements.
   *
   * @param elementTypes as {@link EntryField} defines them
   */
  record Bounded(KeyInterval keys, String elementTypes) implements PrefixSet {
    public Bounded {
      EntryField.checkTypes(elementTypes);
    }

    @Override
    public List<KeyInterval> listIntervals(KeyInterval suffixes) {
      return List.of(keys);
    }

    @Override
    public byte[] getPrefix(byte[] key) {
      int length = EntryField.skipElements(key, 0, elementTypes);
      if (length > key.length) {
        throw new MalformedTreeException("a key lacks the elements " + elementTypes);
      }
      return Arrays.copyOf(key, length);
    }

    @Override
    public Bounded restrictTo(KeyInterval interval) {
      return new Bounded(keys.intersect(interval), elementTypes);
    }

    @Override
    public Bounded createCopy() {
      return new Bounded(keys.truncateBounds().createCopy(), elementTypes);
    }
  }
}
