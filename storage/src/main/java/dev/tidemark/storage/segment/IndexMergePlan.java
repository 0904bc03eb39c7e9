package dev.tidemark.storage.segment;

import dev.tidemark.storage.segment.IndexChunk.Pointer;
import dev.tidemark.storage.segment.IndexPage.Delta;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/**
 * What an {@link IndexCheckpoint} rewrites, so that chains and files stay few while its writes are
 * proportional to the changes (journal/server-memory.md).
 *
 * <p>The small files at the end merge by size tiers. Once they total a 256th of the index, they
 * become one large file, which is never merged. That checkpoint also renews the oldest images, of
 * twice its size, which lets the oldest files go.
 *
 * @param firstMergedFileId the new file replaces those from this one on
 */
record IndexMergePlan(long firstMergedFileId, Set<IndexPage> renewedPages) {
  private static final int LARGE_FILE_DIVISOR = 512;
  private static final long MIN_LARGE_FILE_BYTES = 64 << 10;

  /** A small file is merged once this many times its size has followed it. */
  private static final int TIER_RATIO = 7;

  /** Above this many files, images are renewed even if little of the files is obsolete. */
  private static final int TARGET_FILE_COUNT = 128;

  /**
   * Renewals write the changes times the ratio of the images to the obsolete entries. So a small
   * index keeps more of those, up to a size that a start reads in about 0.1 s.
   */
  private static final long CHEAP_OBSOLETE_BYTES = 128 << 20;

  /** The cost of merging a sparse page, in bytes of a dense one. */
  private static final long MIN_IMAGE_COST_BYTES = 64 << 10;

  /** {@code deltas} has one element for every page. */
  static IndexMergePlan createPlan(NavigableMap<Long, Long> sizesByFileId, List<Delta> deltas) {
    long imageBytes = deltas.stream().mapToLong(IndexMergePlan::getImageCost).sum();
    long largeFileBytes = Math.max(MIN_LARGE_FILE_BYTES, imageBytes / LARGE_FILE_DIVISOR);
    long newerBytes = deltas.stream().mapToLong(delta -> delta.updates().size()).sum() * Long.BYTES;
    long firstSmallFileId = Long.MAX_VALUE;
    long firstMergedFileId = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> file : sizesByFileId.descendingMap().entrySet()) {
      // Earlier releases may have left many small files, which must not merge all at once.
      if (file.getValue() >= largeFileBytes || newerBytes >= 4 * largeFileBytes) {
        break;
      }
      firstSmallFileId = file.getKey();
      if (newerBytes >= TIER_RATIO * file.getValue()) {
        firstMergedFileId = file.getKey();
      }
      newerBytes += file.getValue();
    }
    if (newerBytes < 2 * largeFileBytes) {
      return new IndexMergePlan(firstMergedFileId, Set.of());
    }
    long storedBytes = sizesByFileId.values().stream().mapToLong(Long::longValue).sum();
    long maxObsoleteBytes =
        Math.max(imageBytes / 2, Math.min(2 * imageBytes, CHEAP_OBSOLETE_BYTES));
    boolean renews =
        storedBytes > imageBytes + maxObsoleteBytes || sizesByFileId.size() > TARGET_FILE_COUNT;
    return new IndexMergePlan(
        firstSmallFileId, selectOldestPages(deltas, renews ? 2 * newerBytes : 0));
  }

  private static Set<IndexPage> selectOldestPages(List<Delta> deltas, long budgetBytes) {
    List<Delta> oldestFirst =
        deltas.stream()
            .filter(delta -> !delta.page().getStoredState().head().equals(Pointer.NONE))
            .sorted(Comparator.comparingLong(delta -> delta.page().getStoredState().imageFileId()))
            .toList();
    Set<IndexPage> pages = new HashSet<>();
    long remainingBytes = budgetBytes;
    for (int index = 0; remainingBytes > 0 && index < oldestFirst.size(); index++) {
      pages.add(oldestFirst.get(index).page());
      remainingBytes -= getImageCost(oldestFirst.get(index));
    }
    return pages;
  }

  private static long getImageCost(Delta delta) {
    return Math.max(MIN_IMAGE_COST_BYTES, (long) delta.entryCount() * IndexPage.ENTRY_BYTES);
  }
}
