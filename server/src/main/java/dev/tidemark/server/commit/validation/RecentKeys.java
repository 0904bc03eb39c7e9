package dev.tidemark.server.commit.validation;

import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.tree.KeyOperations;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys that the commits above a floor wrote (M2). The commit scheduler owns it.
 *
 * <p>It keeps many small generations, and drops the oldest whole. A vote searches only those that
 * end after its snapshot. That is nearly always just the newest, which stays in the CPU's cache
 * however far back the memory reaches. A vote that has queued for seconds searches them all, so
 * each has a Bloom filter that spares most of those cache misses (journal/key-validation.md).
 *
 * <p>A {@link Pin} keeps the floor down for a long transaction or a waiting vote, up to a larger
 * bound. Generations then grow with the memory, so that their number stays small.
 */
public final class RecentKeys {
  private static final int GENERATION_COUNT = 32;

  /** Searching all generations for this many keys takes about a millisecond. */
  private static final int MAX_INLINE_KEY_COUNT = 2048;

  /** A key's ID and TID in a hash table that is half full. */
  private static final int KEY_BYTES = 32;

  private static final int WRITE_BYTES = 128;

  /** A generation's filter takes a 32nd to a 16th of its bytes, or about 16 bits for each key. */
  private static final int BYTES_PER_FILTER_WORD = 16 * Long.BYTES;

  /** Keeps the writes after {@code tid}. Equal only to itself. */
  public static final class Pin {
    private final long tid;
    private final long sequence;

    private Pin(long tid, long sequence) {
      this.tid = tid;
      this.sequence = sequence;
    }
  }

  private record RecordedWrite(long tid, KeyOperations operations) {}

  /** One generation's writes of one map. */
  private static final class MapHistory {
    final List<RecordedWrite> writes = new ArrayList<>(1);
    long lastTid;
    long lastAdditionTid;
    long everyKeyTid;
  }

  private static final class Generation {
    /** The last write of each key ID, and under the ID's complement the last addition. */
    final Long2LongOpenHashMap keyTids;

    final Long2ObjectOpenHashMap<MapHistory> maps = new Long2ObjectOpenHashMap<>();

    /** Has one bit set for each key ID, which is a hash already. Its length is a power of two. */
    private final long[] filter;

    long lastTid;
    long sizeBytes;

    Generation(int expectedKeyCount, long expectedBytes) {
      keyTids = new Long2LongOpenHashMap(expectedKeyCount);
      filter =
          new long
              [Integer.highestOneBit(
                  Math.clamp(expectedBytes / BYTES_PER_FILTER_WORD, 1, Integer.MAX_VALUE))];
      sizeBytes = (long) Long.BYTES * filter.length;
    }

    void addToFilter(long keyId) {
      filter[getFilterIndex(keyId)] |= 1L << keyId;
    }

    boolean mayContainKey(long keyId) {
      return (filter[getFilterIndex(keyId)] & (1L << keyId)) != 0;
    }

    private int getFilterIndex(long keyId) {
      return (int) (keyId >>> 6) & (filter.length - 1);
    }
  }

  /** The writes of consecutive generations. Only the newest generation still changes. */
  static final class Writes {
    private final Iterable<Generation> generations;

    private Writes(Iterable<Generation> generations) {
      this.generations = generations;
    }

    /**
     * Returns the TID of a recorded write after the snapshot that {@code map} conflicts with, or 0.
     */
    long findConflictTid(MapFootprint map, long snapshotTid) {
      for (Generation generation : generations) {
        if (generation.lastTid <= snapshotTid) {
          break;
        }
        MapHistory history = generation.maps.get(map.rootOid());
        if (history == null || history.lastTid <= snapshotTid) {
          continue;
        }
        if (map.writesEveryKey() || history.everyKeyTid > snapshotTid) {
          return history.lastTid;
        }
        long tid =
            Math.max(
                findKeyConflict(generation, history, map, snapshotTid),
                findRangeConflict(history, map, snapshotTid));
        if (tid > snapshotTid) {
          return tid;
        }
      }
      return 0;
    }

    /**
     * Returns a key on which {@code map} conflicts with the write at {@code conflictTid}, a result
     * of {@link #findConflictTid}. Returns null if either of them wrote the whole map.
     */
    byte @Nullable [] findConflictKey(MapFootprint map, long snapshotTid, long conflictTid) {
      for (Generation generation : generations) {
        if (generation.lastTid < conflictTid) {
          break;
        }
        MapHistory history = generation.maps.get(map.rootOid());
        if (history == null) {
          continue;
        }
        for (int index = 0; index < map.keyIds().length; index++) {
          if (findKeyTid(generation, history, map, index, snapshotTid) == conflictTid) {
            return map.write().operations().getKey(index);
          }
        }
        for (RecordedWrite write : history.writes.reversed()) {
          if (write.tid() == conflictTid) {
            return map.write().findCheckedKey(write.operations());
          }
        }
      }
      return null;
    }
  }

  private final long capacityBytes;
  private final long pinnedCapacityBytes;

  private final SequencedSet<Pin> pins =
      new TreeSet<>(
          Comparator.<Pin>comparingLong(pin -> pin.tid).thenComparingLong(pin -> pin.sequence));

  private final Deque<Generation> generations = new ArrayDeque<>();
  private final Writes allWrites = new Writes(generations);
  private long sizeBytes;
  private long floorTid;
  private long pinCount;

  RecentKeys(long capacityBytes, long pinnedCapacityBytes) {
    this.capacityBytes = capacityBytes;
    this.pinnedCapacityBytes = pinnedCapacityBytes;
    addGeneration(new Generation(0, capacityBytes / GENERATION_COUNT));
  }

