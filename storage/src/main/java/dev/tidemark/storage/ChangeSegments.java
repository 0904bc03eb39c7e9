package dev.tidemark.storage;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.base.io.FullDisks;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.storage.ChangeBlock.Header;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The exact records of a {@link FileChangeLog}: segment files, and the last block in memory. Its
 * monitor guards the writer's state; readers and syncs hold it only to look at that state.
 *
 * <p>The file {@code state} holds the last synced TID. Opening scans only the segments after it,
 * cuts a torn tail, and continues in a new segment, so that exported files never change. Damage
 * elsewhere is found when the records are read, and raises the floor above them.
 */
final class ChangeSegments implements ChangeRecords {
  private static final Logger logger = LoggerFactory.getLogger(ChangeSegments.class);
  static final String STATE_FILE = "state";
  private static final int FORMAT = 2;

  /** Its blocks are valid in the current format. */
  private static final int OLDEST_FORMAT = 1;

  private final Disk disk;
  private final Path directory;
  private final long segmentBytes;
  private final NavigableMap<Long, ChangeSegment> segments = new ConcurrentSkipListMap<>();
  private final AtomicLong floorTid = new AtomicLong();
  private volatile long lastTid;
  private ChangeBlock pendingBlock;
  private @Nullable DiskFile activeFile;
  private long activeBytes;

  /** Guarded by the caller, which serializes syncs, discards and exports. */
  private long syncedTid;

  private @Nullable IOException syncFailure;

