package dev.tidemark.spring;

import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import org.springframework.transaction.IllegalTransactionStateException;

/** Gives a {@code @Transactional} method its transaction. Thread-safe. */
public final class TidemarkTransactions {
  private final ObjectDatabase database;

  public TidemarkTransactions(ObjectDatabase database) {
    this.database = database;
  }

  /**
   * Returns this thread's transaction. Spring commits and closes it.
   *
   * @throws IllegalTransactionStateException if there is none, or it is read-only
   */
  public ObjectTransaction getTransaction() {
    TransactionHolder holder = getHolder();
    if (holder.isReadOnly) {
      throw new IllegalTransactionStateException(
          "The transaction was started with readOnly = true. Call getSnapshot to read");
    }
    return holder.transaction;
  }

  /** Returns this thread's transaction for reading, with its writes. */
  public ObjectSnapshot getSnapshot() {
    return getHolder().transaction;
  }

  private TransactionHolder getHolder() {
    TransactionHolder holder = TransactionHolder.findHolder(database);
    if (holder == null) {
      throw new IllegalTransactionStateException(
          "This thread has no Tidemark transaction. Call a @Transactional method from another bean."
              + " Beside another transaction manager, use"
              + " @Transactional(\"tidemarkTransactionManager\")");
    }
    holder.checkTimeout();
    return holder;
  }
}
