package dev.tidemark.client;

/** A transaction body without a result. */
@FunctionalInterface
public interface TransactionAction<T extends ReadTransaction> {
  void accept(T transaction);
}
