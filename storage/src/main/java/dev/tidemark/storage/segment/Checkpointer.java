package dev.tidemark.storage.segment;

import dev.tidemark.storage.StoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes a store's state durable, and deletes the files that the durable state no longer needs. */
final class Checkpointer {
  /** Reading this many changed index entries holds the write lock for about 0.1 ms. */
  static final int MAX_LOCKED_UPDATE_COUNT = 1024;

  /** Ends the passes without the lock if commits change entries as fast as a pass reads them. */
  private static final int MAX_UNLOCKED_PASS_COUNT = 4;

  private final StoreState store;

  /** Guarded by the checkpoint lock. */
  private Manifest manifest;

  Checkpointer(StoreState store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
  }

  void writeCheckpoint() {
    store.checkpointLock.lock();
    try {
      writeCheckpoint(false);
    } finally {
      store.checkpointLock.unlock();
    }
  }

  void exportTo(Path directory) throws IOException {
    store.disk.createDirectories(directory);
    store.checkpointLock.lock();
    try {
      writeCheckpoint(true);
      Manifest exported = linkSegments(directory);
      for (long fileId : manifest.indexFileSizes().keySet()) {
        // The receiver's verification fails if both are missing.
        for (Path file : store.indexFiles.listCopies(fileId)) {
          if (store.disk.fileExists(file)) {
            StoreFiles.linkFile(store.disk, file, directory);
          }
        }
      }
      exported.writeTo(store.disk, directory);
    } finally {
      store.checkpointLock.unlock();
    }
  }

  /** Returns the manifest without the segments that were deleted since it was written. */
  private Manifest linkSegments(Path directory) throws IOException {
    store.deletionLock.lock();
    try {
      Set<Integer> ids =
          store.segments.getSegments().stream()
              .map(segment -> segment.id)
              .collect(Collectors.toSet());
      List<Segment.State> segments =
          manifest.segments().stream().filter(segment -> ids.contains(segment.id())).toList();
      Set<String> names =
          Set.copyOf(StoreFiles.listNames(store.disk, store.directory, Segment.SUFFIX));
      for (Segment.State segment : segments) {
        // A restart lists unreferenced segments whose files were already deleted.
        if (segment.liveBytes() > 0 || names.contains(Segment.formatName(segment.id()))) {
          StoreFiles.linkFile(
              store.disk, store.directory.resolve(Segment.formatName(segment.id())), directory);
        }
      }
      store.exportLinks.addExport(
          directory, segments.stream().map(Segment.State::id).collect(Collectors.toSet()));
      return new Manifest(
          manifest.lastTid(),
          manifest.historyBytes(),
          manifest.lastSegmentId(),
          segments,
          manifest.indexFileSizes(),
          manifest.pages(),
          manifest.historyFloorTid(),
          store.segments.getPackedIds());
    } finally {
      store.deletionLock.unlock();
    }
  }

  /**
   * The store at one instant between two commits.
   *
   * @param deltas for every page, the changes that {@link #collectDeltas} has left
   */
  private record Snapshot(
      long lastTid,
      long historyBytes,
      Map<Segment, Segment.State> segments,
      List<Segment> unreferencedSegments,
      List<IndexPage.Delta> deltas) {}

  /** Writes a checkpoint; with {@code seal}, one whose files will never change. */
  private void writeCheckpoint(boolean seal) {
    try {
      Map<IndexPage, IndexPage.Delta> deltasByPage = collectDeltas();
      Snapshot snapshot = takeSnapshot(seal, !deltasByPage.isEmpty());
      if (snapshot != null) {
        snapshot.deltas().forEach(delta -> addDelta(deltasByPage, delta));
        writeSnapshot(
            snapshot,
            snapshot.deltas().stream().map(delta -> deltasByPage.get(delta.page())).toList());
      }
    } catch (IOException e) {
      store.recordFailure(e);
      throw new UncheckedIOException(e);
    } catch (RuntimeException | Error e) {
      store.recordFailure(e);
      throw e;
    }
  }

  /** Reads changed index entries beside commits, until few remain for {@link #takeSnapshot}. */
  private Map<IndexPage, IndexPage.Delta> collectDeltas() {
    Map<IndexPage, IndexPage.Delta> deltasByPage = new HashMap<>();
    for (int passCount = 0;
        passCount < MAX_UNLOCKED_PASS_COUNT
            && store.index.getUnsavedUpdateCount() > MAX_LOCKED_UPDATE_COUNT;
        passCount++) {
      List<Supplier<IndexPage.Delta>> changes;
      store.writeLock.lock();
      try {
        store.checkFailure();
        changes = store.index.takeChanges();
      } finally {
        store.writeLock.unlock();
      }
      changes.forEach(change -> addDelta(deltasByPage, change.get()));
    }
    return deltasByPage;
  }

