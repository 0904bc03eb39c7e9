package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Message.Invalidations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The change log in a directory: {@link ChangeSegments} and {@link ChangeSummaries}. A damaged file
 * is never served; it raises the floors, so that clients behind it reset their caches.
 */
public final class FileChangeLog implements ChangeLog {
  /**
   * The sizes of the log's files.
   *
   * @param bucketShift the finest summaries span 2 to this power microseconds
   * @param summarizedBytes the records that a summary covers at least
   */
  public record Sizes(long segmentBytes, int bucketShift, long summarizedBytes) {
    /** The finest summaries span 4.2 s. */
    static final Sizes DEFAULT = new Sizes(16 << 20, 22, 1 << 20);
  }

  private final Disk disk;
  private final ChangeSegments segments;
  private final SummaryFiles summaryFiles;
  private final ChangeSummaries summaries;

  /** Serializes compactions and exports. Taken before {@link #syncLock}. */
  private final Object compactionLock = new Object();

  /** Serializes the operations that sync or delete segments. */
  private final Object syncLock = new Object();

  private FileChangeLog(Disk disk, Path directory, long initialTid, Sizes sizes)
      throws IOException {
    this.disk = disk;
    StoreFiles.prepareDirectory(disk, directory);
    segments = new ChangeSegments(disk, directory, initialTid, sizes.segmentBytes());
    summaryFiles = new SummaryFiles(disk, directory);
    summaries =
        new ChangeSummaries(this, summaryFiles, sizes.bucketShift(), sizes.summarizedBytes());
    summaries.discardAfter(segments.getLastTid());
  }

  /** Opens the log in {@code directory}, or creates one that continues after {@code initialTid}. */
  public static FileChangeLog open(Path directory, long initialTid) {
    return open(Disk.SYSTEM, directory, initialTid, Sizes.DEFAULT);
  }

  public static FileChangeLog open(Disk disk, Path directory, long initialTid, Sizes sizes) {
    try {
      return new FileChangeLog(disk, directory, initialTid, sizes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long readSyncedTid(Disk disk, Path directory) throws IOException {
    return ChangeSegments.readSyncedTid(disk, directory);
  }

  /** Makes the closed log in {@code directory} end at {@link #readSyncedTid}. */
  public static void discardUnsyncedRecords(Disk disk, Path directory) throws IOException {
    ChangeSegments.discardUnsyncedRecords(disk, directory);
  }

  /** Returns the file that holds the last synced TID of the log in {@code directory}. */
  public static Path getStateFile(Path directory) {
    return directory.resolve(ChangeSegments.STATE_FILE);
  }

  @Override
  public long getLastTid() {
    return segments.getLastTid();
  }

  @Override
  public long getExactFloorTid() {
    return segments.getFloorTid();
  }

  @Override
  public long getSummaryFloorTid() {
    return summaries.getFloorTid();
  }

  @Override
  public void append(
      long tid, @Nullable CommitId commitId, byte[] invalidation, CommitRecord record) {
    try {
      segments.appendRecord(tid, commitId, invalidation, record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable Invalidations read(long afterTid, long maxTid, int maxBytes) {
    return segments.readBatch(afterTid, maxTid, maxBytes);
  }

  @Override
  public boolean visitCommits(long afterTid, long maxTid, Predicate<Commit> visitor) {
    return segments.visitCommits(afterTid, maxTid, visitor);
  }

  @Override
  public @Nullable Summary readSummary(long afterTid, long maxTid) {
    return summaries.readSummary(afterTid, maxTid);
  }

  @Override
  public long findCommit(CommitId commitId) {
    return segments.findCommit(commitId);
  }

  @Override
  public void compact(long exactTid, long summaryTid) {
    synchronized (compactionLock) {
      long discardedTid = summaries.compact(exactTid, summaryTid);
      synchronized (syncLock) {
        try {
          segments.discardThrough(discardedTid);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  @Override
  public void sync() {
    synchronized (syncLock) {
      try {
        segments.syncRecords();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void exportTo(Path directory) {
    synchronized (compactionLock) {
      synchronized (syncLock) {
        try {
          disk.createDirectories(directory);
          summaryFiles.exportTo(directory);
          segments.exportTo(directory);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  @Override
  public void close() {
    try {
      segments.sealSegment();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
