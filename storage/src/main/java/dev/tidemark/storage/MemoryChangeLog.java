package dev.tidemark.storage;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.OidSet;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic change log on the heap, for tests and simulation. It uses the production summary
 * code with buckets of 65 ms and a threshold of 1 KiB. Its monitor guards all state.
 */
public final class MemoryChangeLog implements ChangeLog {
  private static final int BUCKET_SHIFT = 16;
  private static final int MINIMUM_SUMMARIZED_BYTES = 1024;

  /** {@code bytes} holds the invalidation and then the commit record. */
  private record StoredRecord(@Nullable CommitId commitId, byte[] bytes, int invalidationLength) {}

  private record MemoryPart(byte[] bytes) implements SummaryStorage.StoredPart {
    @Override
    public long getFirstOid() {
      return OidSet.getFirstOid(bytes);
    }

    @Override
    public byte[] readBytes() {
      return bytes;
    }
  }

  private record SummaryMap(Map<SummaryRange, List<byte[]>> sets) implements SummaryStorage {
    @Override
    public List<SummaryRange> listRanges() {
      return List.copyOf(sets.keySet());
    }

    @Override
    public void writeParts(SummaryRange range, List<byte[]> parts) {
      sets.put(range, parts);
    }

    @Override
    public @Nullable List<StoredPart> listParts(SummaryRange range) {
      List<byte[]> parts = sets.get(range);
      return parts == null ? null : parts.stream().<StoredPart>map(MemoryPart::new).toList();
    }

    @Override
    public void deleteRange(SummaryRange range) {
      sets.remove(range);
    }
  }

  private final NavigableMap<Long, StoredRecord> recordsByTid = new TreeMap<>();
  private final ChangeRecords records = this::visitRecords;
  private final SummaryMap summaryMap;
  private final ChangeSummaries summaries;
  private long floorTid;
  private long syncedTid;

  /** Creates an empty log that continues after {@code initialTid}. */
  public MemoryChangeLog(long initialTid) {
    this(initialTid, Map.of());
  }

  private MemoryChangeLog(long initialTid, Map<SummaryRange, List<byte[]>> sets) {
    floorTid = initialTid;
    syncedTid = initialTid;
    summaryMap = new SummaryMap(Collections.synchronizedMap(new LinkedHashMap<>(sets)));
    summaries = new ChangeSummaries(this, summaryMap, BUCKET_SHIFT, MINIMUM_SUMMARIZED_BYTES);
  }

  @Override
  public synchronized long getLastTid() {
    return recordsByTid.isEmpty() ? floorTid : recordsByTid.lastKey();
  }

  @Override
  public synchronized long getExactFloorTid() {
    return floorTid;
  }

  @Override
  public synchronized long getSummaryFloorTid() {
    return summaries.getFloorTid();
  }

  @Override
  public synchronized void append(
      long tid, @Nullable CommitId commitId, byte[] invalidation, CommitRecord record) {
    Invariant.check(tid > getLastTid(), "TIDs increase", getLastTid(), tid);
    ByteBuffer bytes = ByteBuffer.allocate(invalidation.length + record.getBytes().length);
    bytes.put(invalidation).put(record.getBytes());
    recordsByTid.put(tid, new StoredRecord(commitId, bytes.array(), invalidation.length));
  }

  @Override
  public synchronized @Nullable Invalidations read(long afterTid, long maxTid, int maxBytes) {
    return records.readBatch(afterTid, maxTid, maxBytes);
  }

  @Override
  public synchronized boolean visitCommits(long afterTid, long maxTid, Predicate<Commit> visitor) {
    return records.visitCommits(afterTid, maxTid, visitor);
  }

  @Override
  public synchronized @Nullable Summary readSummary(long afterTid, long maxTid) {
    return summaries.readSummary(afterTid, maxTid);
  }

  @Override
  public synchronized long findCommit(CommitId commitId) {
    return records.findCommit(commitId);
  }

  @Override
  public synchronized void compact(long exactTid, long summaryTid) {
    long discardedTid = summaries.compact(exactTid, summaryTid);
    NavigableMap<Long, StoredRecord> discarded = recordsByTid.headMap(discardedTid, true);
    if (!discarded.isEmpty()) {
      floorTid = discarded.lastKey();
      syncedTid = Math.max(syncedTid, floorTid);
      discarded.clear();
    }
  }

  @Override
  public synchronized void sync() {
    syncedTid = getLastTid();
  }

  /** Returns the number of records that a crash may drop. */
  public synchronized int getUnsyncedCount() {
    return recordsByTid.tailMap(syncedTid, false).size();
  }

  /** Crashes and reopens. At most the first {@code survivorCount} unsynced records survive. */
  public synchronized void simulateCrash(int survivorCount) {
    for (int count = getUnsyncedCount(); count > survivorCount; count--) {
      recordsByTid.pollLastEntry();
    }
    sync();
    summaries.discardAfter(syncedTid);
  }

  /** Returns an independent, synced log with the same content; it replaces {@link #exportTo}. */
  public synchronized MemoryChangeLog createCopy() {
    MemoryChangeLog copy = new MemoryChangeLog(floorTid, summaryMap.sets());
    copy.recordsByTid.putAll(recordsByTid);
    copy.sync();
    return copy;
  }

  @Override
  public void exportTo(Path directory) {
    throw new UnsupportedOperationException("A memory change log has no files; use createCopy");
  }

  @Override
  public void close() {}

  private boolean visitRecords(long afterTid, long maxBaseTid, ChangeRecords.Visitor visitor) {
    if (afterTid < floorTid) {
      return false;
    }
    for (Map.Entry<Long, StoredRecord> entry : recordsByTid.tailMap(afterTid, false).entrySet()) {
      CommitId commitId = entry.getValue().commitId();
      byte[] bytes = entry.getValue().bytes();
      int length = entry.getValue().invalidationLength();
      if ((commitId == null || commitId.baseTid() <= maxBaseTid)
          && !visitor.visitRecord(
              entry.getKey(), commitId, bytes, 0, length, bytes.length - length)) {
        break;
      }
    }
    return true;
  }
}
