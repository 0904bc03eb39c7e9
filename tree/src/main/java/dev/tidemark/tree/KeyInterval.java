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

  /** Returns the keys that start with {@code prefix}. */
  public static KeyInterval ofPrefix(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    if (length == 0) {
      return new KeyInterval(prefix, null);
    }
    byte[] highKey = Arrays.copyOf(prefix, length);
    highKey[length - 1]++;
    return new KeyInterval(prefix, highKey);
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] createSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns an interval that shares no array with this one. */
  public KeyInterval createCopy() {
    return new KeyInterval(lowKey.clone(), highKey == null ? null : highKey.clone());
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

  /** Returns whether this contains the first key of the non-empty {@code other} in that order. */
  public boolean coversStartOf(KeyInterval other, boolean descending) {
    byte[] otherHighKey = other.highKey;
    if (!descending) {
      return contains(other.lowKey);
    }
    return otherHighKey == null
        ? highKey == null
        : isBelow(lowKey, otherHighKey) && (highKey == null || !isBelow(highKey, otherHighKey));
  }

  /** Returns the keys that consist of {@code prefix} and a key of this interval. */
  public KeyInterval prependPrefix(byte[] prefix) {
    return new KeyInterval(
        KeyIntersection.concatenate(prefix, lowKey, 0),
        highKey == null
            ? ofPrefix(prefix).highKey
            : KeyIntersection.concatenate(prefix, highKey, 0));
  }

  /** Returns what follows {@code key}, a key of this interval, in the given order. */
  public KeyInterval getRemainder(byte[] key, boolean descending) {
    return descending
        ? new KeyInterval(lowKey, key)
        : new KeyInterval(createSuccessor(key), highKey);
  }

  /** Returns the rest of {@link #getRemainder}: {@code key} and what precedes it. */
  KeyInterval getPartThrough(byte[] key, boolean descending) {
    return descending
        ? new KeyInterval(key, highKey)
        : new KeyInterval(lowKey, createSuccessor(key));
  }

  /** Returns an interval of the same storable keys, whose bounds fit in a request. */
  public KeyInterval truncateBounds() {
    return new KeyInterval(truncateBound(lowKey), highKey == null ? null : truncateBound(highKey));
  }

  private static byte[] truncateBound(byte[] bound) {
    return NodeLimits.isStorableKey(bound, NodeLimits.MAX_NODE_BYTES)
        ? bound
        : Arrays.copyOf(bound, NodeLimits.MAX_NODE_BYTES / 8 + 1);
  }

  /** Returns what follows {@code covered}, which starts where this does in the given order. */
  KeyInterval getRemainder(KeyInterval covered, boolean descending) {
    byte[] end = covered.highKey;
    return descending
        ? new KeyInterval(lowKey, covered.lowKey)
        : end == null ? new KeyInterval(lowKey, lowKey) : new KeyInterval(end, highKey);
  }

  /** Returns a negative number if {@code first} precedes {@code second} in the given order. */
  static int compareKeys(byte[] first, byte[] second, boolean descending) {
    return descending
        ? Arrays.compareUnsigned(second, first)
        : Arrays.compareUnsigned(first, second);
  }

  /** Returns whether {@code key} is below {@code bound}; null is above all keys. */
  public static boolean isBelow(byte[] key, byte @Nullable [] bound) {
    return bound == null || Arrays.compareUnsigned(key, bound) < 0;
  }
}
