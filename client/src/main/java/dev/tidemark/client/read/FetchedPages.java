package dev.tidemark.client.read;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The latest pages of ranges that were fetched ahead for one snapshot (M11). Each has all stored
 * entries of its interval, so it answers any read that starts there. The oldest are dropped first.
 */
public final class FetchedPages {
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_PAGE_COUNT = 1024;

  private record Page(long rootOid, TreeNode leaf) {}

  private final Deque<Page> pages = new ArrayDeque<>(2);
  private long sizeBytes;

  public void addPage(long rootOid, TreeNode leaf) {
    pages.addLast(new Page(rootOid, leaf));
    sizeBytes += leaf.getSizeBytes();
    while (sizeBytes > MAX_BYTES || pages.size() > MAX_PAGE_COUNT) {
      sizeBytes -= pages.removeFirst().leaf().getSizeBytes();
    }
  }

  /** Returns a page that covers the first key of {@code unread} in the given order, or null. */
  public @Nullable TreeNode findPage(long rootOid, KeyInterval unread, boolean descending) {
    for (Iterator<Page> newestFirst = pages.descendingIterator(); newestFirst.hasNext(); ) {
      Page page = newestFirst.next();
      if (page.rootOid() == rootOid
          && new KeyInterval(page.leaf().lowKey(), page.leaf().highKey())
              .coversStartOf(unread, descending)) {
        return page.leaf();
      }
    }
    return null;
  }
}
