package dev.tidemark.objects.evolution;

import dev.tidemark.objects.Index;
import dev.tidemark.objects.KeyFunction;

/** What the source of {@link IndexedVersionGenerator} implements. */
public interface IndexedVersion<T, K> {
  Class<T> getMemberType();

  Class<K> getKeyType();

  KeyFunction<T, K> getKeyFunction();

  T createMember(int number);

  default Index<T, K, Void> declareIndex() {
    return Index.declareNonUnique("byKey", getMemberType(), getKeyType(), getKeyFunction());
  }
}