  /** Keeps the writes after {@code tid}, unless some of them are dropped already. */
  public Pin pinAfter(long tid) {
    Pin pin = new Pin(tid, pinCount++);
    if (tid >= floorTid) {
      pins.add(pin);
    }
    return pin;
  }

  public void unpin(@Nullable Pin pin) {
    if (pin != null) {
      pins.remove(pin);
    }
  }

  /** Returns the TID above which every write is recorded. */
  long getFloorTid() {
    return floorTid;
  }

  void raiseFloor(long tid) {
    floorTid = Math.max(floorTid, tid);
  }

  /** Records an applied write. TIDs ascend from call to call. */
  void recordWrite(long tid, MapFootprint map) {
    if (map.writesEveryKey()) {
      recordEveryKey(tid, map.rootOid());
      return;
    }
    if (map.write().isReadOnly()) {
      return;
    }
    KeyOperations operations = map.write().operations();
    long writeBytes =
        WRITE_BYTES
            + operations.data().length
            + (long) Integer.BYTES * operations.getCount()
            + (long) KEY_BYTES * map.keyIds().length;
    if (writeBytes > getCapacityFor(tid)) {
      raiseFloor(tid);
      return;
    }
    MapHistory history = prepareHistory(tid, map.rootOid(), writeBytes);
    history.writes.add(new RecordedWrite(tid, operations));
    Generation newest = generations.getFirst();
    Long2LongOpenHashMap keyTids = newest.keyTids;
    for (int index = 0; index < map.keyIds().length; index++) {
      newest.addToFilter(map.keyIds()[index]);
      if (map.isAddition(index)) {
        keyTids.put(~map.keyIds()[index], tid);
        history.lastAdditionTid = tid;
      } else {
        keyTids.put(map.keyIds()[index], tid);
      }
    }
  }

  /**
   * Records that any key of a map may have been written at {@code tid}, which may be an old TID.
   */
  void recordEveryKey(long tid, long rootOid) {
    MapHistory history = prepareHistory(tid, rootOid, WRITE_BYTES);
    history.everyKeyTid = Math.max(history.everyKeyTid, tid);
  }

  /** Returns all recorded writes, for the commit scheduler. */
  Writes viewAllWrites() {
    return allWrites;
  }

  /** Returns the writes with which the commit scheduler itself compares {@code map}. */
  Writes viewInlineWrites(MapFootprint map) {
    return isLarge(map) ? new Writes(List.of(generations.getFirst())) : allWrites;
  }

  /** Returns the writes that {@link #viewInlineWrites} omits. Any thread may search them. */
  Writes copyDeferredWrites() {
    return new Writes(generations.stream().skip(1).toList());
  }

  /** Returns whether {@code map} must be compared with {@link #copyDeferredWrites} too. */
  static boolean isLarge(MapFootprint map) {
    return map.keyIds().length > MAX_INLINE_KEY_COUNT;
  }

  private static long findKeyConflict(
      Generation generation, MapHistory history, MapFootprint map, long snapshotTid) {
    long tid = 0;
    for (int index = 0; index < map.keyIds().length; index++) {
      tid = Math.max(tid, findKeyTid(generation, history, map, index, snapshotTid));
    }
    return tid;
  }

  /** Returns the last TID at which a write conflicts with the operation {@code index}, or 0. */
  private static long findKeyTid(
      Generation generation, MapHistory history, MapFootprint map, int index, long snapshotTid) {
    long keyId = map.keyIds()[index];
    if (!generation.mayContainKey(keyId)) {
      return 0;
    }
    long tid = generation.keyTids.get(keyId);
    return history.lastAdditionTid > snapshotTid && !map.isAddition(index)
        ? Math.max(tid, generation.keyTids.get(~keyId))
        : tid;
  }

  private static long findRangeConflict(MapHistory history, MapFootprint map, long snapshotTid) {
    if (!map.hasRanges()) {
      return 0;
    }
    for (RecordedWrite write : history.writes.reversed()) {
      if (write.tid() <= snapshotTid) {
        break;
      }
      if (map.write().checksKeyOf(write.operations())) {
        return write.tid();
      }
    }
    return 0;
  }

  /** Returns the size up to which the memory keeps a write at {@code tid}. */
  private long getCapacityFor(long tid) {
    return !pins.isEmpty() && tid > pins.getFirst().tid ? pinnedCapacityBytes : capacityBytes;
  }

  private void addGeneration(Generation generation) {
    generations.addFirst(generation);
    sizeBytes += generation.sizeBytes;
  }

  /** Makes room, and returns the map's history in the newest generation. */
  private MapHistory prepareHistory(long tid, long rootOid, long addedBytes) {
    Generation newest = generations.getFirst();
    long generationBytes = Math.max(capacityBytes, sizeBytes) / GENERATION_COUNT;
    if (newest.sizeBytes + addedBytes > generationBytes) {
      long lastTid = newest.lastTid;
      long maxKeyCount = capacityBytes / GENERATION_COUNT / KEY_BYTES;
      newest =
          new Generation(
              (int) Math.min(newest.keyTids.size(), maxKeyCount),
              Math.max(generationBytes, addedBytes));
      newest.lastTid = lastTid;
      addGeneration(newest);
    }
    newest.lastTid = Math.max(newest.lastTid, tid);
    newest.sizeBytes += addedBytes;
    sizeBytes += addedBytes;
    while (generations.size() > 1 && sizeBytes > getCapacityFor(generations.getLast().lastTid)) {
      Generation dropped = generations.removeLast();
      sizeBytes -= dropped.sizeBytes;
      raiseFloor(dropped.lastTid);
    }
    MapHistory history = newest.maps.computeIfAbsent(rootOid, _ -> new MapHistory());
    history.lastTid = Math.max(history.lastTid, tid);
    return history;
  }
}
