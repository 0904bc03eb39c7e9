package dev.tidemark.storage.segment;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the {@link ChainMerger} empties each segment of patches (journal/paced-merges.md).
 * Confined to the merger thread.
 *
 * <p>A segment's deadline is when it is {@code maxChainAge} old, or when the patches after it reach
 * a limit. Its <i>progress</i> toward the nearer of the two runs from 0 to 1. In the last quarter
 * its chains are merged, oldest segment first, at the lowest rate that meets every deadline.
 */
final class MergeScheduler {
  private static final Logger logger = LoggerFactory.getLogger(MergeScheduler.class);

  /** Moving a chain changes an index entry, which a checkpoint must write, so it is not eager. */
  private static final double AGING_PROGRESS = 0.25;

  private static final double MERGING_PROGRESS = 0.75;

  /** Bounds the list of OIDs, unless one segment has more chains. */
  private static final int MAX_LISTED_CHAIN_COUNT = 1 << 18;

  /** On a nearly full disk, patches may still take this fraction of the current bytes. */
  private static final int MIN_PATCH_BYTES_DIVISOR = 8;

  private record DueSegment(Segment segment, double progress) {
    boolean isOverdue() {
      return progress >= 1;
    }
  }

  private final StoreState store;
  private final ChainMerger merger;
  private final IntSet listedIds = new IntOpenHashSet();
  private final List<Segment> listedSegments = new ArrayList<>();
  private LongList listedOids = LongList.of();
  private int nextOidIndex;
  private long previousNanos;
  private long previousPatchPosition;

  /** The number of chains by which the merges are behind their rate. */
  private double dueChainCount;

  MergeScheduler(StoreState store, ChainMerger merger) {
    this.store = store;
    this.merger = merger;
    previousNanos = store.environment.nanoClock.getAsLong();
  }

  /** Merges one batch of the chains that are due, and returns whether there were any. */
  boolean mergeDueChains() throws IOException {
    List<DueSegment> dueSegments = updateSchedule();
    boolean isOverdue = dueSegments.stream().anyMatch(DueSegment::isOverdue);
    if (!isOverdue) {
      store.blockedBaseAddress = RecordAddress.NONE;
      if (dueChainCount < 1) {
        return false;
      }
    }
    if (!merger.hasSpaceForBatch()) {
      store.blockedBaseAddress = isOverdue ? findNextBase(dueSegments) : RecordAddress.NONE;
      return false;
    }
    store.blockedBaseAddress = RecordAddress.NONE;
    if (listedSegments.isEmpty()) {
      listChains(dueSegments);
    }
    LongList oids = takeOids(isOverdue ? Integer.MAX_VALUE : (int) dueChainCount);
    if (isOverdue) {
      merger.mergeChainsInParallel(oids);
    } else {
      merger.mergeChains(oids);
    }
    dueChainCount = Math.max(0, dueChainCount - oids.size());
    if (nextOidIndex == listedOids.size()) {
      finishListedSegments();
    }
    return true;
  }

  /** Skips the listed chains that have ended or moved. Returns the next one's base, or NONE. */
  private long findNextBase(List<DueSegment> dueSegments) {
    if (listedSegments.isEmpty()) {
      listChains(dueSegments);
    }
    for (; nextOidIndex < listedOids.size(); nextOidIndex++) {
      long oid = listedOids.getLong(nextOidIndex);
      if (isListedChain(oid)) {
        return store.index.getWholeAddress(oid);
      }
    }
    finishListedSegments();
    return RecordAddress.NONE;
  }

  private boolean isListedChain(long oid) {
    return listedIds.contains(store.index.getChainSegmentId(oid));
  }

