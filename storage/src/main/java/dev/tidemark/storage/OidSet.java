package dev.tidemark.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/**
 * Accumulates a union of OIDs and serializes it in the portable 64-bit Roaring format. It works on
 * the 32-bit bitmaps, because the 64-bit classes have no bulk insertion, union or split.
 */
final class OidSet {
  static final int MAX_PART_BYTES = 256 << 10;

  /** An upper bound of the key, cardinality, offset and run flag of one container. */
  private static final int CONTAINER_OVERHEAD_BYTES = 12;

  private static final int PART_OVERHEAD_BYTES = 32;

  private final Map<Integer, List<RoaringBitmap>> bitmapsByHighBits = new TreeMap<>();
  private final Map<Integer, IntArrayList> unsortedByHighBits = new HashMap<>();
  private int currentHighBits = -1;
  private IntArrayList currentLowBits = new IntArrayList();

  void addOid(long oid) {
    int highBits = (int) (oid >>> Integer.SIZE);
    if (highBits != currentHighBits) {
      currentHighBits = highBits;
      currentLowBits = unsortedByHighBits.computeIfAbsent(highBits, _ -> new IntArrayList());
    }
    currentLowBits.add((int) oid);
  }

  /** Adds the result of {@link #serializeParts}. */
  void addParts(List<byte[]> parts) {
    for (byte[] part : parts) {
      ByteBuffer buffer = ByteBuffer.wrap(part).order(ByteOrder.LITTLE_ENDIAN);
      int highBits = buffer.position(Long.BYTES).getInt();
      RoaringBitmap bitmap = new RoaringBitmap();
      try {
        bitmap.deserialize(buffer);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      addBitmap(highBits, bitmap);
    }
  }

  /** Returns disjoint parts of at most {@link #MAX_PART_BYTES}, in ascending OID order. */
  List<byte[]> serializeParts() {
    unsortedByHighBits.forEach(
        (highBits, lowBits) ->
            addBitmap(highBits, RoaringBitmap.bitmapOfUnordered(lowBits.toIntArray())));
    List<byte[]> parts = new ArrayList<>();
    bitmapsByHighBits.forEach(
        (highBits, bitmaps) ->
            splitBitmap(highBits, FastAggregation.or(bitmaps.iterator()), parts));
    return List.copyOf(parts);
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
