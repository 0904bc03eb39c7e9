package dev.tidemark.protocol;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key of the map {@code rootOid} that caused a conflict, cut to {@link #MAX_KEY_BYTES}. */
public record MapKey(long rootOid, byte[] key) implements Serializable {
  public static final int MAX_KEY_BYTES = 512;

  /** A conflict names one key in each of at most this many maps. */
  public static final int MAX_KEYS_PER_CONFLICT = 8;

  public MapKey {
    key = Arrays.copyOf(key, Math.min(key.length, MAX_KEY_BYTES));
  }

  /** Returns the key that {@code keys} has for the map {@code rootOid}, or null. */
  public static byte @Nullable [] findKey(List<MapKey> keys, long rootOid) {
    for (MapKey candidate : keys) {
      if (candidate.rootOid == rootOid) {
        return candidate.key;
      }
    }
    return null;
  }
}
