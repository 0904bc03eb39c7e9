package dev.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * A transaction body with a result. It extends {@link TransactionAction} so that the compiler
 * prefers it for an expression lambda instead of reporting an ambiguous call.
 */
@FunctionalInterface
public interface TransactionFunction<T extends ReadTransaction, R extends @Nullable Object>
    extends TransactionAction<T> {
  R apply(T transaction);

  @Override
  default void accept(T transaction) {
    apply(transaction);
  }
}