  /** Updates {@link #dueChainCount}, and returns the segments to empty, oldest first. */
  private List<DueSegment> updateSchedule() throws IOException {
    List<Segment> segments = store.segments.listPatchSegments();
    long nowNanos = store.environment.nanoClock.getAsLong();
    long patchPosition = store.patchWriter.getAppendedPosition();
    long laterBytes = segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
    long maxPatchBytes = computeMaxPatchBytes(laterBytes);
    double addedProgress =
        computeProgress(
            nowNanos - previousNanos, patchPosition - previousPatchPosition, maxPatchBytes);
    previousNanos = nowNanos;
    previousPatchPosition = patchPosition;
    List<DueSegment> dueSegments = new ArrayList<>();
    long chainCount = 0;
    double addedChainCount = 0;
    for (Segment segment : segments) {
      laterBytes -= segment.sizeBytes;
      double progress = computeProgress(nowNanos - segment.openedNanos, laterBytes, maxPatchBytes);
      segment.aging = progress >= AGING_PROGRESS;
      if (progress < MERGING_PROGRESS) {
        continue;
      }
      if (!segment.sealed) {
        sealSegment(segment);
      }
      if (segment.liveBytes > 0 && !segment.damaged) {
        dueSegments.add(new DueSegment(segment, progress));
        chainCount += segment.liveBytes;
        if (progress < 1) {
          // The part of the step before the segment's last quarter does not count.
          double dueProgress = Math.min(addedProgress, progress - MERGING_PROGRESS);
          addedChainCount =
              Math.max(
                  addedChainCount,
                  (double) chainCount * dueProgress / (1 - progress + dueProgress));
        }
      }
    }
    dueChainCount = Math.min((double) chainCount, dueChainCount + addedChainCount);
    return dueSegments;
  }

  private double computeProgress(long ageNanos, long laterBytes, long maxPatchBytes) {
    long maxAgeNanos = store.settings.maxChainAge().toNanos();
    return Math.max(
        ageNanos >= maxAgeNanos ? 1 : ageNanos / (double) maxAgeNanos,
        laterBytes / (double) maxPatchBytes);
  }

  /**
   * Returns the store's current bytes, so that merging at most doubles what patches write; or less,
   * if those would take over a third of the space that is free or holds {@code patchBytes}.
   */
  private long computeMaxPatchBytes(long patchBytes) throws IOException {
    long liveBytes = store.segments.getLiveBytes();
    long availableBytes =
        patchBytes == 0
            ? liveBytes
            : store.disk.getUsableBytes(store.directory) / 3 + patchBytes / 3;
    return 2 * store.settings.minSegmentBytes()
        + Math.clamp(availableBytes, liveBytes / MIN_PATCH_BYTES_DIVISOR, liveBytes);
  }

  private void sealSegment(Segment segment) {
    store.writeLock.lock();
    try {
      if (!segment.sealed) {
        store.patchWriter.sealSegment();
      }
    } finally {
      store.writeLock.unlock();
    }
  }

  /** Lists the chains of the oldest segment, and of further overdue ones in the same scan. */
  private void listChains(List<DueSegment> dueSegments) {
    long chainCount = 0;
    for (DueSegment due : dueSegments) {
      chainCount += due.segment().liveBytes;
      if (!listedSegments.isEmpty() && (!due.isOverdue() || chainCount > MAX_LISTED_CHAIN_COUNT)) {
        break;
      }
      listedSegments.add(due.segment());
      listedIds.add(due.segment().id);
    }
    listedOids = store.index.listChains(listedIds::contains);
    nextOidIndex = 0;
  }

  /** Returns the next batch of listed chains, without those that have ended or moved. */
  private LongList takeOids(int maxCount) {
    LongList oids = new LongArrayList();
    while (nextOidIndex < listedOids.size()
        && oids.size() < Math.min(maxCount, ChainMerger.MAX_BATCH_CHAIN_COUNT)) {
      long oid = listedOids.getLong(nextOidIndex++);
      if (isListedChain(oid)) {
        oids.add(oid);
      }
    }
    return oids;
  }

  private void finishListedSegments() {
    for (Segment segment : listedSegments) {
      if (store.hasLiveBytes(segment)) {
        segment.damaged = true;
        logger.warn(
            "Segment {} and all later segments of patches are kept until its damaged chains are replaced",
            segment.getPath());
      }
    }
    listedSegments.clear();
    listedIds.clear();
    listedOids = LongList.of();
  }
}
