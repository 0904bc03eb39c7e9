package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks an exported store without reading its segments, which {@link SegmentChecker}s verify. */
public final class ExportInspector {
  private ExportInspector() {}

  public static long readLastTid(Path directory) throws IOException {
    return Manifest.readFrom(Disk.SYSTEM, directory).lastTid();
  }

  /** Returns the size of the records of each segment, by its file. */
  public static Map<Path, Long> readRecordSizes(Path directory) throws IOException {
    return Manifest.readFrom(Disk.SYSTEM, directory).segments().stream()
        .collect(
            Collectors.toMap(
                segment -> directory.resolve(Segment.formatName(segment.id())),
                Segment.State::sizeBytes));
  }

  /**
   * Returns what {@link StoreVerifier} would, given that every segment file is intact.
   *
   * @throws DamagedRecordException if the manifest or the index is damaged
   */
  public static StoreVerifier.Report inspectIndex(Path directory, Runnable cancellationCheck)
      throws IOException {
    return StoreVerifier.inspectStore(directory, /* readsSegments= */ false, cancellationCheck);
  }
}
