package dev.tidemark.tree;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations on distinct keys of one tree, in ascending key order. Immutable. They stay encoded
 * from the client to the leaf, so that applying one copies its bytes.
 *
 * <pre>
 * (kind:1  {@link TreeEntry}) ...
 * </pre>
 *
 * @param offsets where each operation starts in {@code data}, and then where the last ends
 */
public record KeyOperations(byte[] data, int[] offsets) {
  /** Stored by position, so new kinds go last. */
  public enum Kind {
    PUT,
    /** Its entry has only a key. Removing an absent key still counts as a write of it. */
    REMOVE,
    /** Adds 8 bytes modulo 2^64. Only the logs, patches and backups of 0.3 and older have it. */
    WRAPPING_ADD,
    /**
     * Adds its entry's {@link Count} to the stored one. The result may be 8 bytes longer than
     * either.
     */
    ADD;

    public boolean isAddition() {
      return this == ADD || this == WRAPPING_ADD;
    }
  }

  /** One operation, decoded. */
  public record Operation(Kind kind, TreeEntry entry) {
    /** Returns the entry that replaces {@code stored}; null stands for no entry. */
    public @Nullable TreeEntry applyTo(@Nullable TreeEntry stored) {
      return switch (kind) {
        case PUT -> entry;
        case REMOVE -> null;
        case WRAPPING_ADD ->
            TreeEntry.ofCounter(entry.key(), readWrappingCount(stored) + readWrappingCount(entry));
        case ADD -> Count.fromEntry(stored).add(Count.fromEntry(entry)).toEntry(entry.key());
      };
    }

    public static Operation createAddition(byte[] key, long delta) {
      return new Operation(Kind.ADD, Count.fromLong(delta).toEntry(key));
    }

    /** Returns one operation with the effect of this one and then {@code addition}. */
    Operation combineWith(Operation addition) {
      return new Operation(
          kind.isAddition() ? kind : Kind.PUT, Objects.requireNonNull(addition.applyTo(entry)));
    }

    private static long readWrappingCount(@Nullable TreeEntry entry) {
      return entry != null && entry.value().length == Long.BYTES ? TreeEntry.getCount(entry) : 0;
    }
  }

  private static final Kind[] KINDS = Kind.values();

  /** Encodes operations that are in key order and whose entries are within the limits. */
  public static KeyOperations of(Collection<Operation> operations) {
    int sizeBytes = 0;
    for (Operation operation : operations) {
      sizeBytes += 1 + operation.entry().getSizeBytes();
    }
    ByteBuffer output = ByteBuffer.allocate(sizeBytes);
    for (Operation operation : operations) {
      operation.entry().write(output.put(encodeKind(operation.kind())));
    }
    return wrapBytes(output.array());
  }

  /** Joins {@code parts}, whose keys ascend from each to the next. */
  public static KeyOperations concatenate(List<KeyOperations> parts) {
    ByteBuffer output =
        ByteBuffer.allocate(parts.stream().mapToInt(part -> part.data.length).sum());
    parts.forEach(part -> output.put(part.data));
    return wrapBytes(output.array());
  }

  /** Wraps the {@link #data} of operations that were {@linkplain #checkOperations checked}. */
  public static KeyOperations wrapBytes(byte[] data) {
    return new KeyOperations(data, TreeEntry.findOffsets(data, 1));
  }

  /**
   * Returns the steps that have the effect of {@code sequence}, which holds checked operations on
   * any keys in the order of their application. There is one step, unless the sequence has both
   * kinds of addition: whether a sum wrapped depends on the stored one, so they do not combine.
   */
  static List<KeyOperations> combineSequence(byte[] sequence) {
    int[] starts = TreeEntry.findOffsets(sequence, 1);
    List<KeyOperations> steps = new ArrayList<>(1);
    Kind additionKind = null;
    int firstIndex = 0;
    for (int index = 0; index < starts.length - 1; index++) {
      Kind kind = KINDS[sequence[starts[index]]];
      if (kind.isAddition()) {
        if (additionKind != null && kind != additionKind) {
          steps.add(combineStep(sequence, Arrays.copyOfRange(starts, firstIndex, index + 1)));
          firstIndex = index;
        }
        additionKind = kind;
      }
    }
    steps.add(
        combineStep(
            sequence,
            firstIndex == 0 ? starts : Arrays.copyOfRange(starts, firstIndex, starts.length)));
    return steps;
  }

