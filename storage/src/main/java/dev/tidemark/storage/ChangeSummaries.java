package dev.tidemark.storage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.OidSet;
import dev.tidemark.storage.ChangeLog.Summary;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds and serves the summaries of a change log. One thread at a time calls {@link #compact}; any
 * thread reads.
 *
 * <p>A client gets four unions. The head runs from exactly its watermark to the end of that bucket,
 * so that the summary names no unchanged object while exact records exist. The middle runs to a
 * coarse boundary, and the body from there to the tail, which has the newest buckets of the finest
 * tier. Clients that left at about the same time share one cached copy of each, and a new bucket
 * leaves the body, by far the largest, as it is.
 */
final class ChangeSummaries {
  private static final int READ_BYTES = 256 << 10;
  private static final long CACHE_BYTES = 128 << 20;

  /** Head and middle cover at most about this fraction of the record bytes. */
  private static final int HEAD_FRACTION = 32;

  /** The union of {@code ranges}; the first counts only above {@code afterTid}, if possible. */
  private record Union(long afterTid, List<SummaryRange> ranges) {}

  private final ChangeLog log;
  private final SummaryStorage storage;
  private final SummaryTiers tiers;
  private final long minimumRecordBytes;
  private final Cache<Union, @Nullable List<byte[]>> unions =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<Union, List<byte[]>>weigher((key, parts) -> getWeight(key, parts))
          .build();

  /**
   * Opens the summaries in {@code storage}.
   *
   * @param bucketShift the finest buckets span {@code 2^bucketShift} TIDs
   * @param minimumRecordBytes below this size, exact records are preferred to a summary
   */
  ChangeSummaries(ChangeLog log, SummaryStorage storage, int bucketShift, long minimumRecordBytes) {
    this.log = log;
    this.storage = storage;
    this.minimumRecordBytes = minimumRecordBytes;
    tiers = new SummaryTiers(bucketShift);
    storage.listRanges().forEach(tiers::addRange);
  }

  long getFloorTid() {
    return tiers.getFloorTid(log.getExactFloorTid());
  }

  /** Discards the summaries of records that a crash has removed from the log. */
  void discardAfter(long lastTid) {
    tiers.removeRanges(lastTid, Long.MAX_VALUE).forEach(storage::deleteRange);
    unions.invalidateAll();
  }

  @Nullable Summary readSummary(long afterTid, long maxTid) {
    while (true) {
      List<SummaryRange> cover = tiers.findCover(afterTid, maxTid);
      long recordBytes = sumRecordBytes(cover);
      if (cover.isEmpty()) {
        return null;
      }
      long missedBytes = recordBytes - getExcess(afterTid, cover.getFirst());
      if (afterTid >= log.getExactFloorTid() && missedBytes < minimumRecordBytes) {
        return null;
      }
      int headCount = 1;
      while (headCount < cover.size()
          && sumRecordBytes(cover.subList(0, headCount + 1)) <= recordBytes / HEAD_FRACTION) {
        headCount++;
      }
      int tailIndex = cover.size();
      while (tailIndex > headCount && cover.get(tailIndex - 1).tier() == 0) {
        tailIndex--;
      }
      List<byte[]> head = getUnion(afterTid, cover.subList(0, 1));
      List<byte[]> middle = getUnion(cover.getFirst().lastTid(), cover.subList(1, headCount));
      List<byte[]> body =
          getUnion(cover.get(headCount - 1).lastTid(), cover.subList(headCount, tailIndex));
      List<byte[]> tail =
          getUnion(cover.get(tailIndex - 1).lastTid(), cover.subList(tailIndex, cover.size()));
      if (head != null && middle != null && body != null && tail != null) {
        List<byte[]> parts = Stream.of(head, middle, body, tail).flatMap(List::stream).toList();
        return new Summary(
            cover.getLast().lastTid(), parts.isEmpty() ? List.of(new byte[Long.BYTES]) : parts);
      }
    }
  }

  /** Returns an upper bound of the record bytes of {@code range} up to {@code afterTid}. */
  private static long getExcess(long afterTid, SummaryRange range) {
    return range.afterTid() < afterTid ? range.recordBytes() : 0;
  }

  private @Nullable List<byte[]> getUnion(long afterTid, List<SummaryRange> ranges) {
    return unions.get(new Union(afterTid, List.copyOf(ranges)), this::computeUnion);
  }

  /** Returns null if a range has disappeared, in which case it is no longer in the catalog. */
  private @Nullable List<byte[]> computeUnion(Union union) {
    OidSet oids = new OidSet();
    for (SummaryRange range : union.ranges()) {
      if (range.afterTid() < union.afterTid()
          && addRecords(union.afterTid(), range.lastTid(), oids) != null) {
        continue;
      }
      List<byte[]> parts = storage.readParts(range);
      if (parts == null) {
        if (tiers.containsRange(range)) {
          discardThrough(range.lastTid());
        }
        return null;
      }
      parts.forEach(oids::addPart);
    }
    return oids.serializeParts();
  }

  /** Adds the OIDs in {@code (afterTid, maxTid]}. Returns null if those records are discarded. */
  private @Nullable SummaryRange addRecords(long afterTid, long maxTid, OidSet oids) {
    long tid = afterTid;
    long recordBytes = 0;
    while (true) {
      Invalidations batch = log.read(tid, maxTid, READ_BYTES);
      if (batch == null) {
        return null;
      }
      if (batch.records().length == 0) {
        return new SummaryRange(0, afterTid, tid, recordBytes);
      }
      InvalidationRecords.decode(batch.records(), (_, oid) -> oids.addOid(oid));
      recordBytes += batch.records().length;
      tid = batch.lastTid();
    }
  }

  /**
   * Summarizes every complete bucket and all records up to {@code exactTid}, and discards the
   * ranges that end at or below {@code summaryTid}.
   *
   * @return the TID up to which the records may be discarded
   */
  long compact(long exactTid, long summaryTid) {
    while (summarizeNextBucket(exactTid)) {
      for (int tier = 1; tier < SummaryTiers.TIER_COUNT; tier++) {
        mergeRanges(tier);
      }
      tiers.removeExcessRanges().forEach(storage::deleteRange);
    }
    long summarizedTid = tiers.getLastTid();
    discardThrough(Math.min(exactTid, summaryTid));
    return Math.min(exactTid, summarizedTid);
  }

  /** Returns false if no bucket is due. */
  private boolean summarizeNextBucket(long exactTid) {
    long lastTid = log.getLastTid();
    long afterTid = Math.max(tiers.getLastTid(), log.getExactFloorTid());
    Invalidations first = log.read(afterTid, lastTid, 1);
    if (first == null || first.records().length == 0) {
      return first == null;
    }
    long maxTid = tiers.getBucketLastTid(first.lastTid());
    if (maxTid > lastTid) {
      maxTid = Math.min(exactTid, lastTid);
      if (maxTid < first.lastTid()) {
        return false;
      }
    }
    OidSet oids = new OidSet();
    SummaryRange range = addRecords(afterTid, maxTid, oids);
    if (range != null) {
      storeRange(range, oids.serializeParts());
    }
    return true;
  }

  private void mergeRanges(int tier) {
    for (List<SummaryRange> input = tiers.findMergeInput(tier);
        !input.isEmpty();
        input = tiers.findMergeInput(tier)) {
      long afterTid = input.getFirst().afterTid();
      List<byte[]> parts = computeUnion(new Union(afterTid, input));
      if (parts != null) {
        storeRange(
            new SummaryRange(tier, afterTid, input.getLast().lastTid(), sumRecordBytes(input)),
            parts);
      }
    }
  }

  private void storeRange(SummaryRange range, List<byte[]> parts) {
    storage.writeParts(range, parts);
    tiers.addRange(range);
  }

  private void discardThrough(long tid) {
    tiers.removeRanges(Long.MIN_VALUE, tid).forEach(storage::deleteRange);
  }

  private static long sumRecordBytes(List<SummaryRange> ranges) {
    return ranges.stream().mapToLong(SummaryRange::recordBytes).sum();
  }

  private static int getWeight(Union key, List<byte[]> parts) {
    return 256 + 8 * key.ranges().size() + parts.stream().mapToInt(part -> part.length).sum();
  }
}
