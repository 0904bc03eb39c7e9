package dev.tidemark.storage.segment;

import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The segments of a store by ID. Any thread may look one up. */
final class SegmentTable {
  /** Segments grow with the database, which keeps the number of open files in the thousands. */
  private static final int TARGET_SEGMENT_COUNT = 1024;

  private static final long MAX_SEGMENT_BYTES = 512 << 20;

  private final StoreEnvironment environment;
  private final Path directory;
  private final long minSegmentBytes;
  private final Map<Integer, Segment> segments = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> packedIds = new ConcurrentHashMap<>();
  private final SpareFiles spareFiles;
  private int lastId;

  SegmentTable(
      StoreEnvironment environment, Path directory, long minSegmentBytes, Manifest manifest) {
    this.environment = environment;
    spareFiles = new SpareFiles(environment);
    this.directory = directory;
    this.minSegmentBytes = minSegmentBytes;
    lastId = manifest.lastSegmentId();
    for (Segment.State state : manifest.segments()) {
      segments.put(state.id(), new Segment(environment, directory, state, null, 0));
    }
    packedIds.putAll(manifest.packedIds());
    packedIds.values().forEach(id -> getSegmentById(id).examinedForPacking = true);
  }

  /** Opens every segment, so that its contents outlast a deletion by another process. */
  void openFiles() {
    for (Segment segment : segments.values()) {
      try {
        var _ = segment.getFile();
      } catch (DamagedRecordException | UncheckedIOException _) {
        // The reads of this segment repeat the attempt and report its failure.
      }
    }
  }

  /** Returns null if the segment of {@code address} is deleted. */
  @Nullable Segment findSegment(long address) {
    return segments.get(RecordAddress.getSegmentId(address));
  }

  /**
   * Returns the address to which a {@link HistoryPacker} has moved the record at {@code address},
   * or else {@link RecordAddress#LOST}. Waits for the disk.
   */
  long findPackedAddress(long address) {
    Integer packedId = packedIds.get(RecordAddress.getSegmentId(address));
    Segment packed = packedId == null ? null : segments.get(packedId);
    return packed == null ? RecordAddress.LOST : HistoryPacker.translateAddress(packed, address);
  }

  /** Returns {@link Manifest#packedIds}. */
  Map<Integer, Integer> getPackedIds() {
    return new TreeMap<>(packedIds);
  }

  Segment getSegment(long address) {
    return getSegmentById(RecordAddress.getSegmentId(address));
  }

  Segment getSegmentById(int id) {
    return Objects.requireNonNull(segments.get(id), "the index points to a deleted segment");
  }

  Collection<Segment> getSegments() {
    return segments.values();
  }

  /** Returns the segments of patches in the order of their creation. */
  List<Segment> listPatchSegments() {
    return segments.values().stream()
        .filter(segment -> segment.holdsPatches)
        .sorted(
            Comparator.<Segment>comparingLong(segment -> segment.createdTid)
                // The shift compares IDs of 24 bits across their wraparound.
                .thenComparing((first, second) -> (first.id - second.id) << Byte.SIZE))
        .toList();
  }

  /**
   * Returns, for each segment that has records, the lowest horizon at which no version needs them.
   * That is {@link Long#MAX_VALUE} if a current version may.
   */
  Map<Segment, Long> computeRetentionTids() {
    Map<Segment, Long> tidsBySegment = new LinkedHashMap<>();
    for (Segment segment : segments.values()) {
      tidsBySegment.put(segment, segment.liveBytes > 0 ? Long.MAX_VALUE : segment.supersededTid);
    }
    // A chain counts in the segment of its first patch, and continues in any later one.
    long chainTid = 0;
    for (Segment segment : listPatchSegments()) {
      chainTid = Math.max(chainTid, tidsBySegment.getOrDefault(segment, 0L));
      tidsBySegment.put(segment, chainTid);
    }
    tidsBySegment.keySet().removeIf(segment -> segment.sizeBytes == 0);
    return tidsBySegment;
  }

  /** Returns the segments that may hold versions of the snapshots from {@code horizonTid} on. */
  List<Segment> listNeededSegments(long horizonTid) {
    return computeRetentionTids().entrySet().stream()
        .filter(entry -> entry.getValue() > horizonTid)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the missing files that may hold current versions. Call it before the first write. */
  List<Path> listMissingLiveFiles() {
    return listNeededSegments(Long.MAX_VALUE - 1).stream()
        .filter(segment -> segment.sealed)
        .map(Segment::getPath)
        .filter(path -> !environment.fileExists(path))
        .toList();
  }

  SpareFiles getSpareFiles() {
    return spareFiles;
  }

  long getSizeBytes() {
    return segments.values().stream().mapToLong(segment -> segment.sizeBytes).sum();
  }

  /** Returns the size of the current whole records, and of the bases of current patches. */
  long getLiveBytes() {
    return segments.values().stream()
        .mapToLong(segment -> segment.holdsPatches ? 0 : segment.liveBytes)
        .sum();
  }

  long getTargetSegmentBytes() {
    return Math.clamp(getSizeBytes() / TARGET_SEGMENT_COUNT, minSegmentBytes, MAX_SEGMENT_BYTES);
  }

  synchronized int getLastId() {
    return lastId;
  }

  /** IDs wrap around after 16 million segments. */
  private void advanceLastId() {
    do {
      lastId = lastId % RecordAddress.MAX_SEGMENT_ID + 1;
    } while (segments.containsKey(lastId) || packedIds.containsKey(lastId));
  }

  /** Returns a segment for {@link #replaceSegment}, whose file the caller writes. */
  synchronized Segment createPackedSegment(Segment replaced, long sizeBytes) {
    advanceLastId();
    Segment.State state =
        new Segment.State(lastId, false, replaced.createdTid, sizeBytes, 0, replaced.supersededTid);
    Segment packed = new Segment(environment, directory, state, null, 0);
    packed.examinedForPacking = true;
    return packed;
  }

  /** Returns false if {@code replaced} is deleted. Requires the checkpoint lock. */
  boolean replaceSegment(Segment replaced, Segment packed) {
    if (!segments.containsKey(replaced.id)) {
      return false;
    }
    var _ = packed.getFile();
    segments.put(packed.id, packed);
    packedIds.put(replaced.id, packed.id);
    segments.remove(replaced.id);
    return true;
  }

  /** Adds a segment with the next free ID. */
  synchronized Segment createSegment(SegmentWriter writer, long streamPosition, long tid) {
    advanceLastId();
    Segment segment =
        new Segment(
            environment,
            directory,
            new Segment.State(lastId, writer.writesPatches(), tid, 0, 0, 0),
            writer,
            streamPosition);
    segments.put(lastId, segment);
    return segment;
  }

  void deleteSegment(Segment segment) throws IOException {
    segments.remove(segment.id);
    packedIds.values().remove(segment.id);
    segment.closeFile();
    spareFiles.addFile(segment.getPath());
  }
}
