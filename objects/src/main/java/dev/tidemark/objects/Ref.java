package dev.tidemark.objects;

/**
 * A lazy reference to a stored object. It is a plain value that belongs to no transaction; {@link
 * ObjectSnapshot#get} follows it.
 *
 * @param <T> a record type, or a sealed interface of record types
 */
@SuppressWarnings("UnusedTypeParameter") // T types the result of ObjectSnapshot.get.
public record Ref<T>(long oid) implements Comparable<Ref<T>> {
  public Ref {
    if (oid < 0) {
      throw new IllegalArgumentException("oid must not be negative, but is " + oid);
    }
  }

  @Override
  public int compareTo(Ref<T> other) {
    return Long.compare(oid, other.oid);
  }

  @Override
  public String toString() {
    return "Ref(" + oid + ")";
  }
}
