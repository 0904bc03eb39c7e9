package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.ChangeBlock.Header;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reads the commits of an exported {@link FileChangeLog} without modifying its directory. */
public final class ChangeLogFiles {
  /** Provides the files of a log that is stored elsewhere. */
  public interface FileLoader {
    /**
     * Puts {@code file} in place. It is not needed after the next call.
     *
     * @throws DamagedRecordException if it is damaged or missing
     */
    void loadFile(Path file) throws IOException;
  }

  private final NavigableMap<Long, ChangeSegment> segments = new TreeMap<>();
  private final FileLoader loader;
  private final long lastTid;

  public ChangeLogFiles(Path directory) throws IOException {
    this(directory, StoreFiles.listNames(Disk.SYSTEM, directory, ChangeSegment.SUFFIX), _ -> {});
  }

  /**
   * Reads the files with {@code names}, each after {@code loader} has put it into {@code
   * directory}.
   */
  public ChangeLogFiles(Path directory, Collection<String> names, FileLoader loader)
      throws IOException {
    this.loader = loader;
    for (String name : names) {
      if (name.endsWith(ChangeSegment.SUFFIX)) {
        long afterTid = ChangeSegment.parseAfterTid(name);
        segments.put(afterTid, new ChangeSegment(Disk.SYSTEM, directory, afterTid));
      }
    }
    loader.loadFile(directory.resolve(ChangeSegments.STATE_FILE));
    lastTid = ChangeSegments.readSyncedTid(Disk.SYSTEM, directory);
  }

  /** Returns the TID that the first record follows. */
  public long getFloorTid() {
    return segments.isEmpty() ? lastTid : segments.firstKey();
  }

  public long getLastTid() {
    return lastTid;
  }

  /**
   * Reads every file, and returns the last TID whose record is damaged, or is absent although it is
   * above {@code horizonTid}. Returns 0 if there is none.
   */
  public long findDamageTid(long horizonTid) throws IOException {
    long endTid = lastTid;
    for (ChangeSegment segment : segments.descendingMap().values()) {
      loader.loadFile(segment.getPath());
      List<Header> headers = segment.getHeaders();
      if ((headers.isEmpty() ? segment.getAfterTid() : headers.getLast().lastTid()) < endTid) {
        return endTid;
      }
      endTid = segment.getAfterTid();
    }
    return endTid > horizonTid ? endTid : 0;
  }

  /**
   * Passes the retained commits in {@code (afterTid, maxTid]} to {@code visitor} until it returns
   * false.
   *
   * @return false if it stopped at damaged or missing records
   */
  public boolean visitCommits(long afterTid, long maxTid, Predicate<ChangeLog.Commit> visitor) {
    ChangeRecords records = this::visitRecords;
    return records.visitCommits(Math.max(afterTid, getFloorTid()), maxTid, visitor);
  }

  private boolean visitRecords(long afterTid, long maxBaseTid, ChangeRecords.Visitor visitor) {
    try {
      for (long tid = afterTid; tid < lastTid; ) {
        long endTid = Objects.requireNonNullElse(segments.higherKey(tid), lastTid);
        ChangeSegment segment = segments.floorEntry(tid).getValue();
        loader.loadFile(segment.getPath());
        if (!segment.visitRecords(tid, endTid, maxBaseTid, visitor)) {
          break;
        }
        tid = endTid;
      }
      return true;
    } catch (DamagedRecordException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
