package dev.tidemark.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of OIDs in the portable 64-bit Roaring format of change summaries. Not thread-safe. It
 * works on the 32-bit bitmaps, because the 64-bit classes have no bulk insertion, union or split.
 */
public final class OidSet {
  static final int MAX_PART_BYTES = 256 << 10;

  /** An upper bound of the key, cardinality, offset and run flag of one container. */
  private static final int CONTAINER_OVERHEAD_BYTES = 12;

  private static final int PART_OVERHEAD_BYTES = 32;

  private final Map<Integer, List<RoaringBitmap>> bitmapsByHighBits = new TreeMap<>();
  private final Map<Integer, IntArrayList> unsortedByHighBits = new HashMap<>();
  private int currentHighBits = -1;
  private IntArrayList currentLowBits = new IntArrayList();

  public void addOid(long oid) {
    int highBits = (int) (oid >>> Integer.SIZE);
    if (highBits != currentHighBits) {
      currentHighBits = highBits;
      currentLowBits = unsortedByHighBits.computeIfAbsent(highBits, _ -> new IntArrayList());
    }
    currentLowBits.add((int) oid);
  }

  /**
   * Adds one element of {@link #serializeParts}.
   *
   * @throws IllegalArgumentException if {@code part} is malformed
   */
  public void addPart(byte[] part) {
    ByteBuffer buffer = ByteBuffer.wrap(part).order(ByteOrder.LITTLE_ENDIAN);
    try {
      for (long count = buffer.getLong(); count > 0; count--) {
        int highBits = buffer.getInt();
        RoaringBitmap bitmap = new RoaringBitmap();
        bitmap.deserialize(buffer);
        buffer.position(buffer.position() + bitmap.serializedSizeInBytes());
        addBitmap(highBits, bitmap);
      }
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException(part.length + " bytes are not a set of OIDs: " + e, e);
    }
  }

  public long getCount() {
    mergeBitmaps();
    return bitmapsByHighBits.values().stream()
        .mapToLong(bitmaps -> bitmaps.getFirst().getLongCardinality())
        .sum();
  }

  /** Removes the OIDs that {@code other} lacks. */
  public void retainOids(OidSet other) {
    mergeBitmaps();
    other.mergeBitmaps();
    bitmapsByHighBits.forEach(
        (highBits, bitmaps) ->
            bitmaps
                .getFirst()
                .and(
                    other
                        .bitmapsByHighBits
                        .getOrDefault(highBits, List.of(new RoaringBitmap()))
                        .getFirst()));
  }

  public void forEachOid(LongConsumer action) {
    mergeBitmaps();
    bitmapsByHighBits.forEach(
        (highBits, bitmaps) -> {
          long firstOid = (long) highBits << Integer.SIZE;
          bitmaps
              .getFirst()
              .forEach((int lowBits) -> action.accept(firstOid | Integer.toUnsignedLong(lowBits)));
        });
  }

  /** Returns disjoint parts of at most {@link #MAX_PART_BYTES}, in ascending OID order. */
  public List<byte[]> serializeParts() {
    mergeBitmaps();
    List<byte[]> parts = new ArrayList<>();
    bitmapsByHighBits.forEach(
        (highBits, bitmaps) -> splitBitmap(highBits, bitmaps.getFirst(), parts));
    return List.copyOf(parts);
  }

  /** Leaves no unsorted OID, and one bitmap for each value of the high bits. */
  private void mergeBitmaps() {
    unsortedByHighBits.forEach(
        (highBits, lowBits) ->
            addBitmap(highBits, RoaringBitmap.bitmapOfUnordered(lowBits.toIntArray())));
    unsortedByHighBits.clear();
    currentHighBits = -1;
    currentLowBits = new IntArrayList();
    for (List<RoaringBitmap> bitmaps : bitmapsByHighBits.values()) {
      if (bitmaps.size() > 1) {
        RoaringBitmap union = FastAggregation.or(bitmaps.iterator());
        bitmaps.clear();
        bitmaps.add(union);
      }
    }
  }

  private void addBitmap(int highBits, RoaringBitmap bitmap) {
    bitmapsByHighBits.computeIfAbsent(highBits, _ -> new ArrayList<>()).add(bitmap);
  }

  private static void splitBitmap(int highBits, RoaringBitmap bitmap, List<byte[]> parts) {
    bitmap.runOptimize();
    ContainerPointer pointer = bitmap.getContainerPointer();
    while (pointer.getContainer() != null) {
      RoaringBitmap part = new RoaringBitmap();
      int partBytes = PART_OVERHEAD_BYTES;
      for (; pointer.getContainer() != null; pointer.advance()) {
        partBytes += CONTAINER_OVERHEAD_BYTES + pointer.getContainer().getArraySizeInBytes();
        if (partBytes > MAX_PART_BYTES) {
          break;
        }
        part.append(pointer.key(), pointer.getContainer());
      }
      ByteBuffer buffer =
          ByteBuffer.allocate(Long.BYTES + Integer.BYTES + part.serializedSizeInBytes());
      part.serialize(buffer.order(ByteOrder.LITTLE_ENDIAN).putLong(1).putInt(highBits));
      parts.add(buffer.array());
    }
  }
}
