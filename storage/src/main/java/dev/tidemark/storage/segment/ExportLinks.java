package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the deleted segments whose space an export's hard links still hold. Thread-safe. */
final class ExportLinks {
  private final Disk disk;
  private final Map<Path, Set<Integer>> segmentIdsByDirectory = new ConcurrentHashMap<>();
  private final Map<Integer, Long> deletedBytesBySegmentId = new ConcurrentHashMap<>();

  ExportLinks(Disk disk) {
    this.disk = disk;
  }

  void addExport(Path directory, Set<Integer> segmentIds) {
    segmentIdsByDirectory.put(directory, segmentIds);
  }

  synchronized void recordDeletion(Segment segment) {
    if (isLinked(segment.id)) {
      deletedBytesBySegmentId.put(segment.id, segment.sizeBytes);
    }
  }

  /** Removes the exports whose directories no longer exist. */
  synchronized void removeDeletedExports() throws IOException {
    for (Path directory : Set.copyOf(segmentIdsByDirectory.keySet())) {
      if (!disk.fileExists(directory)) {
        segmentIdsByDirectory.remove(directory);
        deletedBytesBySegmentId.keySet().removeIf(id -> !isLinked(id));
      }
    }
  }

  /** Does not block. */
  long getHeldBytes() {
    return deletedBytesBySegmentId.values().stream().mapToLong(Long::longValue).sum();
  }

  private boolean isLinked(int segmentId) {
    return segmentIdsByDirectory.values().stream().anyMatch(ids -> ids.contains(segmentId));
  }
}