  private static void addDelta(
      Map<IndexPage, IndexPage.Delta> deltasByPage, IndexPage.Delta delta) {
    deltasByPage.merge(delta.page(), delta, (older, newer) -> newer.mergeWithOlder(older));
  }

  /** Returns null if the last checkpoint is still up to date. */
  private @Nullable Snapshot takeSnapshot(boolean seal, boolean hasCollectedDeltas) {
    store.relocationLock.lock();
    store.writeLock.lock();
    try {
      store.checkFailure();
      if (seal) {
        store.writers.forEach(SegmentWriter::sealSegment);
      } else if (store.lastTid == manifest.lastTid()
          && !hasCollectedDeltas
          && store.index.getUnsavedUpdateCount() == 0
          && store.historyFloorTid == manifest.historyFloorTid()
          && manifest.packedIds().keySet().containsAll(store.segments.getPackedIds().keySet())
          && !hasUnsavedObsoleteSegment()) {
        return null;
      }
      Map<Segment, Segment.State> segments = new LinkedHashMap<>();
      List<Segment> unreferenced = new ArrayList<>();
      for (Segment segment : store.segments.getSegments()) {
        segments.put(segment, segment.getState());
        if (segment.sealed && segment.liveBytes == 0) {
          unreferenced.add(segment);
        }
      }
      return new Snapshot(
          store.lastTid, store.getHistoryBytes(), segments, unreferenced, store.index.takeDeltas());
    } finally {
      store.writeLock.unlock();
      store.relocationLock.unlock();
    }
  }

  private void writeSnapshot(Snapshot snapshot, List<IndexPage.Delta> deltas) throws IOException {
    store.writers.forEach(SegmentWriter::flushBytes);
    snapshot.segments().forEach((segment, state) -> segment.syncBytes(state.sizeBytes()));
    List<IndexPage.State> pages =
        IndexCheckpoint.writeCheckpoint(store.indexFiles, deltas, store.settings.chunkBytes());
    long firstFileId = pages.stream().mapToLong(IndexPage.State::imageFileId).min().orElse(0);
    manifest =
        new Manifest(
            snapshot.lastTid(),
            snapshot.historyBytes(),
            store.segments.getLastId(),
            List.copyOf(snapshot.segments().values()),
            new TreeMap<>(store.indexFiles.getSizesByFileId().tailMap(firstFileId)),
            pages,
            store.historyFloorTid,
            getPackedIds());
    StoreFiles.checkNoFileIsLost(store.directory);
    manifest.writeTo(store.disk, store.directory);
    store.indexFiles.deleteFilesBefore(firstFileId);
    snapshot.unreferencedSegments().forEach(segment -> segment.unreferenced = true);
  }

  /** A segment that a snapshot lacks is completely removed by the time that this returns. */
  private Map<Integer, Integer> getPackedIds() {
    store.deletionLock.lock();
    try {
      return store.segments.getPackedIds();
    } finally {
      store.deletionLock.unlock();
    }
  }

  /** Durably replaces {@code segment} with the synced {@code packed}, unless it is deleted. */
  boolean replaceSegment(Segment segment, Segment packed) throws IOException {
    store.checkpointLock.lock();
    try {
      store.deletionLock.lock();
      try {
        if (!store.segments.replaceSegment(segment, packed)) {
          return false;
        }
      } finally {
        store.deletionLock.unlock();
      }
      writeCheckpoint(false);
      deleteSegment(segment);
      return true;
    } finally {
      store.checkpointLock.unlock();
    }
  }

  private void deleteSegment(Segment segment) throws IOException {
    store.exportLinks.recordDeletion(segment);
    store.segments.deleteSegment(segment);
  }

  /** Returns whether only the lack of a checkpoint keeps a segment from being deleted. */
  boolean hasUnsavedObsoleteSegment() {
    return store.segments.getSegments().stream()
        .anyMatch(
            segment ->
                segment.sealed
                    && segment.liveBytes == 0
                    && !segment.unreferenced
                    && segment.supersededTid <= store.horizonTid);
  }

  /**
   * Deletes one segment that neither the durable index nor a version above the horizon points to.
   * Returns false if there is none. It writes nothing and waits for no writer, so it also works on
   * a full disk.
   */
  boolean deleteObsoleteSegment() throws IOException {
    store.deletionLock.lock();
    try {
      // A chain counts in the segment of its first patch, and continues in any later one.
      List<Segment> patchSegments = store.segments.listPatchSegments();
      int oldestPatchSegmentId = patchSegments.isEmpty() ? 0 : patchSegments.getFirst().id;
      for (Segment segment : store.segments.getSegments()) {
        if (segment.unreferenced
            && segment.supersededTid <= store.horizonTid
            && (!segment.holdsPatches || segment.id == oldestPatchSegmentId)) {
          deleteSegment(segment);
          return true;
        }
      }
      return false;
    } finally {
      store.deletionLock.unlock();
    }
  }
}
