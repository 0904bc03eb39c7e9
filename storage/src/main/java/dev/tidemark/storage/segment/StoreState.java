package dev.tidemark.storage.segment;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.StoreSpace;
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
  /** A checkpoint gets this fraction of the smallest segment size. */
  private static final int CHECKPOINT_SPACE_DIVISOR = 4;

  /** Serializes checkpoints and exports. Taken first. */
  final ReentrantLock checkpointLock = new ReentrantLock();

  /** Guards {@link #coldWriter}. Taken second. */
  final ReentrantLock relocationLock = new ReentrantLock();

  /** Guards the other two writers and changes to the index and space accounting. Taken last. */
  final ReentrantLock writeLock = new ReentrantLock();

  /**
   * Serializes the removal of segments with the code that must see a fixed set of them. No write
   * waits for disk space under it, so a full disk cannot stop deletions.
   */
  final ReentrantLock deletionLock = new ReentrantLock();

  /** Guards changes of {@link #horizonTid} and of its holds. It is held across no I/O. */
  final Object horizonLock = new Object();

  final StoreEnvironment environment;
  final Disk disk;
  final Path directory;
  final SegmentSettings settings;
  final SegmentTable segments;
  final IndexFiles indexFiles;
  final ObjectIndex index;
  final HistoryMeter history;
  final ExportLinks exportLinks;
  final DamageReports damageReports = new DamageReports();
  final SkipPointers skipPointers = new SkipPointers();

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

  /** Whether a compaction is due, but fits the disk only once the horizon has risen. */
  volatile boolean isCompactionBlocked;

  /** The base of the next overdue chain, while the disk has no space for a merge; else NONE. */
  volatile long blockedBaseAddress = RecordAddress.NONE;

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
    exportLinks = new ExportLinks(disk);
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
    synchronized (horizonLock) {
      horizonTid = Math.max(horizonTid, horizonHolds.values().stream().reduce(tid, Math::min));
    }
  }

  /**
   * Keeps the horizon from rising above {@code tid}, until the returned action runs. Requires the
   * horizon lock.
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

  /**
   * Returns whether there is space for writes that free nothing before the horizon rises. On a
   * nearly full disk, they wait for deletions.
   */
  boolean hasSpaceFor(long copiedBytes) throws IOException {
    return disk.getUsableBytes(directory) >= 2 * (copiedBytes + settings.minSegmentBytes());
  }

  /** Returns the most that may be copied in order to delete a segment after the next checkpoint. */
  long getMaxReclaimCopyBytes() throws IOException {
    return disk.getUsableBytes(directory) - settings.minSegmentBytes() / CHECKPOINT_SPACE_DIVISOR;
  }

  /** Like {@link #getMaxReclaimCopyBytes}, but leaves the checkpoint only half of its space. */
  long getMaxUrgentCopyBytes() throws IOException {
    return getMaxReclaimCopyBytes() + settings.minSegmentBytes() / CHECKPOINT_SPACE_DIVISOR / 2;
  }

  /** Returns whether less than a quarter of the space for a checkpoint is left. */
  boolean isSpaceExhausted() throws IOException {
    return disk.getUsableBytes(directory)
        < settings.minSegmentBytes() / CHECKPOINT_SPACE_DIVISOR / 4;
  }

  /** Implements {@link SegmentObjectStore#measureSpace}. */
  StoreSpace measureSpace(long tid) {
    long releasedBytes = segments.getSpareFiles().getSizeBytes() + exportLinks.getHeldBytes();
    long retainedBytes =
        isCompactionBlocked || blockedBaseAddress != RecordAddress.NONE ? getHistoryBytes() : 0;
    for (Segment segment : segments.getSegments()) {
      if (!segment.holdsPatches && segment.sealed && segment.liveBytes == 0) {
        if (segment.supersededTid <= tid) {
          releasedBytes += segment.sizeBytes;
        } else {
          retainedBytes += segment.sizeBytes;
        }
      }
    }
    // Segments of patches are deleted oldest first.
    boolean isReleased = true;
    for (Segment segment : segments.listPatchSegments()) {
      if (!segment.sealed || segment.liveBytes > 0) {
        break;
      }
      isReleased &= segment.supersededTid <= tid;
      if (isReleased) {
        releasedBytes += segment.sizeBytes;
      } else {
        retainedBytes += segment.sizeBytes;
      }
    }
    return new StoreSpace(releasedBytes, retainedBytes);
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

  /** Does not wait for the write lock, whose holder may be waiting for the disk. */
  long getHistoryBytes() {
    if (writeLock.tryLock()) {
      try {
        history.expireBytes(horizonTid, lastTid);
      } finally {
        writeLock.unlock();
      }
    }
    return history.getHistoryBytes();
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
