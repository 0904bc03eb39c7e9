package dev.tidemark.spring;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectTransaction;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.TransactionSystemException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.ResourceHolderSupport;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The transaction that is bound to a thread, under its {@link ObjectDatabase}, until its outcome is
 * decided. Spring calls the completion listeners before its cleanup, and they must not join it.
 */
final class TransactionHolder extends ResourceHolderSupport implements TransactionSynchronization {
  private static final String ROLLBACK_ONLY_MESSAGE =
      "The transaction was marked as rollback-only; nothing was saved";

  final ObjectTransaction transaction;
  final boolean isReadOnly;
  private boolean isSaved;
  private @Nullable CommitOutcomeUnknownException unknownOutcome;

  TransactionHolder(ObjectTransaction transaction, boolean isReadOnly) {
    this.transaction = transaction;
    this.isReadOnly = isReadOnly;
    // The first hook, so that the application's hooks find no current transaction either.
    transaction.afterCommit(
        _ -> {
          isSaved = true;
          unbound();
        });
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

  boolean isSaved() {
    return isSaved;
  }

  /** Dooms the transaction, because a listener or hook may call this after Spring's last check. */
  @Override
  public void setRollbackOnly() {
    super.setRollbackOnly();
    InternalTransaction.fromTransaction(transaction.unwrap())
        .doom(new UnexpectedRollbackException(ROLLBACK_ONLY_MESSAGE));
  }

  /** Commits, unless {@code status} or this holder is rollback-only, or the timeout has expired. */
  void commit(DefaultTransactionStatus status) {
    if (isSaved) {
      return;
    }
    try {
      transaction
          .unwrap()
          .beforeCommit(
              () -> {
                if (status.isLocalRollbackOnly()) {
                  setRollbackOnly();
                }
                checkTimeout();
              });
      transaction.commit();
    } catch (CommitOutcomeUnknownException unknown) {
      unknownOutcome = unknown;
      throw createUnknownOutcomeException(unknown);
    } catch (TidemarkException failure) {
      throw isRollbackOnly()
          ? new UnexpectedRollbackException(ROLLBACK_ONLY_MESSAGE, failure)
          : failure;
    }
  }

  /** Throws unless nothing is saved. If it returns, Spring reports a rollback to listeners. */
  void rollBack() {
    endTransaction();
    if (unknownOutcome != null) {
      throw createUnknownOutcomeException(unknownOutcome);
    }
    if (isSaved) {
      throw new TransactionSystemException(
          "The transaction cannot be rolled back: the application called commit(), which saved it");
    }
  }

  /** Spring calls no rollback after an {@link UnexpectedRollbackException}. */
  @Override
  public void afterCompletion(int status) {
    endTransaction();
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  private void endTransaction() {
    unbound();
    InternalTransaction.fromTransaction(transaction.unwrap()).endAttempt();
  }

  private static TransactionSystemException createUnknownOutcomeException(
      CommitOutcomeUnknownException cause) {
    return new TransactionSystemException("The outcome of the commit is unknown", cause);
  }
}
