package dev.tidemark.storage;

import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.ChangeBlock.Header;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reads the commits of an exported {@link FileChangeLog} without modifying its directory. */
public final class ChangeLogFiles {
  private final NavigableMap<Long, ChangeSegment> segments = new TreeMap<>();
  private final long lastTid;

  public ChangeLogFiles(Path directory) throws IOException {
    for (String name : StoreFiles.listNames(Disk.SYSTEM, directory, ChangeSegment.SUFFIX)) {
      long afterTid = ChangeSegment.parseAfterTid(name);
      segments.put(afterTid, new ChangeSegment(Disk.SYSTEM, directory, afterTid));
    }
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
        if (!segments.floorEntry(tid).getValue().visitRecords(tid, endTid, maxBaseTid, visitor)) {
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
