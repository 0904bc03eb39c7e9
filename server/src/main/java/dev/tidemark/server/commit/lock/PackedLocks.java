package dev.tidemark.server.commit.lock;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A {@link LockSet} as sorted arrays in one buffer, which may be a file of the spool. It locks
 * exactly the same. The {@link LockTable} compares it with other requests instead of inserting it,
 * which costs a search for each lock of the smaller one. Immutable.
 *
 * <pre>
 * exclusiveCount:4  sharedCount:4  mapCount:4  id:8 ...  map ...  (keyOffset:4 ... endOffset:4  keys) ...
 * map:  rootOid:8  flags:4  writtenKeyCount:4  boundCount:4  offsetsStart:4
 * </pre>
 *
 * <p>A map's keys are those that it writes, and then the low and high bounds of its checked ranges,
 * all ascending. An odd {@code boundCount} leaves the last range without an upper bound.
 */
public final class PackedLocks implements Locks {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int MAP_BYTES = Long.BYTES + 4 * Integer.BYTES;
  private static final int WRITES_EVERY_KEY = 1;

  /** Ascending IDs, each at the start of an element of {@code strideBytes}. */
  private record IdArray(ByteBuffer buffer, int startOffset, int count, int strideBytes) {
    long getId(int index) {
      return buffer.getLong(getOffset(index));
    }

    int getOffset(int index) {
      return startOffset + index * strideBytes;
    }

    /**
     * Returns the first index from {@code startIndex} whose ID is at least {@code id}. It searches
     * exponentially, because two arrays of similar lengths advance by only one or two IDs.
     */
    int findIndex(long id, int startIndex) {
      int low = startIndex;
      int high = startIndex;
      while (high < count && getId(high) < id) {
        low = high + 1;
        high = Math.min(count, low + (high - startIndex));
      }
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (getId(middle) < id) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    boolean hasMatch(IdArray other, IndexPairPredicate predicate) {
      int index = 0;
      int otherIndex = 0;
      while (index < count && otherIndex < other.count) {
        long id = getId(index);
        long otherId = other.getId(otherIndex);
        if (id < otherId) {
          index = findIndex(otherId, index + 1);
        } else if (otherId < id) {
          otherIndex = other.findIndex(id, otherIndex + 1);
        } else if (predicate.test(index++, otherIndex++)) {
          return true;
        }
      }
      return false;
    }

    boolean intersects(IdArray other) {
      return hasMatch(other, (_, _) -> true);
    }

    LongStream streamIds() {
      return IntStream.range(0, count).mapToLong(this::getId);
    }
  }

  private interface IndexPairPredicate {
    boolean test(int index, int otherIndex);
  }

