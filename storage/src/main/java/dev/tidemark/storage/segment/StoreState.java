package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.StoreStoppedException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** What the parts of one open {@link SegmentObjectStore} share, and the locks that guard it. */
final class StoreState implements AutoCloseable {
  /** Serializes checkpoints, exports and deletions of files. Taken first. */
  final ReentrantLock checkpointLock = new ReentrantLock();

  /** Guards {@link #coldWriter}. Taken second. */
  final ReentrantLock relocationLock = new ReentrantLock();

  /** Guards the other two writers and changes to the index and space accounting. Taken last. */
  final ReentrantLock writeLock = new ReentrantLock();

  final StoreEnvironment environment;
  final Disk disk;
  final Path directory;
  final SegmentSettings settings;
  final SegmentTable segments;
  final IndexFiles indexFiles;
  final ObjectIndex index;
  final HistoryMeter history;

  /** Receives new versions. */
  final SegmentWriter hotWriter;

  /** Receives the versions that survived a compaction, which tend to survive longer still. */
  final SegmentWriter coldWriter;

  /** Receives patches. Its segments are never compacted, and are deleted oldest first. */
  final SegmentWriter patchWriter;

  final List<SegmentWriter> writers;

  volatile long lastTid;
  volatile long horizonTid;

  /** See {@link Manifest#historyFloorTid}. */
  volatile long historyFloorTid;

  /** The TIDs above which the horizon must not rise. */
  private final Map<Object, Long> horizonHolds = new ConcurrentHashMap<>();

  private final Arena arena = Arena.ofShared();
  private volatile @Nullable Throwable failure;

  StoreState(
      StoreEnvironment environment, Path directory, SegmentSettings settings, Manifest manifest) {
    this.environment = environment;
    disk = environment.disk;
    this.directory = directory;
    this.settings = settings;
    lastTid = manifest.lastTid();
    historyFloorTid = manifest.historyFloorTid();
    history = new HistoryMeter(lastTid, manifest.historyBytes());
    segments = new SegmentTable(environment, directory, settings.minSegmentBytes(), manifest);
    indexFiles = new IndexFiles(environment, directory, manifest.indexFileSizes());
    index = new ObjectIndex(manifest.pages(), indexFiles, arena);
    hotWriter = new SegmentWriter(SegmentWriter.Stream.HOT, segments, settings, environment, arena);
    coldWriter =
        new SegmentWriter(SegmentWriter.Stream.COLD, segments, settings, environment, arena);
    patchWriter =
        new SegmentWriter(SegmentWriter.Stream.PATCHES, segments, settings, environment, arena);
    writers = List.of(hotWriter, coldWriter, patchWriter);
  }

  /** Points the index at a whole record, and moves the live bytes. Requires the write lock. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // The write lock admits one writer.
  void replaceEntry(long oid, long tidWord, long oldAddress, long newAddress) {
    if (newAddress != RecordAddress.NONE) {
      segments.getSegment(newAddress).liveBytes += RecordAddress.getRoundedBytes(newAddress);
    }
    long oldWholeAddress = index.getWholeAddress(oid);
    long oldTid = index.getTid(oid);
    index.putEntry(oid, tidWord, newAddress);
    if (RecordAddress.isPatch(oldAddress)) {
      // The versions before the new record still need the chain and its base.
      long endTid = Math.max(oldTid, Math.abs(index.getTid(oid)));
      segments.getSegment(oldWholeAddress).retainUntil(endTid);
      Segment firstSegment = segments.getSegmentById(index.getChainSegmentId(oid));
      firstSegment.retainUntil(endTid);
      firstSegment.liveBytes--;
      index.putChain(oid, 0, RecordAddress.NONE);
    }
    if (oldWholeAddress != RecordAddress.NONE) {
      segments.getSegment(oldWholeAddress).liveBytes -=
          RecordAddress.getRoundedBytes(oldWholeAddress);
    }
  }

  /** Raises the horizon toward {@code tid}, as far as the holds allow. */
  void raiseHorizon(long tid) {
    writeLock.lock();
    try {
      horizonTid = Math.max(horizonTid, horizonHolds.values().stream().reduce(tid, Math::min));
    } finally {
      writeLock.unlock();
    }
  }

  /**
   * Keeps the horizon from rising above {@code tid}, until the returned action runs. Requires the
   * write lock.
   */
  Runnable holdHorizon(long tid) {
    Invariant.check(tid >= horizonTid, "a held TID is retained", tid, horizonTid);
    Object hold = new Object();
    horizonHolds.put(hold, tid);
    return () -> horizonHolds.remove(hold);
  }

  /** Returns whether space is worth further writes: less than the store's size is free. */
  boolean isSpaceScarce() throws IOException {
    return disk.getUsableBytes(directory) < segments.getSizeBytes();
  }

  /** On a nearly full disk, maintenance waits for deletions instead of failing a write. */
  boolean hasSpaceFor(long copiedBytes) throws IOException {
    return disk.getUsableBytes(directory) >= 2 * (copiedBytes + settings.minSegmentBytes());
  }

  /** Waits for a running {@link #replaceEntry}, which changes the index before the segments. */
  boolean hasLiveBytes(Segment segment) {
    writeLock.lock();
    try {
      return segment.liveBytes > 0;
    } finally {
      writeLock.unlock();
    }
  }

  long getHistoryBytes() {
    writeLock.lock();
    try {
      history.expireBytes(horizonTid, lastTid);
      return history.getHistoryBytes();
    } finally {
      writeLock.unlock();
    }
  }

  /** Refuses all later changes: after a failed write or sync, only a restart is safe. */
  void recordFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  void checkFailure() {
    Throwable cause = failure;
    if (cause != null) {
      throw new StoreStoppedException(
          "The store in " + directory + " has stopped: " + cause.getMessage(), cause);
    }
    writers.forEach(SegmentWriter::checkFailure);
  }

  /** Requires all three locks. */
  @Override
  public void close() {
    recordFailure(new IllegalStateException("it is closed"));
    writers.forEach(SegmentWriter::close);
    segments.getSegments().forEach(Segment::closeFile);
    index.getPages().forEach(IndexPage::closePage);
    indexFiles.close();
    arena.close();
  }
}
