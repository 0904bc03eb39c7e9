package dev.tidemark.storage.segment;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of records. Any thread may read it. The store's write lock guards the space
 * accounting, and its {@link SegmentWriter} sets the size.
 */
final class Segment {
  static final String SUFFIX = ".segment";

  /**
   * What a checkpoint stores about a segment.
   *
   * @param liveBytes the rounded size of the current records and of the bases of current patches;
   *     in a segment of patches, the number of current chains whose oldest needed patch is here or
   *     later
   * @param supersededTid the last commit that superseded one of its records or chains
   */
  record State(
      int id,
      boolean holdsPatches,
      long createdTid,
      long sizeBytes,
      long liveBytes,
      long supersededTid) {}

  final int id;
  final boolean holdsPatches;
  final long createdTid;
  final long openedNanos;
  volatile long sizeBytes;
  volatile boolean sealed;
  volatile long liveBytes;
  volatile long supersededTid;

  /** Whether the last durable checkpoint has no index entry that points here. */
  volatile boolean unreferenced;

  /** Whether a compaction pass left damaged records behind, so that another would be useless. */
  volatile boolean damaged;

  /** Whether the {@link MergeScheduler} asks new deltas to move their chains out of it. */
  volatile boolean aging;

  /** Whether a {@link HistoryPacker} has examined or written it. */
  volatile boolean examinedForPacking;

  /** Changed under the store's checkpoint lock, and always at the end of a record. */
  private volatile long syncedBytes;

  private boolean trimmed;

  private final StoreEnvironment environment;
  private final Path path;
  private final @Nullable SegmentWriter writer;
  private final long streamPosition;
  private volatile @Nullable StoreFile file;

  /** Shared by reads, and taken forever by {@link #closeFile}. */
  private final StampedLock closeLock = new StampedLock();

  /** Creates a segment whose first byte is at {@code streamPosition} of {@code writer}. */
  Segment(
      StoreEnvironment environment,
      Path directory,
      State state,
      @Nullable SegmentWriter writer,
      long streamPosition) {
    this.environment = environment;
    openedNanos = environment.nanoClock.getAsLong();
    this.writer = writer;
    this.streamPosition = streamPosition;
    id = state.id();
    holdsPatches = state.holdsPatches();
    path = directory.resolve(formatName(id));
    createdTid = state.createdTid();
    sizeBytes = state.sizeBytes();
    syncedBytes = state.sizeBytes();
    liveBytes = state.liveBytes();
    supersededTid = state.supersededTid();
    sealed = writer == null;
    trimmed = sealed;
    unreferenced = sealed && liveBytes == 0;
  }

  static String formatName(int id) {
    return HexFormat.of().toHexDigits(id) + SUFFIX;
  }

  Path getPath() {
    return path;
  }

  long getStreamPosition() {
    return streamPosition;
  }

  /** Keeps the file until the horizon reaches {@code tid}. Requires the store's write lock. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // The write lock admits one writer.
  void retainUntil(long tid) {
    supersededTid = Math.max(supersededTid, tid);
  }

  State getState() {
    return new State(id, holdsPatches, createdTid, sizeBytes, liveBytes, supersededTid);
  }

  /** Returns the file, which the first call opens or, for a new segment, creates. */
  StoreFile getFile() {
    StoreFile openFile = file;
    return openFile != null ? openFile : openFile();
  }

  private synchronized StoreFile openFile() {
    StoreFile openFile = file;
    if (openFile == null) {
      openFile =
          writer == null
              ? environment.openFile(path, StoreFile.Mode.READ)
              : writer.createFile(path);
      openFile.disableReadahead();
      file = openFile;
    }
    return openFile;
  }

  /**
   * Reads from {@code offset} and returns the length read, which is short at the end of the file,
   * if the segment is deleted, at an unreadable sector, or if the read would wait for the disk and
   * not {@code blocking}. Bytes beyond the last record are arbitrary.
   */
  long readBytes(MemorySegment target, long offset, boolean blocking) {
    long stamp = closeLock.tryReadLock();
    if (stamp == 0) {
      return 0;
    }
    try {
      while (writer != null) {
        long fileBytes = Math.max(0, writer.getWrittenPosition() - streamPosition - offset);
        if (fileBytes >= target.byteSize()) {
          break;
        }
        long byteCount =
            fileBytes == 0 ? 0 : readFile(target.asSlice(0, fileBytes), offset, blocking);
        if (byteCount < fileBytes) {
          return byteCount;
        }
        if (writer.copyBufferedBytes(
            streamPosition + offset + fileBytes, target.asSlice(fileBytes))) {
          return target.byteSize();
        }
      }
      return readFile(target, offset, blocking);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  /** See {@link StoreFile#prefetchBytes}. It does nothing until a read has opened the file. */
  void prefetchBytes(long offset, long length) {
    long stamp = closeLock.tryReadLock();
    if (stamp != 0) {
      try {
        StoreFile openFile = file;
        if (openFile != null) {
          openFile.prefetchBytes(offset, length);
        }
      } finally {
        closeLock.unlockRead(stamp);
      }
    }
  }

  private long readFile(MemorySegment target, long offset, boolean blocking) {
    if (blocking) {
      return getFile().readBytes(target, offset);
    }
    StoreFile openFile = file;
    return openFile == null ? 0 : openFile.readResidentBytes(target, offset);
  }

  /** Returns whether a checkpoint has synced the record at {@code offset}. */
  boolean isSynced(long offset) {
    return offset < syncedBytes;
  }

  /** Makes the first {@code byteCount} bytes durable. The writer has already written them. */
  void syncBytes(long byteCount) {
    if (sealed && !trimmed) {
      // A reused file may be longer than its new content.
      getFile().truncateFile(sizeBytes);
      trimmed = true;
    }
    if (byteCount > syncedBytes) {
      getFile().syncData();
      syncedBytes = byteCount;
    }
  }

  /** Waits for the running reads, so that none of them pays for freeing a deleted file. */
  void closeFile() {
    var _ = closeLock.writeLock();
    StoreFile openFile = file;
    if (openFile != null) {
      openFile.close();
    }
  }
}
