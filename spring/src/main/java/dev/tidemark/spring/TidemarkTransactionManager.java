package dev.tidemark.spring;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.TransactionFunction;
import dev.tidemark.client.internal.InternalClient;
import dev.tidemark.client.internal.TransactionCaller;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectTransaction;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionException;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.TransactionSystemException;
import org.springframework.transaction.interceptor.DefaultTransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.CallbackPreferringPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.SmartTransactionObject;
import org.springframework.transaction.support.TransactionCallback;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Runs {@code @Transactional} methods and {@code TransactionTemplate} callbacks with the retries of
 * {@link ObjectDatabase#run}, so <b>the one that starts a transaction may run more than once</b>.
 * Each attempt is a whole Spring transaction, with its own synchronizations. A transaction from
 * {@link #getTransaction} is not retried.
 */
public final class TidemarkTransactionManager extends AbstractPlatformTransactionManager
    implements CallbackPreferringPlatformTransactionManager {
  /** Spring's view of one transactional scope. */
  private static final class Scope implements SmartTransactionObject {
    @Nullable TransactionHolder holder;

    TransactionHolder getHolder() {
      return Objects.requireNonNull(holder);
    }

    @Override
    public boolean isRollbackOnly() {
      return getHolder().isRollbackOnly();
    }
  }

  private final transient ObjectDatabase database;

  /** Passes the client's attempt through {@link #getTransaction} to {@link #doBegin}. */
  private final transient ScopedValue<Transaction> attempt = ScopedValue.newInstance();

  public TidemarkTransactionManager(ObjectDatabase database) {
    this.database = database;
    // Otherwise Spring reports an unknown outcome after any TransactionException, also a timeout.
    setRollbackOnCommitFailure(true);
  }

  @Override
  public <T extends @Nullable Object> T execute(
      @Nullable TransactionDefinition givenDefinition, TransactionCallback<T> callback) {
    TransactionDefinition definition =
        Objects.requireNonNullElse(givenDefinition, TransactionDefinition.withDefaults());
    TransactionHolder outer = TransactionHolder.findHolder(database);
    AtomicBoolean hasAttempted = new AtomicBoolean();
    TransactionFunction<Transaction, T> body =
        transaction -> {
          if (hasAttempted.getAndSet(true) && definition instanceof TransactionAttribute) {
            RepeatableInvocations.checkRepeatable();
          }
          return completeScope(
              ScopedValue.where(attempt, transaction).call(() -> getTransaction(definition)),
              definition,
              callback);
        };
    int propagation = definition.getPropagationBehavior();
    if (propagation == TransactionDefinition.PROPAGATION_REQUIRES_NEW) {
      return callAsMethod(definition, () -> database.getClient().runIndependently(body));
    }
    if (outer == null
        && (propagation == TransactionDefinition.PROPAGATION_REQUIRED
            || propagation == TransactionDefinition.PROPAGATION_NESTED)) {
      return callAsMethod(definition, () -> database.getClient().run(body));
    }
    if (outer != null) {
      if (propagation == TransactionDefinition.PROPAGATION_NOT_SUPPORTED) {
        throw new IllegalTransactionStateException(
            "NOT_SUPPORTED cannot suspend a Tidemark transaction, whose retry would repeat the call."
                + " Call it after the commit, or use REQUIRES_NEW");
      }
      applyIsolation(outer.transaction, definition);
      // The client does not know a transaction from getTransaction as the thread's own.
      return InternalClient.fromClient(database.getClient())
          .callInTransaction(
              outer.transaction.unwrap(),
              () -> completeScope(getTransaction(definition), definition, callback));
    }
    return completeScope(getTransaction(definition), definition, callback);
  }

  @Override
  protected Object doGetTransaction() {
    Scope scope = new Scope();
    scope.holder = TransactionHolder.findHolder(database);
    return scope;
  }

  @Override
  protected boolean isExistingTransaction(Object scope) {
    return ((Scope) scope).holder != null;
  }

  @Override
  protected void doBegin(Object scope, TransactionDefinition definition) {
    ObjectTransaction transaction =
        attempt.isBound() ? database.wrap(attempt.get()) : database.begin();
    try {
      applyIsolation(transaction, definition);
      if (definition instanceof TransactionAttribute attribute
          && !attribute.getLabels().isEmpty()) {
        // Spring keeps the labels in a set whose order differs between JVMs.
        transaction.setLabel(String.join(" ", new TreeSet<>(attribute.getLabels())));
      }
    } catch (RuntimeException failure) {
      transaction.close();
      throw failure;
    }
    TransactionHolder holder = new TransactionHolder(transaction, definition.isReadOnly());
    int timeoutSeconds = determineTimeout(definition);
    if (timeoutSeconds != TransactionDefinition.TIMEOUT_DEFAULT) {
      holder.setTimeoutInSeconds(timeoutSeconds);
    }
    ((Scope) scope).holder = holder;
    TransactionSynchronizationManager.bindResource(database, holder);
  }

  @Override
  protected Object doSuspend(Object scope) {
    ((Scope) scope).holder = null;
    return TransactionSynchronizationManager.unbindResource(database);
  }

  @Override
  protected void doResume(@Nullable Object scope, Object holder) {
    TransactionSynchronizationManager.bindResource(database, holder);
  }

  @Override
  protected void prepareSynchronization(
      DefaultTransactionStatus status, TransactionDefinition definition) {
    super.prepareSynchronization(status, definition);
    if (status.isNewTransaction() && status.isNewSynchronization()) {
      TransactionSynchronizationManager.registerSynchronization(getHolder(status));
    }
  }

  @Override
  protected void doCommit(DefaultTransactionStatus status) {
    getHolder(status).commit(status);
  }

  @Override
  protected void doRollback(DefaultTransactionStatus status) {
    getHolder(status).rollBack();
  }

  @Override
  protected void doSetRollbackOnly(DefaultTransactionStatus status) {
    getHolder(status).setRollbackOnly();
  }

  @Override
  protected void doCleanupAfterCompletion(Object scope) {
    TransactionSynchronizationManager.unbindResourceIfPossible(database);
    ((Scope) scope).getHolder().transaction.close();
  }

  /** The stack shows only the proxy of a {@code @Transactional} method, not the method. */
  private static <T extends @Nullable Object> T callAsMethod(
      TransactionDefinition definition, Supplier<T> operation) {
    String methodName =
        definition instanceof DefaultTransactionAttribute attribute
            ? attribute.getDescriptor()
            : null;
    return methodName == null ? operation.get() : TransactionCaller.callAs(methodName, operation);
  }

  private <T extends @Nullable Object> T completeScope(
      TransactionStatus status, TransactionDefinition definition, TransactionCallback<T> callback) {
    T result;
    try {
      result = runAttempt(status, definition, callback);
      if (requiresRollback(result, definition)) {
        status.setRollbackOnly();
      }
    } catch (Throwable failure) {
      rollback(status);
      throw failure;
    }
    try {
      commit(status);
    } catch (TidemarkException | TransactionException failure) {
      if (isSaved(status)) {
        // The exception of an afterCommit callback describes another transaction's outcome.
        throw new TidemarkException("The commit was saved, but a callback failed", failure);
      }
      throw failure instanceof TransactionSystemException
              && failure.getCause() instanceof CommitOutcomeUnknownException unknown
          ? unknown
          : failure;
    }
    return result;
  }

  private static <T extends @Nullable Object> T runAttempt(
      TransactionStatus status, TransactionDefinition definition, TransactionCallback<T> callback) {
    if (!(definition instanceof ObservedRules rules)) {
      return callback.doInTransaction(status);
    }
    return rules.runAttempt(() -> callback.doInTransaction(status));
  }

  /**
   * Applies a method's rollback rules to a returned {@code Future} that has failed already. Spring
   * does that only for a manager without callbacks.
   */
  private static boolean requiresRollback(
      @Nullable Object result, TransactionDefinition definition) {
    if (!(definition instanceof TransactionAttribute rules && result instanceof Future<?> given)) {
      return false;
    }
    // The result of completedStage or failedStage supports no method of Future.
    Future<?> future =
        given instanceof CompletableFuture<?> stage ? stage.toCompletableFuture() : given;
    return switch (future.state()) {
      case FAILED -> rules.rollbackOn(future.exceptionNow());
      case CANCELLED -> rules.rollbackOn(new CancellationException());
      case RUNNING, SUCCESS -> false;
    };
  }

  /** Snapshot isolation satisfies every weaker level. */
  private static void applyIsolation(
      ObjectTransaction transaction, TransactionDefinition definition) {
    if (definition.getIsolationLevel() == TransactionDefinition.ISOLATION_SERIALIZABLE) {
      transaction.setIsolation(Isolation.SERIALIZABLE);
    }
  }

  private static boolean isSaved(TransactionStatus status) {
    return status.isNewTransaction() && getHolder((DefaultTransactionStatus) status).isSaved();
  }

  private static TransactionHolder getHolder(DefaultTransactionStatus status) {
    return ((Scope) status.getTransaction()).getHolder();
  }
}
