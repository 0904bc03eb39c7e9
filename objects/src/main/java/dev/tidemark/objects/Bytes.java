package dev.tidemark.objects;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable byte string. Stored records use it instead of {@code byte[]}, because transactions
 * share decoded objects.
 */
public final class Bytes implements Comparable<Bytes> {
  private final byte[] array;

  /** Takes ownership of {@code array}. {@code ByteArrays} uses it and the field by reflection. */
  private Bytes(byte[] array) {
    this.array = array;
  }

  public static Bytes copyOf(byte[] array) {
    return new Bytes(array.clone());
  }

  public int getLength() {
    return array.length;
  }

  public byte[] toByteArray() {
    return array.clone();
  }

  /** Returns a read-only view without copying. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(array).asReadOnlyBuffer();
  }

  /** Compares lexicographically, as unsigned bytes. */
  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(array, other.array);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }

  @Override
  public String toString() {
    return "Bytes(" + array.length + ")";
  }
}