  /** {@code starts} ends with the end of the last operation. */
  private static KeyOperations combineStep(byte[] sequence, int[] starts) {
    int count = starts.length - 1;
    ByteBuffer output = ByteBuffer.allocate(starts[count] - starts[0]);
    IntArrays.mergeSort(
        starts,
        0,
        count,
        (first, second) -> TreeEntry.compareKeys(sequence, first + 1, sequence, second + 1));
    int[] offsets = new int[count + 1];
    int outputCount = 0;
    for (int index = 0; index < count; index++) {
      int start = starts[index];
      boolean sameKey =
          index > 0
              && TreeEntry.compareKeys(sequence, starts[index - 1] + 1, sequence, start + 1) == 0;
      if (sameKey) {
        output.position(offsets[--outputCount]);
      }
      if (sameKey && KINDS[sequence[start]].isAddition()) {
        Operation combined =
            readOperation(output.array(), output.position())
                .combineWith(readOperation(sequence, start));
        combined.entry().write(output.put(encodeKind(combined.kind())));
      } else {
        output.put(sequence, start, TreeEntry.getEndOffset(sequence, start + 1) - start);
      }
      offsets[++outputCount] = output.position();
    }
    return outputCount == count
        ? new KeyOperations(output.array(), offsets)
        : wrapBytes(Arrays.copyOf(output.array(), output.position()));
  }

  public int getCount() {
    return offsets.length - 1;
  }

  public Kind getKind(int index) {
    return KINDS[data[offsets[index]]];
  }

  public byte[] getKey(int index) {
    return TreeEntry.readKey(data, offsets[index] + 1);
  }

  /** Returns where the key starts in {@link #data}. */
  public int getKeyOffset(int index) {
    return offsets[index] + 1 + TreeEntry.HEADER_BYTES;
  }

  public int getKeyLength(int index) {
    return TreeEntry.getKeyLength(data, offsets[index] + 1);
  }

  /** Returns the first eight bytes of the key, or as many as it has. */
  public long getKeyPrefix(int index) {
    int start = getKeyOffset(index);
    long prefix = 0;
    for (int offset = start; offset < start + Math.min(Long.BYTES, getKeyLength(index)); offset++) {
      prefix = prefix << Byte.SIZE | Byte.toUnsignedLong(data[offset]);
    }
    return prefix;
  }

  /** Returns the operations at the ascending {@code indexes}. */
  public KeyOperations selectOperations(IntList indexes) {
    if (indexes.size() == getCount()) {
      return this;
    }
    int[] selectedOffsets = new int[indexes.size() + 1];
    for (int position = 0; position < indexes.size(); position++) {
      int index = indexes.getInt(position);
      selectedOffsets[position + 1] = selectedOffsets[position] + getSizeBytes(index, index + 1);
    }
    ByteBuffer output = ByteBuffer.allocate(selectedOffsets[indexes.size()]);
    indexes.forEach(
        (int index) -> output.put(data, offsets[index], getSizeBytes(index, index + 1)));
    return new KeyOperations(output.array(), selectedOffsets);
  }

  /** Returns the operations in {@code [start, end)}. */
  public KeyOperations sliceOperations(int start, int end) {
    if (end - start == getCount()) {
      return this;
    }
    int[] sliceOffsets = new int[end - start + 1];
    Arrays.setAll(sliceOffsets, index -> getSizeBytes(start, start + index));
    return new KeyOperations(Arrays.copyOfRange(data, offsets[start], offsets[end]), sliceOffsets);
  }

  public TreeEntry getEntry(int index) {
    return TreeEntry.read(data, offsets[index] + 1);
  }

  /** Returns the encoded size of the operations in {@code [start, end)}. */
  public int getSizeBytes(int start, int end) {
    return offsets[end] - offsets[start];
  }

