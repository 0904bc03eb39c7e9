package dev.tidemark.tree;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys in {@code [lowKey, highKey)}. Keys sort as unsigned bytes.
 *
 * @param highKey null if there is no upper bound
 */
public record KeyInterval(byte[] lowKey, byte @Nullable [] highKey) {
  public static final KeyInterval ALL = new KeyInterval(new byte[0], null);

  /** Returns the interval that contains only {@code key}. */
  public static KeyInterval ofKey(byte[] key) {
    return new KeyInterval(key, createSuccessor(key));
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] createSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public boolean isEmpty() {
    return !isBelow(lowKey, highKey);
  }

  public boolean contains(byte[] key) {
    return Arrays.compareUnsigned(lowKey, key) <= 0 && isBelow(key, highKey);
  }

  public boolean overlaps(KeyInterval other) {
    return !intersect(other).isEmpty();
  }

  public KeyInterval intersect(KeyInterval other) {
    return new KeyInterval(
        isBelow(lowKey, other.lowKey) ? other.lowKey : lowKey,
        highKey != null && isBelow(highKey, other.highKey) ? highKey : other.highKey);
  }

  /** Returns what follows {@code key}, a key of this interval, in the given order. */
  public KeyInterval getRemainder(byte[] key, boolean descending) {
    return descending
        ? new KeyInterval(lowKey, key)
        : new KeyInterval(createSuccessor(key), highKey);
  }

  /** Returns whether {@code key} is below {@code bound}; null is above all keys. */
  static boolean isBelow(byte[] key, byte @Nullable [] bound) {
    return bound == null || Arrays.compareUnsigned(key, bound) < 0;
  }
}
