package dev.tidemark.spring;

import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectTransaction;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.ResourceHolderSupport;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** The transaction that is bound to a thread, under its {@link ObjectDatabase}. */
final class TransactionHolder extends ResourceHolderSupport {
  final ObjectTransaction transaction;
  final boolean isReadOnly;

  TransactionHolder(ObjectTransaction transaction, boolean isReadOnly) {
    this.transaction = transaction;
    this.isReadOnly = isReadOnly;
  }

  static @Nullable TransactionHolder findHolder(ObjectDatabase database) {
    return (TransactionHolder) TransactionSynchronizationManager.getResource(database);
  }

  /** Throws a {@code TransactionTimedOutException} after the timeout. */
  void checkTimeout() {
    if (hasTimeout()) {
      var _ = getTimeToLiveInMillis();
    }
  }
}
