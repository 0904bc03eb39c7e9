package dev.tidemark.client.internal;

import dev.tidemark.client.ReadTransaction;

/** Every {@link ReadTransaction} that a client returns implements this. */
public interface InternalReadTransaction extends ReadTransaction {
  /**
   * Makes everything until the result is closed one call, which no other thread's may overlap. A
   * layer above this one encloses each of its operations in {@code try (var _ = enterCall())}.
   */
  CallScope enterCall();
}
