package dev.tidemark.storage;

import dev.tidemark.base.io.DurableFiles;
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
  private static final long SEGMENT_BYTES = 16 << 20;

  /** The finest summaries span 4.2 s. */
  private static final int BUCKET_SHIFT = 22;

  private static final long MINIMUM_SUMMARIZED_BYTES = 1 << 20;

  private final ChangeSegments segments;
  private final SummaryFiles summaryFiles;
  private final ChangeSummaries summaries;

  /** Serializes compactions and exports. Taken before {@link #syncLock}. */
  private final Object compactionLock = new Object();

  /** Serializes the operations that sync or delete segments. */
  private final Object syncLock = new Object();

  FileChangeLog(
      Path directory, long initialTid, long segmentBytes, int bucketShift, long summarizedBytes)
      throws IOException {
    StoreFiles.prepareDirectory(directory);
    segments = new ChangeSegments(directory, initialTid, segmentBytes);
    summaryFiles = new SummaryFiles(directory);
    summaries = new ChangeSummaries(this, summaryFiles, bucketShift, summarizedBytes);
    summaries.discardAfter(segments.getLastTid());
  }

  /** Opens the log in {@code directory}, or creates one that continues after {@code initialTid}. */
  public static FileChangeLog open(Path directory, long initialTid) {
    try {
      return new FileChangeLog(
          directory, initialTid, SEGMENT_BYTES, BUCKET_SHIFT, MINIMUM_SUMMARIZED_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
          DurableFiles.createDirectories(directory);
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
