package dev.tidemark.storage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.OidSet;
import dev.tidemark.storage.ChangeLog.Summary;
import dev.tidemark.storage.ChangeLog.SummaryPart;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the parts of clients' summaries on demand, one slice at a time. Clients with the same
 * section share its cached slices. Thread-safe.
 */
final class SummaryReader {
  /** A set of OIDs. A summary is a sequence of these, which may overlap. */
  sealed interface Section {}

  /** The OIDs of the exact records in {@code (afterTid, lastTid]}. */
  record Records(long afterTid, long lastTid) implements Section {}

  /** The OIDs of the stored {@code ranges}. */
  record Union(List<SummaryRange> ranges) implements Section {}

  /** A slow client's connection holds one part. */
  private static final int PART_BYTES = 32 << 10;

  private static final int RECORD_BYTES_PER_SLICE = 512 << 10;

  private record SliceKey(Section section, long endOid) {}

  /**
   * The OIDs of {@code section} from the end of its previous slice up to {@code endOid}.
   *
   * @param section the requested one, or the prefix of its records that was read
   */
  private record Slice(Section section, long endOid, List<byte[]> parts) {}

  private final ChangeLog log;
  private final SummaryStorage storage;
  private final Consumer<SummaryRange> onMissingRange;
  private final Cache<SliceKey, @Nullable Slice> slices =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(HeapShare.CATCH_UP.getBytes() / 2)
          .<SliceKey, Slice>weigher(
              (_, slice) -> 1024 + slice.parts().stream().mapToInt(part -> part.length).sum())
          .build();

  SummaryReader(ChangeLog log, SummaryStorage storage, Consumer<SummaryRange> onMissingRange) {
    this.log = log;
    this.storage = storage;
    this.onMissingRange = onMissingRange;
  }

  /**
   * Returns the start of the summary that consists of {@code sections}, of which there are some.
   */
  Summary createSummary(long lastTid, List<Section> sections) {
    return new Position(this, lastTid, sections, 0);
  }

  void clearCache() {
    slices.invalidateAll();
  }

  /**
   * Returns the slice of {@code section} that contains {@code oid}, or null if its data is gone.
   */
  private @Nullable Slice findSlice(Section section, long oid) {
    return switch (section) {
      // Once a part has been sent, the section is the interval of one slice, and must be read
      // whole.
      case Records records when oid > 0 -> readRecords(records, Long.MAX_VALUE);
      case Records records ->
          slices.get(
              new SliceKey(records, Long.MAX_VALUE),
              _ -> readRecords(records, RECORD_BYTES_PER_SLICE));
      case Union union -> findUnionSlice(union, oid);
    };
  }

  private @Nullable Slice readRecords(Records records, long maxRecordBytes) {
    OidSet oids = new OidSet();
    SummaryRange range = addRecords(records, maxRecordBytes, oids);
    if (range == null) {
      return null;
    }
    boolean complete = range.recordBytes() < maxRecordBytes;
    return new Slice(
        complete ? records : new Records(records.afterTid(), range.lastTid()),
        Long.MAX_VALUE,
        oids.serializeParts(PART_BYTES));
  }

  /**
   * Adds the OIDs of {@code records} to {@code oids}, and stops after {@code maxRecordBytes}.
   * Returns the range that it has read, or null if those records are discarded.
   */
  @Nullable SummaryRange addRecords(Records records, long maxRecordBytes, OidSet oids) {
    long tid = records.afterTid();
    long recordBytes = 0;
    while (recordBytes < maxRecordBytes) {
      Invalidations batch = log.read(tid, records.lastTid(), RECORD_BYTES_PER_SLICE / 2);
      if (batch == null) {
        return null;
      }
      if (batch.records().length == 0) {
        break;
      }
      InvalidationRecords.decode(batch.records(), (_, oid) -> oids.addOid(oid));
      recordBytes += batch.records().length;
      tid = batch.lastTid();
    }
    return new SummaryRange(0, records.afterTid(), tid, recordBytes);
  }

  private @Nullable Slice findUnionSlice(Union section, long oid) {
    try {
      SummaryUnion union = new SummaryUnion(storage, section.ranges());
      long endOid = union.getSliceEndOid(oid);
      return slices.get(
          new SliceKey(section, endOid),
          _ -> new Slice(section, endOid, union.readSlice(endOid).serializeParts(PART_BYTES)));
    } catch (SummaryUnion.MissingRangeException e) {
      onMissingRange.accept(e.range);
      return null;
    }
  }

  /** What remains of a summary: the first section from {@code firstOid} on, and all the others. */
  private record Position(SummaryReader reader, long lastTid, List<Section> sections, long firstOid)
      implements Summary {
    @Override
    public @Nullable List<SummaryPart> readParts() {
      Slice slice = reader.findSlice(sections.getFirst(), firstOid);
      if (slice == null) {
        return null;
      }
      List<Section> remaining = new ArrayList<>(sections);
      if (remaining.set(0, slice.section()) instanceof Records requested
          && slice.section() instanceof Records read
          && read.lastTid() < requested.lastTid()) {
        remaining.add(1, new Records(read.lastTid(), requested.lastTid()));
      }
      List<byte[]> arrays =
          slice.parts().isEmpty() ? List.of(OidSet.createEmptyPart()) : slice.parts();
      List<SummaryPart> parts = new ArrayList<>();
      for (int index = 1; index < arrays.size(); index++) {
        long nextOid = OidSet.getFirstOid(arrays.get(index));
        if (nextOid > firstOid) {
          parts.add(new SummaryPart(arrays.get(index - 1), findPosition(remaining, nextOid)));
        }
      }
      parts.add(new SummaryPart(arrays.getLast(), findPosition(remaining, slice.endOid())));
      return parts;
    }

    /**
     * Returns the position at {@code oid} of the first of {@code remaining}, or null at the end.
     */
    private @Nullable Position findPosition(List<Section> remaining, long oid) {
      if (oid != Long.MAX_VALUE) {
        return new Position(reader, lastTid, remaining, oid);
      }
      return remaining.size() == 1
          ? null
          : new Position(reader, lastTid, remaining.subList(1, remaining.size()), 0);
    }
  }
}
