package dev.tidemark.tree;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the page of a {@link MapQuery}, and decides where it ends. */
final class PageBuilder {
  static final int MAX_PAGE_BYTES = 64 << 10;

  /** Bounds the work of a query that matches few of the keys that it compares. */
  private static final int MAX_READ_LEAVES = 256;

  private final KeyInterval interval;
  private final boolean descending;
  private final int maxEntries;
  private final int maxReadLeaves;
  private final List<TreeEntry> entries = new ArrayList<>();
  private int sizeBytes;

  PageBuilder(KeyInterval interval, boolean descending, int maxEntries) {
    this(interval, descending, maxEntries, MAX_READ_LEAVES);
  }

  PageBuilder(KeyInterval interval, boolean descending, int maxEntries, int maxReadLeaves) {
    this.maxReadLeaves = maxReadLeaves;
    this.interval = interval;
    this.descending = descending;
    this.maxEntries = maxEntries;
  }

  /** Adds the next match; null stands for a key that did not match. */
  void addEntry(@Nullable TreeEntry entry) {
    if (entry != null) {
      entries.add(entry);
      sizeBytes += entry.getSizeBytes();
    }
  }

  boolean isFull(int readLeafCount) {
    return entries.size() >= maxEntries
        || sizeBytes >= MAX_PAGE_BYTES
        || readLeafCount >= maxReadLeaves;
  }

  /** Returns the page that covers the interval as far as {@code lastKey}, inclusive. */
  TreeNode buildThrough(byte[] lastKey) {
    return buildPage(interval.getPartThrough(lastKey, descending));
  }

  TreeNode buildComplete() {
    return buildPage(interval);
  }

  TreeNode buildPage(KeyInterval covered) {
    ByteBuffer data = ByteBuffer.allocate(sizeBytes);
    (descending ? entries.reversed() : entries).forEach(entry -> entry.write(data));
    return TreeNode.of(0, covered.lowKey(), covered.highKey(), data.array());
  }
}