  ChangeSegments(Disk disk, Path directory, long initialTid, long segmentBytes) throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    Path stateFile = directory.resolve(STATE_FILE);
    if (!disk.fileExists(stateFile)) {
      // Recovery from initialTid would take the segments for a torn tail, and delete them.
      if (!StoreFiles.listNames(disk, directory, ChangeSegment.SUFFIX).isEmpty()) {
        throw new DamagedRecordException("File " + stateFile + " is missing");
      }
      writeState(directory, initialTid);
    }
    syncedTid = readSyncedTid(disk, directory);
    for (String name : StoreFiles.listNames(disk, directory, ChangeSegment.SUFFIX)) {
      long afterTid = ChangeSegment.parseAfterTid(name);
      segments.put(afterTid, new ChangeSegment(disk, directory, afterTid));
    }
    lastTid = recoverTail();
    pendingBlock = new ChangeBlock(lastTid);
    floorTid.set(segments.isEmpty() ? lastTid : segments.firstKey());
  }

  /** Returns the last TID that follows the synced TID without a gap, and deletes the rest. */
  private long recoverTail() throws IOException {
    long tid = syncedTid;
    long firstTid = Objects.requireNonNullElse(segments.floorKey(syncedTid), syncedTid);
    for (ChangeSegment segment : List.copyOf(segments.tailMap(firstTid).values())) {
      List<Header> headers =
          segment.getAfterTid() > tid ? List.of() : segment.recoverHeaders(syncedTid);
      if (headers.isEmpty() && segment.getAfterTid() >= tid) {
        deleteSegment(segment);
      } else if (!headers.isEmpty()) {
        tid = Math.max(tid, headers.getLast().lastTid());
      }
    }
    disk.syncDirectory(directory);
    return tid;
  }

  long getLastTid() {
    return lastTid;
  }

  long getFloorTid() {
    return floorTid.get();
  }

  synchronized void appendRecord(
      long tid, @Nullable CommitId commitId, byte[] invalidation, CommitRecord record)
      throws IOException {
    Invariant.check(tid > lastTid, "TIDs increase", lastTid, tid);
    pendingBlock.addRecord(tid, commitId, invalidation, record);
    lastTid = tid;
    if (pendingBlock.isFull()) {
      writePendingBlock();
    }
  }

  private void writePendingBlock() throws IOException {
    if (pendingBlock.isEmpty()) {
      return;
    }
    ByteBuffer block = pendingBlock.encodeBlock();
    Header header = Header.parse(activeBytes, block);
    if (activeFile == null) {
      ChangeSegment segment = new ChangeSegment(disk, directory, header.afterTid());
      activeFile = FullDisks.writeWhenSpace(directory, segment::createFile);
      segments.put(header.afterTid(), segment);
    }
    DiskFile file = activeFile;
    FullDisks.writeWhenSpace(
        directory,
        () -> {
          file.writeFully(block.duplicate(), header.offset());
          return header;
        });
    segments.lastEntry().getValue().addHeader(header);
    pendingBlock = new ChangeBlock(lastTid);
    activeBytes = header.getEndOffset();
    if (activeBytes >= segmentBytes) {
      sealSegment();
    }
  }

  /** Writes the pending records and continues in a new file. */
  synchronized void sealSegment() throws IOException {
    writePendingBlock();
    if (activeFile != null) {
      activeFile.close();
      activeFile = null;
      activeBytes = 0;
    }
  }

  @Override
  public boolean visitRecords(long afterTid, long maxBaseTid, Visitor visitor) {
    long tid = afterTid;
    while (tid >= floorTid.get()) {
      long writtenTid;
      ByteBuffer tail = null;
      synchronized (this) {
        writtenTid = pendingBlock.getAfterTid();
        if (tid >= writtenTid) {
          tail = pendingBlock.encodeBlock();
        }
      }
      if (tail != null) {
        ChangeBlock.visitRecords(tail, tid, visitor);
        return true;
      }
      long endTid =
          Math.min(writtenTid, Objects.requireNonNullElse(segments.higherKey(tid), writtenTid));
      try {
        if (!visitSegment(tid, endTid, maxBaseTid, visitor)) {
          return true;
        }
        tid = endTid;
      } catch (DamagedRecordException | NoSuchFileException e) {
        if (floorTid.getAndAccumulate(endTid, Math::max) <= tid) {
          logger.warn("Discarding change records up to TID {} in {}", endTid, directory, e);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return false;
  }

  /** Visits {@code (afterTid, endTid]} in one segment. Returns false if the visitor stopped. */
  private boolean visitSegment(long afterTid, long endTid, long maxBaseTid, Visitor visitor)
      throws IOException {
    Map.Entry<Long, ChangeSegment> entry = segments.floorEntry(afterTid);
    if (entry == null) {
      throw new NoSuchFileException("segment after TID " + afterTid);
    }
    return entry.getValue().visitRecords(afterTid, endTid, maxBaseTid, visitor);
  }

  /** Linux reports a lost write only once, so a sync after a failed one would prove nothing. */
  void syncRecords() throws IOException {
    if (syncFailure != null) {
      throw new IOException("An earlier sync of " + directory + " failed", syncFailure);
    }
    try {
      syncNewRecords();
    } catch (IOException e) {
      syncFailure = e;
      throw e;
    }
  }

  private void syncNewRecords() throws IOException {
    long tid;
    synchronized (this) {
      writePendingBlock();
      tid = lastTid;
    }
    if (tid > syncedTid) {
      long firstTid = Objects.requireNonNullElse(segments.floorKey(syncedTid), syncedTid);
      for (ChangeSegment segment : segments.subMap(firstTid, tid).values()) {
        segment.syncFile();
      }
      if (segments.ceilingKey(syncedTid) != null) {
        disk.syncDirectory(directory);
      }
      StoreFiles.checkNoFileIsLost(directory);
      writeState(directory, tid);
      syncedTid = tid;
    }
  }

  /** Raises the floor to {@code tid} and deletes the segments that end at or below it. */
  void discardThrough(long tid) throws IOException {
    if (tid > syncedTid) {
      syncRecords();
    }
    long limitTid = Math.min(floorTid.accumulateAndGet(tid, Math::max), syncedTid);
    Long firstRetainedTid = segments.floorKey(limitTid);
    if (firstRetainedTid != null) {
      for (ChangeSegment segment : List.copyOf(segments.headMap(firstRetainedTid).values())) {
        deleteSegment(segment);
      }
    }
  }

  /** Links the segments into {@code targetDirectory}. */
  void exportTo(Path targetDirectory) throws IOException {
    long tid;
    synchronized (this) {
      sealSegment();
      tid = lastTid;
    }
    syncRecords();
    for (ChangeSegment segment : segments.headMap(tid).values()) {
      StoreFiles.linkFile(disk, segment.getPath(), targetDirectory);
    }
    writeState(targetDirectory, tid);
  }

  private void deleteSegment(ChangeSegment segment) throws IOException {
    segments.remove(segment.getAfterTid());
    disk.deleteFile(segment.getPath());
  }

  /** Implements {@link FileChangeLog#discardUnsyncedRecords}. */
  static void discardUnsyncedRecords(Disk disk, Path directory) throws IOException {
    long syncedTid = readSyncedTid(disk, directory);
    long lastAfterTid = -1;
    for (String name : StoreFiles.listNames(disk, directory, ChangeSegment.SUFFIX)) {
      long afterTid = ChangeSegment.parseAfterTid(name);
      if (afterTid >= syncedTid) {
        disk.deleteFile(directory.resolve(name));
      } else {
        lastAfterTid = Math.max(lastAfterTid, afterTid);
      }
    }
    disk.syncDirectory(directory);
    if (lastAfterTid >= 0) {
      new ChangeSegment(disk, directory, lastAfterTid).truncateAfter(syncedTid);
    }
  }

  static long readSyncedTid(Disk disk, Path directory) throws IOException {
    return ChecksummedFiles.readFile(disk, directory.resolve(STATE_FILE), OLDEST_FORMAT, FORMAT)
        .getLong();
  }

  private void writeState(Path targetDirectory, long tid) throws IOException {
    ChecksummedFiles.writeFile(
        disk,
        targetDirectory.resolve(STATE_FILE),
        FORMAT,
        ByteBuffer.allocate(Long.BYTES).putLong(0, tid));
  }
}
