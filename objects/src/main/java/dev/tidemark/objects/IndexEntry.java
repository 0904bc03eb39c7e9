package dev.tidemark.objects;

import dev.tidemark.objects.codec.KeyReader;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.tree.TreeEntry;

/** One result of an {@link IndexQuery}. It is immutable, and belongs to no transaction. */
public final class IndexEntry<T, K> {
  final Index<T, K, ?> index;
  final TreeEntry stored;

  IndexEntry(Index<T, K, ?> index, TreeEntry stored) {
    this.index = index;
    this.stored = stored;
  }

  @SuppressWarnings("unchecked")
  public K getKey() {
    return (K) index.keyCodec.decode(stored.key());
  }

  /** Returns the sort value, whose {@code type} is the one passed to {@link Index#orderedBy}. */
  @SuppressWarnings("unchecked")
  public <S> S getSortValue(Class<S> type) {
    KeyCodec codec = index.getOrderCodec();
    if (KeyCodec.create(type).type() != codec.type()) {
      throw new IllegalArgumentException(
          "type is %s, but the index %s is ordered by %s"
              .formatted(type.getName(), index.name, codec.type().getName()));
    }
    KeyReader input = new KeyReader(stored.key());
    var _ = index.keyCodec.reader().apply(input);
    return (S) codec.reader().apply(input);
  }

  public Ref<T> getReference() {
    return new Ref<>(MemberEntries.readMemberOid(index.definition, stored));
  }

  @Override
  public String toString() {
    return getKey() + "=" + getReference();
  }
}
