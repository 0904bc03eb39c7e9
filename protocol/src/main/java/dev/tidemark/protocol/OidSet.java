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
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * A set of OIDs in the portable 64-bit Roaring format of change summaries. Not thread-safe. It
 * works on the 32-bit bitmaps, because the 64-bit classes have no bulk insertion, union or split.
 */
public final class OidSet {
  public static final int MAX_PART_BYTES = 256 << 10;

  /** An upper bound of the key, cardinality, offset and run flag of one container. */
  private static final int CONTAINER_OVERHEAD_BYTES = 12;

  private static final int PART_OVERHEAD_BYTES = 32;
  private static final long OIDS_PER_BITMAP = 1L << Integer.SIZE;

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
    addPart(part, 0, Long.MAX_VALUE);
  }

  /** Adds those OIDs of {@code part} that are in {@code [firstOid, endOid)}. */
  public void addPart(byte[] part, long firstOid, long endOid) {
    ByteBuffer buffer = ByteBuffer.wrap(part).order(ByteOrder.LITTLE_ENDIAN);
    try {
      for (long count = buffer.getLong(); count > 0; count--) {
        int highBits = buffer.getInt();
        RoaringBitmap bitmap = new RoaringBitmap();
        bitmap.deserialize(buffer);
        buffer.position(buffer.position() + bitmap.serializedSizeInBytes());
        long baseOid = (long) highBits << Integer.SIZE;
        bitmap.remove(0L, Math.clamp(firstOid - baseOid, 0, OIDS_PER_BITMAP));
        if (endOid < baseOid + OIDS_PER_BITMAP) {
          bitmap.remove(Math.max(endOid - baseOid, 0), OIDS_PER_BITMAP);
        }
        addBitmap(highBits, bitmap);
      }
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException(part.length + " bytes are not a set of OIDs: " + e, e);
    }
  }

  /** Returns a part without OIDs. */
  public static byte[] createEmptyPart() {
    return new byte[Long.BYTES];
  }

  /** Returns the lowest OID of an element of {@link #serializeParts}. */
  public static long getFirstOid(byte[] part) {
    ByteBuffer buffer = ByteBuffer.wrap(part).order(ByteOrder.LITTLE_ENDIAN).position(Long.BYTES);
    long baseOid = (long) buffer.getInt() << Integer.SIZE;
    return baseOid | Integer.toUnsignedLong(new ImmutableRoaringBitmap(buffer).first());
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
    return serializeParts(MAX_PART_BYTES);
  }

  /** Like {@link #serializeParts()}. {@code maxPartBytes} must be at least 16 KiB. */
  public List<byte[]> serializeParts(int maxPartBytes) {
    mergeBitmaps();
    List<byte[]> parts = new ArrayList<>();
    bitmapsByHighBits.forEach(
        (highBits, bitmaps) -> splitBitmap(highBits, bitmaps.getFirst(), maxPartBytes, parts));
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
        // FastAggregation.or expands every container to 8 KiB until its end.
        RoaringBitmap union = FastAggregation.horizontal_or(bitmaps);
        bitmaps.clear();
        bitmaps.add(union);
      }
    }
  }

  private void addBitmap(int highBits, RoaringBitmap bitmap) {
    bitmapsByHighBits.computeIfAbsent(highBits, _ -> new ArrayList<>()).add(bitmap);
  }

  private static void splitBitmap(
      int highBits, RoaringBitmap bitmap, int maxPartBytes, List<byte[]> parts) {
    bitmap.runOptimize();
    ContainerPointer pointer = bitmap.getContainerPointer();
    while (pointer.getContainer() != null) {
      RoaringBitmap part = new RoaringBitmap();
      int partBytes = PART_OVERHEAD_BYTES;
      for (; pointer.getContainer() != null; pointer.advance()) {
        partBytes += CONTAINER_OVERHEAD_BYTES + pointer.getContainer().getArraySizeInBytes();
        if (partBytes > maxPartBytes) {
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
