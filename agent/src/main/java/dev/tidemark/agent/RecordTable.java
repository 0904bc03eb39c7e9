package dev.tidemark.agent;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * Current records in a file that workers read without a lock. docs/agent.md has the layout. The
 * caller serializes all methods except those that say otherwise.
 *
 * <p>Entries are immutable, and are appended to a circular log. Everything that changes is one
 * aligned word: a slot of the index has an entry's position, which never repeats, and the header
 * has the lowest valid position. A reader copies an entry and then compares the two, so it detects
 * an overwritten entry without a checksum.
 */
final class RecordTable implements AutoCloseable {
  static final long MIN_SIZE_BYTES = 64 << 10;
  static final long MAX_SIZE_BYTES = 64L << 30;

  private static final long FORMAT = 0x544d_5254_0000_0001L; // "TMRT", version 1
  private static final VarHandle WORD = ValueLayout.JAVA_LONG.arrayElementVarHandle();

  // Indexes of the header's words. The watermark changes most often, and has its own cache line.
  private static final long FORMAT_INDEX = 0;
  private static final long AGENT_ID_INDEX = 1;
  private static final long SLOT_COUNT_INDEX = 2;
  private static final long LOG_BYTES_INDEX = 3;
  private static final long MIN_POSITION_INDEX = 4;
  private static final long LEASE_INDEX = 5;
  private static final long LOCKED_MUTEX_INDEX = 6;
  private static final long WATERMARK_INDEX = 8;
  private static final long GENERATION_INDEX = 9;
  private static final long MUTEX_INDEX = 16;
  private static final long HEADER_WORDS = MUTEX_INDEX + RobustLock.SIZE_BYTES / Long.BYTES;

  private static final int ENTRY_HEADER_BYTES = 5 * Long.BYTES;
  private static final int FILE_BYTES_PER_SLOT = 256;
  private static final int MAX_SLOTS = 1 << 24;
  private static final int PROBE_COUNT = 4;
  private static final int PROBE_STRIDE = 40_507;
  private static final int MAX_CHANGE_BUCKETS = 262_139;

  /** The JDK copies each write through a native buffer of its size, which the thread keeps. */
  private static final int MAX_WRITE_BYTES = 64 << 10;

  /**
   * Entries are evicted by this fraction of the log, and at least that far ahead of their
   * overwriting. Python has no memory fence, so a reader's final check may run slightly early.
   */
  private static final int SEGMENT_COUNT = 32;

  private final SharedFile file;
  private final MemorySegment words;
  private final RobustLock agentLock;
  private final long logOffset;
  private final long logBytes;
  private final long segmentBytes;
  private final long[] slotOids;

  /** By {@code oid % length}, the TID of the last change. */
  private final long[] lastChangeTids;

  /** Position 0 marks an empty slot. */
  private long nextPosition = 1;

  private long generation = -1;

  /** Changes up to this TID may be missing from {@link #lastChangeTids}. */
  private long floorTid;

  RecordTable(Path path, long sizeBytes, long agentId, WorkerAccess access) throws IOException {
    int slotCount = (int) Math.min(sizeBytes / FILE_BYTES_PER_SLOT, MAX_SLOTS) - 1;
    slotOids = new long[slotCount];
    lastChangeTids = new long[Math.min(slotCount, MAX_CHANGE_BUCKETS)];
    logOffset = (HEADER_WORDS + slotCount) * Long.BYTES;
    logBytes = sizeBytes - logOffset;
    segmentBytes = logBytes / SEGMENT_COUNT;
    file = new SharedFile(path, logOffset, sizeBytes, access);
    words = file.getMapping();
    try {
      agentLock = new RobustLock(words.asSlice(MUTEX_INDEX * Long.BYTES, RobustLock.SIZE_BYTES));
    } catch (IOException e) {
      file.close();
      throw e;
    }
    setWord(LOCKED_MUTEX_INDEX, getWord(MUTEX_INDEX));
    setWord(AGENT_ID_INDEX, agentId);
    setWord(SLOT_COUNT_INDEX, slotCount);
    setWord(LOG_BYTES_INDEX, logBytes);
    setWord(MIN_POSITION_INDEX, nextPosition);
    setWord(FORMAT_INDEX, FORMAT);
  }

  /** Evicts every entry. Each change after {@code tid} must then reach {@link #invalidate}. */
  void reset(long cacheGeneration, long tid) {
    generation = cacheGeneration;
    floorTid = tid;
    setWord(MIN_POSITION_INDEX, nextPosition);
  }

