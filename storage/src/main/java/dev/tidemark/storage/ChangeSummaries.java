package dev.tidemark.storage;

import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.OidSet;
import dev.tidemark.storage.ChangeLog.Summary;
import dev.tidemark.storage.SummaryReader.Records;
import dev.tidemark.storage.SummaryReader.Section;
import dev.tidemark.storage.SummaryReader.Union;
import java.util.ArrayList;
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
 * tier. Clients that left at about the same time share the cached slices of each, and a new bucket
 * leaves the body, by far the largest, as it is.
 */
final class ChangeSummaries {
  /** Head and middle cover at most about this fraction of the record bytes. */
  private static final int HEAD_FRACTION = 32;

  private final ChangeLog log;
  private final SummaryStorage storage;
  private final SummaryTiers tiers;
  private final long minimumRecordBytes;
  private final SummaryReader reader;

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
    reader = new SummaryReader(log, storage, this::discardMissingRange);
    storage.listRanges().forEach(tiers::addRange);
  }

  long getFloorTid() {
    return tiers.getFloorTid(log.getExactFloorTid());
  }

  /** Discards the summaries of records that a crash has removed from the log. */
  void discardAfter(long lastTid) {
    tiers.removeRanges(lastTid, Long.MAX_VALUE).forEach(storage::deleteRange);
    reader.clearCache();
  }

  @Nullable Summary readSummary(long afterTid, long maxTid) {
    List<SummaryRange> cover = tiers.findCover(afterTid, maxTid);
    if (cover.isEmpty()) {
      return null;
    }
    SummaryRange first = cover.getFirst();
    long recordBytes = sumRecordBytes(cover);
    boolean hasRecords = afterTid >= log.getExactFloorTid();
    if (hasRecords && recordBytes - getExcess(afterTid, first) < minimumRecordBytes) {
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
    List<Section> sections = new ArrayList<>();
    sections.add(
        hasRecords && first.afterTid() < afterTid
            ? new Records(afterTid, first.lastTid())
            : new Union(List.of(first)));
    Stream.of(
            cover.subList(1, headCount),
            cover.subList(headCount, tailIndex),
            cover.subList(tailIndex, cover.size()))
        .filter(ranges -> !ranges.isEmpty())
        .forEach(ranges -> sections.add(new Union(List.copyOf(ranges))));
    return reader.createSummary(cover.getLast().lastTid(), sections);
  }

  /** Returns an upper bound of the record bytes of {@code range} up to {@code afterTid}. */
  private static long getExcess(long afterTid, SummaryRange range) {
    return range.afterTid() < afterTid ? range.recordBytes() : 0;
  }

  /** Removes a range whose set is deleted or damaged from the catalog, with all older ones. */
  private void discardMissingRange(SummaryRange range) {
    if (tiers.containsRange(range)) {
      discardThrough(range.lastTid());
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
    SummaryRange range = reader.addRecords(new Records(afterTid, maxTid), Long.MAX_VALUE, oids);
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
      try {
        storeRange(
            new SummaryRange(tier, afterTid, input.getLast().lastTid(), sumRecordBytes(input)),
            new SummaryUnion(storage, input).serializeParts());
      } catch (SummaryUnion.MissingRangeException e) {
        discardMissingRange(e.range);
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
}
