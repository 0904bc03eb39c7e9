package dev.tidemark.tree;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one commit wrote in one map, without the values.
 *
 * @param maxNodeBytes 0 for {@link Scope#INDEX}
 * @param keys in ascending order; empty except for {@link Scope#KEYS}
 */
public record WrittenMap(
    long rootOid, Scope scope, int maxNodeBytes, boolean uncached, List<WrittenKey> keys) {
  /** Stored by position, so new scopes go last. */
  public enum Scope {
    /** The listed keys. */
    KEYS,
    /** Any key: the commit cleared the map, or wrote more keys than a record lists. */
    ALL_KEYS,
    CREATED,
    DELETED,
    /** A map of an indexed collection. Its keys follow from the members that the commit wrote. */
    INDEX
  }

  /** {@code addedAmount} is null unless the commit added to a counter at {@code key}. */
  public record WrittenKey(byte[] key, @Nullable BigInteger addedAmount) {}

  private static final Comparator<WrittenKey> KEY_ORDER =
      Comparator.comparing(WrittenKey::key, Arrays::compareUnsigned);

  /** Returns the write of {@code key}, or null. Without listed keys, every key is overwritten. */
  public @Nullable WrittenKey findKey(byte[] key) {
    WrittenKey overwrite = new WrittenKey(key, null);
    if (scope != Scope.KEYS) {
      return overwrite;
    }
    int index = Collections.binarySearch(keys, overwrite, KEY_ORDER);
    return index < 0 ? null : keys.get(index);
  }
}
