package dev.tidemark.objects.index;

import dev.tidemark.tree.KeyInterval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;

/** A uniform sample of keys, which divides their map into ranges of similar size. Thread-safe. */
public final class KeySample {
  private static final int MAX_KEY_COUNT = 255;

  private final List<byte[]> keys = new ArrayList<>();
  private long offeredCount;

  public synchronized void offerKey(byte[] key) {
    long index = ThreadLocalRandom.current().nextLong(++offeredCount);
    if (keys.size() < MAX_KEY_COUNT) {
      keys.add(key);
    } else if (index < MAX_KEY_COUNT) {
      keys.set((int) index, key);
    }
  }

  /** Returns disjoint ranges that cover every key. */
  public synchronized List<KeyInterval> listRanges() {
    SortedSet<byte[]> bounds = new TreeSet<>(Arrays::compareUnsigned);
    bounds.addAll(keys);
    List<KeyInterval> ranges = new ArrayList<>();
    byte[] lowKey = KeyInterval.ALL.lowKey();
    for (byte[] bound : bounds) {
      ranges.add(new KeyInterval(lowKey, bound));
      lowKey = bound;
    }
    ranges.add(new KeyInterval(lowKey, null));
    return ranges;
  }
}