  /** Removes the entry of {@code oid}, which the commit {@code tid} changed. Allocates nothing. */
  void invalidate(long oid, long tid) {
    int bucket = Math.floorMod(oid, lastChangeTids.length);
    lastChangeTids[bucket] = Math.max(lastChangeTids[bucket], tid);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int slot = computeSlot(oid, probe);
      if (slotOids[slot] == oid) {
        setWord(HEADER_WORDS + slot, 0);
      }
    }
  }

  /** Adds a record that was read at {@code snapshot}, unless it may have changed since. */
  void addRecord(SnapshotToken snapshot, long oid, long startTid, ZodbRecord record)
      throws IOException {
    int entryBytes = ENTRY_HEADER_BYTES + record.data().remaining();
    if (snapshot.generation() != generation
        || snapshot.tid() < floorTid
        || snapshot.tid() < lastChangeTids[Math.floorMod(oid, lastChangeTids.length)]
        || entryBytes > segmentBytes) {
      return;
    }
    int slot = chooseSlot(oid);
    if (slotOids[slot] == oid && getWord(HEADER_WORDS + slot) >= getWord(MIN_POSITION_INDEX)) {
      return;
    }
    long position = allocateEntry(entryBytes);
    long fileOffset = logOffset + position % logBytes;
    ByteBuffer entry = ByteBuffer.allocate(entryBytes).putLong(oid).putLong(record.serial());
    entry.order(ByteOrder.nativeOrder()).putLong(generation).putLong(startTid);
    entry.putLong(fileOffset + entryBytes).put(record.data());
    for (int offset = 0; offset < entryBytes; offset += MAX_WRITE_BYTES) {
      file.write(
          fileOffset + offset, entry.slice(offset, Math.min(MAX_WRITE_BYTES, entryBytes - offset)));
    }
    nextPosition = position + entryBytes;
    slotOids[slot] = oid;
    setWord(HEADER_WORDS + slot, position);
  }

  /** Returns the slot of {@code oid}, or else the one that is empty or has the oldest entry. */
  private int chooseSlot(long oid) {
    int oldestSlot = computeSlot(oid, 0);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int slot = computeSlot(oid, probe);
      if (slotOids[slot] == oid && getWord(HEADER_WORDS + slot) != 0) {
        return slot;
      }
      if (getValidPosition(slot) < getValidPosition(oldestSlot)) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  private long getValidPosition(int slot) {
    long position = getWord(HEADER_WORDS + slot);
    return position < getWord(MIN_POSITION_INDEX) ? 0 : position;
  }

  private int computeSlot(long oid, int probe) {
    return Math.floorMod(oid + (long) probe * PROBE_STRIDE, slotOids.length);
  }

  /** Returns a position at which the entry does not wrap, and evicts what it will overwrite. */
  private long allocateEntry(int entryBytes) {
    long remainingBytes = logBytes - nextPosition % logBytes;
    long position = entryBytes <= remainingBytes ? nextPosition : nextPosition + remainingBytes;
    long overwrittenEnd = position + entryBytes - logBytes;
    if (overwrittenEnd + segmentBytes > getWord(MIN_POSITION_INDEX)) {
      setWord(MIN_POSITION_INDEX, overwrittenEnd + 2 * segmentBytes);
    }
    return position;
  }

  /** Any thread may call it. */
  boolean hasWatermark(long cacheGeneration, long tid) {
    return getWord(WATERMARK_INDEX) == tid && getWord(GENERATION_INDEX) == cacheGeneration;
  }

  void setWatermark(long cacheGeneration, long tid) {
    setWord(GENERATION_INDEX, cacheGeneration);
    setWord(WATERMARK_INDEX, tid);
  }

  /** Ends every worker's grant. Any thread may call it, after the client has lost its lease. */
  void revokeLease() {
    long word;
    do {
      word = getWord(LEASE_INDEX);
    } while (!WORD.compareAndSet(words, 0L, LEASE_INDEX, word, (word | 1) + 1));
  }

  /**
   * Makes the lease's word odd, which allows new grants, if {@code hasLease}. Any thread may call
   * it: a concurrent revocation changes the word, and so prevails.
   */
  void publishLease(BooleanSupplier hasLease) {
    long word = getWord(LEASE_INDEX);
    if (word % 2 == 0 && hasLease.getAsBoolean()) {
      var _ = (boolean) WORD.compareAndSet(words, 0L, LEASE_INDEX, word, word + 1);
    }
  }

  private long getWord(long index) {
    return (long) WORD.getVolatile(words, 0L, index);
  }

  private void setWord(long index, long value) {
    WORD.setVolatile(words, 0L, index, value);
  }

  /** Makes every read of the table fail, and deletes its file. */
  @Override
  public void close() throws IOException {
    revokeLease();
    reset(-1, 0);
    setWatermark(-1, -1);
    agentLock.close();
    file.close();
  }
}
