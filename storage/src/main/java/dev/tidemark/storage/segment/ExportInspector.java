package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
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
    Manifest manifest = Manifest.readFrom(Disk.SYSTEM, directory);
    long intactTid = manifest.historyFloorTid();
    for (Segment.State segment : manifest.segments()) {
      if (Files.notExists(directory.resolve(Segment.formatName(segment.id())))) {
        if (segment.liveBytes() > 0) {
          return StoreVerifier.inspectStore(directory, cancellationCheck);
        }
        intactTid = Math.max(intactTid, segment.supersededTid());
      }
    }
    try (StoreState store =
            new StoreState(StoreEnvironment.SYSTEM, directory, SegmentSettings.DEFAULT, manifest);
        Arena arena = Arena.ofConfined()) {
      MemorySegment scratchPage = arena.allocate(IndexPage.PAGE_BYTES);
      for (IndexPage.State page : manifest.pages()) {
        cancellationCheck.run();
        store.indexFiles.readPage(page, () -> scratchPage);
      }
    }
    return new StoreVerifier.Report(intactTid, new long[0]);
  }
}
