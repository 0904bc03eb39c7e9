package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one commit does to one map, and what it read there. It travels in the vote and the log as
 * the bytes of a write of the map's root.
 *
 * <pre>
 * action:1  maxNodeBytes:varint  operations:bytes
 * checkCount:varint  (lowKey:bytes  highKey:bytes) ...  readCount:varint  (key:bytes  checksum:4) ...
 * bytes: (length + 1):varint  content, or 0 for no upper bound
 * </pre>
 *
 * @param operations applied after {@code action}
 * @param checks ascending and disjoint. The commit conflicts if one of these keys was written after
 *     its snapshot
 * @param reads the stored entries on which the operations are based
 */
public record MapWrite(
    Action action,
    int maxNodeBytes,
    KeyOperations operations,
    List<KeyInterval> checks,
    List<KeyRead> reads) {
  /** Stored by position, so new actions go last. All but {@link #UPDATE} write every key. */
  public enum Action {
    UPDATE,
    /** Like {@link #CREATE}, for a root that states no limit. The logs of 0.3 and older have it. */
    CREATE_WITHOUT_LIMIT,
    CLEAR,
    /** Deletes every node, the root included. */
    DELETE,
    /** Makes the object the root of an empty map, which stores {@code maxNodeBytes}. */
    CREATE,
    /** Like {@link #CREATE}, for an uncached map that is stored as sorted runs (M9). */
    CREATE_RUN_MAP,
    /** Clears a small map. Of a large one it removes only a bounded part. It has no operations. */
    DISCARD;

    public boolean isCreate() {
      return this == CREATE || this == CREATE_WITHOUT_LIMIT || this == CREATE_RUN_MAP;
    }
  }

  /** A key, and the {@linkplain TreeEntry#computeChecksum checksum} of the entry read there. */
  public record KeyRead(byte[] key, int checksum) {}

  private static final Action[] ACTIONS = Action.values();
  private static final Comparator<KeyInterval> BY_LOW_KEY =
      Comparator.comparing(KeyInterval::lowKey, Arrays::compareUnsigned);

  /** Returns whether it only checks keys. */
  public boolean isReadOnly() {
    return action == Action.UPDATE && operations.getCount() == 0;
  }

  /** Returns whether it has operations that follow those which the map already has. */
  public boolean appendsOperations() {
    return operations.getCount() > 0 && (action == Action.UPDATE || action == Action.DISCARD);
  }

  /** Returns whether a checked range holds a key of {@code written}. It walks the shorter list. */
  public boolean checksKeyOf(KeyOperations written) {
    return checks.size() <= written.getCount()
        ? checks.stream().anyMatch(written::hasKeyIn)
        : findCheckedKey(written) != null;
  }

  /** Returns the first key of {@code written} that is in a checked range, or null. */
  public byte @Nullable [] findCheckedKey(KeyOperations written) {
    for (int index = 0; !checks.isEmpty() && index < written.getCount(); index++) {
      byte[] key = written.getKey(index);
      int found = Collections.binarySearch(checks, new KeyInterval(key, null), BY_LOW_KEY);
      if (found >= 0 || (found < -1 && checks.get(-found - 2).contains(key))) {
        return key;
      }
    }
    return null;
  }

  /** Returns a write without values that locks the same keys and ranges. */
  public MapWrite toKeyLocks() {
    List<KeyOperations.Operation> locks = new ArrayList<>(operations.getCount());
    for (int index = 0; index < operations.getCount(); index++) {
      locks.add(
          operations.getKind(index) == KeyOperations.Kind.ADD
              ? new KeyOperations.Operation(KeyOperations.Kind.ADD, operations.getEntry(index))
              : new KeyOperations.Operation(
                  KeyOperations.Kind.REMOVE, TreeEntry.ofKey(operations.getKey(index))));
    }
    return new MapWrite(Action.UPDATE, maxNodeBytes, KeyOperations.of(locks), checks, List.of());
  }

  /** Returns a write that locks every key. */
  public MapWrite toWholeMapLock() {
    return new MapWrite(
        Action.CLEAR, maxNodeBytes, KeyOperations.of(List.of()), List.of(), List.of());
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the format.
  public byte[] encode() {
    int maxBytes = 1 + 4 * Varints.MAX_BYTES + operations.data().length;
    for (KeyInterval check : checks) {
      maxBytes += getMaxBytes(check.lowKey()) + getMaxBytes(check.highKey());
    }
    for (KeyRead read : reads) {
      maxBytes += getMaxBytes(read.key()) + Integer.BYTES;
    }
    ByteBuffer output = ByteBuffer.allocate(maxBytes).put((byte) action.ordinal());
    Varints.put(output, maxNodeBytes);
    putBytes(output, operations.data());
    Varints.put(output, checks.size());
    for (KeyInterval check : checks) {
      putBytes(output, check.lowKey());
      putBytes(output, check.highKey());
    }
    Varints.put(output, reads.size());
    for (KeyRead read : reads) {
      putBytes(output, read.key());
      output.putInt(read.checksum());
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Decodes the remaining bytes of {@code input}, which {@link #decodeChecked} has accepted. */
  public static MapWrite decode(ByteBuffer input) {
    Action action = ACTIONS[input.get()];
    int maxNodeBytes = Math.toIntExact(Varints.get(input));
    KeyOperations operations = KeyOperations.wrapBytes(getBytes(input));
    List<KeyInterval> checks = new ArrayList<>();
    for (long count = Varints.get(input); count > 0; count--) {
      checks.add(new KeyInterval(getBytes(input), getOptionalBytes(input)));
    }
    List<KeyRead> reads = new ArrayList<>();
    for (long count = Varints.get(input); count > 0; count--) {
      reads.add(new KeyRead(getBytes(input), input.getInt()));
    }
    // The copies of empty lists are one shared instance.
    return new MapWrite(action, maxNodeBytes, operations, List.copyOf(checks), List.copyOf(reads));
  }

  /**
   * Decodes bytes from a client. Whatever this accepts can be applied to any valid tree.
   *
   * @throws MalformedTreeException otherwise
   */
  public static MapWrite decodeChecked(ByteBuffer input) {
    try {
      MapWrite write = decode(input);
      NodeLimits.checkNodeBytes(write.maxNodeBytes);
      write.operations.checkOperations(write.maxNodeBytes);
      if (input.hasRemaining()
          || write.checks.stream().anyMatch(KeyInterval::isEmpty)
          || ((write.action == Action.DELETE || write.action == Action.DISCARD)
              && write.operations.getCount() > 0)) {
        throw new MalformedTreeException(
            "it has trailing bytes, an empty checked range, or operations on a deleted map");
      }
      for (int index = 1; index < write.checks.size(); index++) {
        if (KeyInterval.isBelow(
            write.checks.get(index).lowKey(), write.checks.get(index - 1).highKey())) {
          throw new MalformedTreeException("its checked ranges overlap or descend");
        }
      }
      return write;
    } catch (IllegalArgumentException e) {
      throw new MalformedTreeException(Objects.requireNonNullElse(e.getMessage(), "invalid"), e);
    } catch (BufferUnderflowException | IndexOutOfBoundsException | ArithmeticException e) {
      throw new MalformedTreeException("it is truncated, or has an invalid number", e);
    }
  }

  static int getMaxBytes(byte @Nullable [] bytes) {
    return Varints.MAX_BYTES + (bytes == null ? 0 : bytes.length);
  }

  static void putBytes(ByteBuffer output, byte @Nullable [] bytes) {
    Varints.put(output, bytes == null ? 0 : bytes.length + 1L);
    if (bytes != null) {
      output.put(bytes);
    }
  }

  static byte[] getBytes(ByteBuffer input) {
    byte[] bytes = getOptionalBytes(input);
    if (bytes == null) {
      throw new BufferUnderflowException();
    }
    return bytes;
  }

  static byte @Nullable [] getOptionalBytes(ByteBuffer input) {
    long length = Varints.get(input) - 1;
    if (length == -1) {
      return null;
    }
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[(int) length];
    input.get(bytes);
    return bytes;
  }
}