  /** Returns the index of the first operation from {@code start} whose key is not below a bound. */
  public int skipBelow(int start, byte @Nullable [] bound) {
    if (bound == null) {
      return getCount();
    }
    int index = start;
    while (index < getCount()
        && TreeEntry.compareKey(data, offsets[index] + 1, bound, 0, bound.length) < 0) {
      index++;
    }
    return index;
  }

  /** Returns whether one of the operations in {@code [start, end)} is a {@link Kind#REMOVE}. */
  boolean hasRemoval(int start, int end) {
    for (int index = start; index < end; index++) {
      if (getKind(index) == Kind.REMOVE) {
        return true;
      }
    }
    return false;
  }

  public boolean hasKeyIn(KeyInterval interval) {
    int index = countBelow(interval.lowKey());
    return index < getCount() && interval.contains(getKey(index));
  }

  int countBelow(byte[] lowKey) {
    int low = 0;
    int high = getCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (TreeEntry.compareKey(data, offsets[middle] + 1, lowKey, 0, lowKey.length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns a hash of a key and its map, which is above every OID. Locks and the memory of recent
   * writes use it instead of the key, so a collision costs a wait or a retry and nothing else.
   */
  public long computeKeyId(long rootOid, int index) {
    int start = getKeyOffset(index);
    return computeKeyId(rootOid, data, start, start + getKeyLength(index));
  }

  static long computeKeyId(long rootOid, byte[] data, int start, int end) {
    long hash = HashCommon.murmurHash3(rootOid << Short.SIZE | (end - start));
    long word = 0;
    for (int offset = start; offset < end; offset++) {
      word = word << Byte.SIZE | Byte.toUnsignedLong(data[offset]);
      if ((end - offset) % Long.BYTES == 1) {
        hash = HashCommon.murmurHash3(hash ^ word);
        word = 0;
      }
    }
    return hash >>> 2 | 1L << 62;
  }

  /** Returns whether every operation is a removal, or a put of an entry without references. */
  public boolean fitsRunMap() {
    for (int index = 0; index < getCount(); index++) {
      if (getKind(index).isAddition()
          || TreeEntry.getReferencesLength(data, offsets[index] + 1) > 0) {
        return false;
      }
    }
    return true;
  }

  /** Visits the OIDs in all entries, with repetitions. */
  public void visitReferences(LongConsumer visitor) {
    for (int index = 0; index < getCount(); index++) {
      TreeEntry.visitReferences(data, offsets[index] + 1, visitor);
    }
  }

  /** Throws an {@link IllegalArgumentException} unless a tree can apply every operation. */
  public void checkOperations(int maxNodeBytes) {
    for (int index = 0; index < getCount(); index++) {
      int offset = offsets[index] + 1;
      if (Byte.toUnsignedInt(data[offset - 1]) >= KINDS.length
          || getKind(index) == Kind.WRAPPING_ADD) {
        throw new IllegalArgumentException(
            "Operation " + index + " has an unknown or obsolete kind");
      }
      NodeLimits.checkStoredEntry(data, offset, maxNodeBytes);
      if (index > 0 && TreeEntry.compareKeys(data, offsets[index - 1] + 1, data, offset) >= 0) {
        throw new IllegalArgumentException("The keys of the operations must ascend strictly");
      }
      Kind kind = getKind(index);
      int payloadBytes = offsets[index + 1] - getKeyOffset(index) - getKeyLength(index);
      boolean hasValidSize =
          kind == Kind.ADD
              ? payloadBytes == Long.BYTES || payloadBytes == Count.WIDE_BYTES
              : payloadBytes == 0;
      if (kind != Kind.PUT
          && (!hasValidSize || TreeEntry.viewReferences(data, offset).hasRemaining())) {
        throw new IllegalArgumentException("Operation " + index + " is a malformed " + kind);
      }
    }
  }

  void copyEntry(int index, ByteBuffer output) {
    output.put(data, offsets[index] + 1, getSizeBytes(index, index + 1) - 1);
  }

  Operation getOperation(int index) {
    return readOperation(data, offsets[index]);
  }

  private static Operation readOperation(byte[] data, int offset) {
    return new Operation(KINDS[data[offset]], TreeEntry.read(data, offset + 1));
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the format.
  static byte encodeKind(Kind kind) {
    return (byte) kind.ordinal();
  }
}