  private record MapLocks(
      ByteBuffer buffer, int flags, int writtenKeyCount, int boundCount, int offsetsStart) {
    boolean writesEveryKey() {
      return (flags & WRITES_EVERY_KEY) != 0;
    }

    /** The same relation as {@link MapFootprint#dependsOn}. */
    boolean dependsOn(MapLocks writer) {
      if (writesEveryKey() || writer.writesEveryKey()) {
        return writer.writesEveryKey() || writer.writtenKeyCount > 0;
      }
      int keyIndex = 0;
      int endIndex = writtenKeyCount + boundCount;
      for (int boundIndex = writtenKeyCount; boundIndex < endIndex; ) {
        // Skips the keys below this range, and then the bounds up to the next key.
        keyIndex = writer.findKeyIndex(getKey(boundIndex), keyIndex, writer.writtenKeyCount, 0);
        if (keyIndex == writer.writtenKeyCount) {
          return false;
        }
        boundIndex = findKeyIndex(writer.getKey(keyIndex), boundIndex, endIndex, 1);
        if ((boundIndex - writtenKeyCount) % 2 == 1) {
          return true;
        }
      }
      return false;
    }

    /** Returns the first index whose key compares with {@code key} as {@code minOrder} or above. */
    private int findKeyIndex(byte[] key, int startIndex, int endIndex, int minOrder) {
      int low = startIndex;
      int high = endIndex;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (Arrays.compareUnsigned(getKey(middle), key) < minOrder) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    private byte[] getKey(int index) {
      int startOffset = buffer.getInt(offsetsStart + index * Integer.BYTES);
      byte[] key =
          new byte[buffer.getInt(offsetsStart + (index + 1) * Integer.BYTES) - startOffset];
      buffer.get(startOffset, key);
      return key;
    }
  }

  private final ByteBuffer buffer;
  private final IdArray exclusiveIds;
  private final IdArray sharedIds;
  private final IdArray maps;

  /** Wraps the result of {@link #encodeLocks}. */
  public PackedLocks(ByteBuffer buffer) {
    this.buffer = buffer;
    exclusiveIds = new IdArray(buffer, HEADER_BYTES, buffer.getInt(0), Long.BYTES);
    sharedIds =
        new IdArray(
            buffer,
            exclusiveIds.getOffset(exclusiveIds.count()),
            buffer.getInt(Integer.BYTES),
            Long.BYTES);
    maps =
        new IdArray(
            buffer,
            sharedIds.getOffset(sharedIds.count()),
            buffer.getInt(2 * Integer.BYTES),
            MAP_BYTES);
  }

  public static byte[] encodeLocks(LockSet locks) {
    List<MapFootprint> sortedMaps =
        locks.maps().stream().sorted(Comparator.comparingLong(MapFootprint::rootOid)).toList();
    int keysStart =
        HEADER_BYTES
            + Long.BYTES * (locks.exclusiveIds().length + locks.sharedIds().length)
            + MAP_BYTES * sortedMaps.size();
    int sizeBytes = keysStart + sortedMaps.stream().mapToInt(PackedLocks::countKeyBytes).sum();
    ByteBuffer output = ByteBuffer.allocate(sizeBytes);
    output.putInt(locks.exclusiveIds().length).putInt(locks.sharedIds().length);
    output.putInt(sortedMaps.size());
    for (long[] ids : List.of(locks.exclusiveIds(), locks.sharedIds())) {
      long[] sortedIds = ids.clone();
      Arrays.sort(sortedIds);
      for (long id : sortedIds) {
        output.putLong(id);
      }
    }
    ByteBuffer keys = output.duplicate().position(keysStart);
    sortedMaps.forEach(map -> putMap(map, output, keys));
    return output.array();
  }

  @Override
  public PackedLocks toPackedLocks() {
    return this;
  }

  @Override
  public long countLocks() {
    return (long) exclusiveIds.count() + sharedIds.count();
  }

  @Override
  public LongStream streamIds() {
    return LongStream.concat(exclusiveIds.streamIds(), sharedIds.streamIds());
  }

  public boolean sharesExclusiveLock(PackedLocks other) {
    return exclusiveIds.intersects(other.exclusiveIds);
  }

  /** Returns whether {@code writer} writes what this has a shared lock or a range lock on. */
  boolean dependsOn(PackedLocks writer) {
    return sharedIds.intersects(writer.exclusiveIds)
        || maps.hasMatch(
            writer.maps,
            (index, writerIndex) -> getMap(index).dependsOn(writer.getMap(writerIndex)));
  }

  private MapLocks getMap(int index) {
    ByteBuffer fields = buffer.duplicate().position(maps.getOffset(index) + Long.BYTES);
    return new MapLocks(buffer, fields.getInt(), fields.getInt(), fields.getInt(), fields.getInt());
  }

  private static void putMap(MapFootprint map, ByteBuffer output, ByteBuffer keys) {
    KeyOperations operations = map.write().operations();
    int writtenKeyCount = countWrittenKeys(map);
    List<byte[]> bounds = listBounds(map);
    output.putLong(map.rootOid()).putInt(map.writesEveryKey() ? WRITES_EVERY_KEY : 0);
    output.putInt(writtenKeyCount).putInt(bounds.size()).putInt(keys.position());
    ByteBuffer offsets = keys.duplicate();
    keys.position(keys.position() + Integer.BYTES * (writtenKeyCount + bounds.size() + 1));
    for (int index = 0; index < writtenKeyCount; index++) {
      offsets.putInt(keys.position());
      keys.put(operations.data(), operations.getKeyOffset(index), operations.getKeyLength(index));
    }
    for (byte[] bound : bounds) {
      offsets.putInt(keys.position());
      keys.put(bound);
    }
    offsets.putInt(keys.position());
  }

  private static int countWrittenKeys(MapFootprint map) {
    return map.writesEveryKey() ? 0 : map.write().operations().getCount();
  }

  private static int countKeyBytes(MapFootprint map) {
    int sizeBytes = Integer.BYTES;
    for (int index = 0; index < countWrittenKeys(map); index++) {
      sizeBytes += Integer.BYTES + map.write().operations().getKeyLength(index);
    }
    for (byte[] bound : listBounds(map)) {
      sizeBytes += Integer.BYTES + bound.length;
    }
    return sizeBytes;
  }

  private static List<byte[]> listBounds(MapFootprint map) {
    List<byte[]> bounds = new ArrayList<>(2 * map.write().checks().size());
    for (KeyInterval check : map.write().checks()) {
      bounds.add(check.lowKey());
      if (check.highKey() != null) {
        bounds.add(check.highKey());
      }
    }
    return bounds;
  }
}
