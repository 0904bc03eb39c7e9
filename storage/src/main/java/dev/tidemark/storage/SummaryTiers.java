package dev.tidemark.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of stored summaries. Each tier is a sequence of ranges, one per non-empty bucket of
 * TID time. A range of the next tier is the union of up to eight buckets, so any interval is
 * covered by a few dozen ranges. Its monitor guards the catalog; no I/O happens under it.
 */
final class SummaryTiers {
  static final int TIER_COUNT = 6;
  static final int SHIFT_PER_TIER = 3;

  /** Keeps the bucket that contains an old watermark below 1% of the watermark's age. */
  private static final int RETAINED_RANGES_PER_TIER = 1024;

  private final int bucketShift;

  /** For each tier, its ranges by {@code lastTid}. */
  private final List<NavigableMap<Long, SummaryRange>> tiers = new ArrayList<>();

  /** Creates an empty catalog whose finest buckets span {@code 2^bucketShift} TIDs. */
  SummaryTiers(int bucketShift) {
    this.bucketShift = bucketShift;
    for (int tier = 0; tier < TIER_COUNT; tier++) {
      tiers.add(new TreeMap<>());
    }
  }

  /** Returns the highest TID of the finest bucket that contains {@code tid}. */
  long getBucketLastTid(long tid) {
    return tid | ((1L << bucketShift) - 1);
  }

  private long getBucket(int tier, long tid) {
    return tid >>> (bucketShift + tier * SHIFT_PER_TIER);
  }

  synchronized void addRange(SummaryRange range) {
    tiers.get(range.tier()).put(range.lastTid(), range);
  }

  synchronized boolean containsRange(SummaryRange range) {
    return range.equals(tiers.get(range.tier()).get(range.lastTid()));
  }

  /** Returns the end of the newest range, or 0. */
  synchronized long getLastTid() {
    return getLastTid(0);
  }

  /** Returns the lowest TID from which consecutive ranges reach {@code exactFloorTid}. */
  synchronized long getFloorTid(long exactFloorTid) {
    long floorTid = exactFloorTid;
    for (int tier = TIER_COUNT - 1; tier >= 0; ) {
      Map.Entry<Long, SummaryRange> entry = tiers.get(tier).ceilingEntry(floorTid);
      if (entry != null && entry.getValue().afterTid() < floorTid) {
        floorTid = entry.getValue().afterTid();
        tier = TIER_COUNT - 1;
      } else {
        tier--;
      }
    }
    return floorTid;
  }

  /**
   * Returns consecutive ranges up to at most {@code maxTid}. The first is the coarsest range that
   * starts at {@code afterTid}, or else the finest that contains it.
   */
  synchronized List<SummaryRange> findCover(long afterTid, long maxTid) {
    List<SummaryRange> cover = new ArrayList<>();
    for (SummaryRange range = findNext(afterTid, maxTid);
        range != null;
        range = findNext(range.lastTid(), maxTid)) {
      cover.add(range);
    }
    return cover;
  }

  private @Nullable SummaryRange findNext(long afterTid, long maxTid) {
    SummaryRange best = null;
    for (NavigableMap<Long, SummaryRange> ranges : tiers) {
      Map.Entry<Long, SummaryRange> entry = ranges.higherEntry(afterTid);
      if (entry != null && entry.getKey() <= maxTid) {
        long startTid = entry.getValue().afterTid();
        if (startTid == afterTid || (startTid < afterTid && best == null)) {
          best = entry.getValue();
        }
      }
    }
    return best;
  }

  /** Returns the consecutive finer ranges that form the next complete range of {@code tier}. */
  synchronized List<SummaryRange> findMergeInput(int tier) {
    List<SummaryRange> input = new ArrayList<>();
    for (SummaryRange range : tiers.get(tier - 1).tailMap(getLastTid(tier), false).values()) {
      if (!input.isEmpty()) {
        long previousTid = input.getLast().lastTid();
        if (range.afterTid() != previousTid
            || getBucket(tier, range.lastTid()) != getBucket(tier, previousTid)) {
          return input;
        }
      }
      input.add(range);
    }
    return List.of();
  }

  /** Removes and returns the ranges that end in {@code (afterTid, lastTid]}. */
  synchronized List<SummaryRange> removeRanges(long afterTid, long lastTid) {
    List<SummaryRange> removed = new ArrayList<>();
    for (NavigableMap<Long, SummaryRange> ranges : tiers) {
      Map<Long, SummaryRange> view = ranges.subMap(afterTid, false, lastTid, true);
      removed.addAll(view.values());
      view.clear();
    }
    return removed;
  }

  /** Removes and returns the oldest ranges of overfull tiers, if a coarser tier covers them. */
  synchronized List<SummaryRange> removeExcessRanges() {
    List<SummaryRange> removed = new ArrayList<>();
    for (int tier = 0; tier < TIER_COUNT - 1; tier++) {
      NavigableMap<Long, SummaryRange> ranges = tiers.get(tier);
      while (ranges.size() > RETAINED_RANGES_PER_TIER
          && ranges.firstKey() <= getLastTid(tier + 1)) {
        removed.add(ranges.pollFirstEntry().getValue());
      }
    }
    return removed;
  }

  private long getLastTid(int lowestTier) {
    long lastTid = 0;
    for (NavigableMap<Long, SummaryRange> ranges : tiers.subList(lowestTier, TIER_COUNT)) {
      lastTid = ranges.isEmpty() ? lastTid : Math.max(lastTid, ranges.lastKey());
    }
    return lastTid;
  }
}
