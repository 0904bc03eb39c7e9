package dev.tidemark.objects;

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

  public Ref<T> getReference() {
    return new Ref<>(MemberEntries.readMemberOid(index.definition, stored));
  }

  @Override
  public String toString() {
    return getKey() + "=" + getReference();
  }
}
