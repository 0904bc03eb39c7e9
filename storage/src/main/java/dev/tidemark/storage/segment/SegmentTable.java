package dev.tidemark.storage.segment;

import dev.tidemark.storage.DamagedRecordException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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

  /** Returns the missing files that may hold current versions. Call it before the first write. */
  List<Path> listMissingLiveFiles() {
    // A chain counts in the segment of its first patch, and continues in any later one.
    return Stream.concat(
            segments.values().stream()
                .filter(segment -> !segment.holdsPatches && segment.liveBytes > 0),
            listPatchSegments().stream().dropWhile(segment -> segment.liveBytes == 0))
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

  long getTargetSegmentBytes() {
    return Math.clamp(getSizeBytes() / TARGET_SEGMENT_COUNT, minSegmentBytes, MAX_SEGMENT_BYTES);
  }

  synchronized int getLastId() {
    return lastId;
  }

  /** Adds a segment with the next free ID. IDs wrap around after 16 million segments. */
  synchronized Segment createSegment(SegmentWriter writer, long streamPosition, long tid) {
    do {
      lastId = lastId % RecordAddress.MAX_SEGMENT_ID + 1;
    } while (segments.containsKey(lastId));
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
    segment.closeFile();
    spareFiles.addFile(segment.getPath());
  }
}
