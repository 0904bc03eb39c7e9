package dev.tidemark.tree;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A counter's sum as a signed 128-bit integer, which would take 2^64 additions to overflow. An
 * entry stores it big-endian, in 8 bytes if it fits a {@code long} and otherwise in 16.
 */
record Count(long high, long low) {
  static final int WIDE_BYTES = 2 * Long.BYTES;

  static Count fromLong(long value) {
    return new Count(value >> (Long.SIZE - 1), value);
  }

  /** An absent entry, or one whose value has neither 8 nor 16 bytes, counts as 0. */
  static Count fromEntry(@Nullable TreeEntry entry) {
    if (entry == null) {
      return fromLong(0);
    }
    ByteBuffer value = ByteBuffer.wrap(entry.value());
    return switch (value.remaining()) {
      case Long.BYTES -> fromLong(value.getLong());
      case WIDE_BYTES -> new Count(value.getLong(), value.getLong());
      default -> fromLong(0);
    };
  }

  Count add(Count other) {
    long sum = low + other.low;
    long carry = Long.compareUnsigned(sum, low) < 0 ? 1 : 0;
    return new Count(high + other.high + carry, sum);
  }

  long toLongExact() {
    if (!fitsLong()) {
      throw new ArithmeticException(
          "The counter's sum is %s, which does not fit a long. No addition is lost; add an opposite amount to read it again"
              .formatted(new BigInteger(encodeWide())));
    }
    return low;
  }

  TreeEntry toEntry(byte[] key) {
    return fitsLong()
        ? TreeEntry.ofCounter(key, low)
        : new TreeEntry(key, encodeWide(), new long[0]);
  }

  private boolean fitsLong() {
    return high == low >> (Long.SIZE - 1);
  }

  private byte[] encodeWide() {
    return ByteBuffer.allocate(WIDE_BYTES).putLong(high).putLong(low).array();
  }
}
