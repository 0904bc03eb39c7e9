package dev.tidemark.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_COMMITTED;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_ROLLED_BACK;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_UNKNOWN;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Ref;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.TransactionTimedOutException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.interceptor.DefaultTransactionAttribute;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Compares what Spring reports with what is saved, for each callback, action and outcome. */
class TransactionOutcomeTest {
  record Count(int value) {}

  enum EarlyCallback {
    BODY,
    BEFORE_COMMIT,
    BEFORE_COMPLETION,
    BEFORE_COMMIT_HOOK
  }

  enum LateCallback {
    AFTER_COMMIT_HOOK,
    AFTER_COMMIT,
    AFTER_COMPLETION
  }

  /** All but the first two forbid the commit. */
  enum Action {
    NONE,
    WRITE_IN_PARTICIPANT,
    CATCH_PARTICIPANT_FAILURE,
    MARK_PARTICIPANT,
    MARK_OUTER_STATUS,
    EXCEED_TIMEOUT,
    CATCH_TIMEOUT
  }

  enum Outcome {
    COMMIT,
    CONFLICT_THEN_COMMIT,
    EXCEPTION,
    MARKED_BY_LISTENER,
    LISTENER_THROWS_ROLLBACK,
    LISTENER_THROWS_TIMEOUT,
    UNKNOWN_SAVED,
    UNKNOWN_UNSAVED
  }

  private static EmbeddedServer server;
  private static TidemarkClient client;

  private final ObjectDatabase database = ObjectDatabase.open(client, Count.class);
  private final TidemarkTransactionManager manager = new TidemarkTransactionManager(database);
  private final TidemarkTransactions transactions = new TidemarkTransactions(database);
  private final SoftAssertions softly = new SoftAssertions();

  @BeforeAll
  static void startServer() {
    server = EmbeddedServer.start();
    client = server.createClientBuilder().connect();
  }

  @AfterAll
  static void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void noCallbackBeforeTheCommitMakesTheReportDifferFromTheDatabase() {
    for (EarlyCallback callback : EarlyCallback.values()) {
      for (Action action : Action.values()) {
        checkEarlyCallback(callback, action);
      }
    }
    softly.assertAll();
  }

  @Test
  void aCallbackAfterAnyOutcomeHasNoCurrentTransaction() {
    for (LateCallback callback : LateCallback.values()) {
      for (Outcome outcome : Outcome.values()) {
        checkLateCallback(callback, outcome);
      }
    }
    softly.assertAll();
  }

  @Test
  void aFailedTransactionOfAnAfterCommitCallbackIsNotReportedAsTheCallersRollback() {
    Ref<Count> count = createCount();
    Runnable failingTransaction =
        () -> runScope(Propagation.REQUIRES_NEW, _ -> runAction(Action.MARK_PARTICIPANT, count));
    Throwable failure =
        catchThrowable(
            () ->
                runScope(
                    Propagation.REQUIRED,
                    _ -> {
                      incrementCount(count);
                      registerCallback(LateCallback.AFTER_COMMIT, failingTransaction);
                    }));
    assertThat(failure)
        .hasMessageContaining("commit was saved")
        .hasCauseInstanceOf(UnexpectedRollbackException.class);
    assertThat(readCount(count)).isEqualTo(1);
  }

  @Test
  void theOrderOfLabelsDoesNotChangeTheCommitsLabel() {
    Ref<Count> count = createCount();
    DefaultTransactionAttribute attribute = new DefaultTransactionAttribute();
    attribute.setLabels(List.of("nightly", "reprice", "catalog"));
    manager.execute(attribute, _ -> transactions.getTransaction().set(count, new Count(1)));
    assertThat(database.listRevisions(count, 1).getFirst().label())
        .isEqualTo("catalog nightly reprice");
  }

  private void checkEarlyCallback(EarlyCallback callback, Action action) {
    Ref<Count> count = createCount();
    List<Integer> statuses = new ArrayList<>();
    Consumer<TransactionStatus> body =
        status -> {
          incrementCount(count);
          recordStatus(statuses);
          registerCallback(
              callback,
              action == Action.MARK_OUTER_STATUS
                  ? status::setRollbackOnly
                  : () -> runAction(action, count));
        };
    Throwable failure = catchThrowable(() -> runScope(Propagation.REQUIRED, body));

    int expectedCount = action == Action.NONE ? 1 : action == Action.WRITE_IN_PARTICIPANT ? 2 : 0;
    boolean isSilentRollback = callback == EarlyCallback.BODY && action == Action.MARK_OUTER_STATUS;
    String name = callback + " " + action;
    softly.assertThat(readCount(count)).as(name).isEqualTo(expectedCount);
    softly.assertThat(failure == null).as(name).isEqualTo(expectedCount > 0 || isSilentRollback);
    softly
        .assertThat(statuses)
        .as(name)
        .containsExactly(expectedCount > 0 ? STATUS_COMMITTED : STATUS_ROLLED_BACK);
  }

  private void checkLateCallback(LateCallback callback, Outcome outcome) {
    Ref<Count> count = createCount();
    Ref<Count> sideEffects = createCount();
    List<Integer> statuses = new ArrayList<>();
    AtomicInteger callCount = new AtomicInteger();
    AtomicInteger completedCallCount = new AtomicInteger();
    Runnable listener =
        () -> {
          callCount.incrementAndGet();
          for (Propagation propagation : Propagation.values()) {
            switch (propagation) {
              case REQUIRED, REQUIRES_NEW, NESTED ->
                  runScope(propagation, _ -> incrementCount(sideEffects));
              case SUPPORTS, NOT_SUPPORTED, NEVER ->
                  runScope(propagation, _ -> readCount(sideEffects));
              case MANDATORY ->
                  assertThat(catchThrowable(() -> runScope(propagation, _ -> {}))).isNotNull();
            }
          }
          database.execute(tx -> tx.update(sideEffects, old -> new Count(old.value() + 1)));
          completedCallCount.incrementAndGet();
        };
    Consumer<TransactionStatus> body =
        status -> {
          incrementCount(count);
          recordStatus(statuses);
          registerCallback(callback, listener);
          if (statuses.isEmpty()) {
            injectOutcome(outcome, status);
          }
        };
    Throwable failure = catchThrowable(() -> runScope(Propagation.REQUIRED, body));

    List<Integer> expectedStatuses =
        switch (outcome) {
          case COMMIT -> List.of(STATUS_COMMITTED);
          case CONFLICT_THEN_COMMIT -> List.of(STATUS_ROLLED_BACK, STATUS_COMMITTED);
          case UNKNOWN_SAVED, UNKNOWN_UNSAVED -> List.of(STATUS_UNKNOWN);
          default -> List.of(STATUS_ROLLED_BACK);
        };
    boolean isCommitted = expectedStatuses.contains(STATUS_COMMITTED);
    int expectedCallCount =
        callback == LateCallback.AFTER_COMPLETION ? expectedStatuses.size() : isCommitted ? 1 : 0;
    String name = callback + " " + outcome;
    softly.assertThat(statuses).as(name).isEqualTo(expectedStatuses);
    softly.assertThat(failure == null).as(name).isEqualTo(isCommitted);
    softly
        .assertThat(failure instanceof CommitOutcomeUnknownException)
        .as(name)
        .isEqualTo(expectedStatuses.contains(STATUS_UNKNOWN));
    client.beginLatest().close();
    softly
        .assertThat(readCount(count))
        .as(name)
        .isEqualTo(isCommitted || outcome == Outcome.UNKNOWN_SAVED ? 1 : 0);
    softly.assertThat(callCount).as(name).hasValue(expectedCallCount);
    softly.assertThat(completedCallCount).as(name).hasValue(expectedCallCount);
    softly.assertThat(readCount(sideEffects)).as(name).isEqualTo(4 * expectedCallCount);
    softly.assertThat(TransactionSynchronizationManager.getResourceMap()).as(name).isEmpty();
  }

  private void injectOutcome(Outcome outcome, TransactionStatus status) {
    switch (outcome) {
      case COMMIT -> {}
      case CONFLICT_THEN_COMMIT -> server.injectConflict();
      case EXCEPTION -> throw new ArithmeticException();
      case MARKED_BY_LISTENER ->
          registerCallback(EarlyCallback.BEFORE_COMMIT, status::setRollbackOnly);
      case LISTENER_THROWS_ROLLBACK -> throwBeforeCommit(new UnexpectedRollbackException("test"));
      case LISTENER_THROWS_TIMEOUT -> throwBeforeCommit(new TransactionTimedOutException("test"));
      case UNKNOWN_SAVED -> server.injectUnknownOutcome(true);
      case UNKNOWN_UNSAVED -> server.injectUnknownOutcome(false);
    }
  }

  private void throwBeforeCommit(RuntimeException failure) {
    registerCallback(
        EarlyCallback.BEFORE_COMMIT,
        () -> {
          throw failure;
        });
  }

  private void runAction(Action action, Ref<Count> count) {
    Consumer<TransactionStatus> failingBody =
        _ -> {
          incrementCount(count);
          throw new ArithmeticException();
        };
    switch (action) {
      case NONE, MARK_OUTER_STATUS -> {}
      case WRITE_IN_PARTICIPANT -> runScope(Propagation.REQUIRED, _ -> incrementCount(count));
      case CATCH_PARTICIPANT_FAILURE ->
          assertThat(catchThrowable(() -> runScope(Propagation.REQUIRED, failingBody)))
              .isInstanceOf(ArithmeticException.class);
      case MARK_PARTICIPANT -> runScope(Propagation.REQUIRED, TransactionStatus::setRollbackOnly);
      case EXCEED_TIMEOUT -> expireTimeout();
      case CATCH_TIMEOUT -> {
        expireTimeout();
        assertThat(catchThrowable(transactions::getTransaction))
            .isInstanceOf(TransactionTimedOutException.class);
      }
    }
  }

  private void expireTimeout() {
    Objects.requireNonNull(TransactionHolder.findHolder(database)).setTimeoutInMillis(-1000);
  }

  private void registerCallback(EarlyCallback callback, Runnable action) {
    switch (callback) {
      case BODY -> action.run();
      case BEFORE_COMMIT_HOOK -> transactions.getTransaction().unwrap().beforeCommit(action);
      case BEFORE_COMMIT ->
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void beforeCommit(boolean readOnly) {
                  action.run();
                }
              });
      case BEFORE_COMPLETION ->
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void beforeCompletion() {
                  action.run();
                }
              });
    }
  }

  private void registerCallback(LateCallback callback, Runnable action) {
    switch (callback) {
      case AFTER_COMMIT_HOOK -> transactions.getTransaction().afterCommit(_ -> action.run());
      case AFTER_COMPLETION -> registerCompletionListener(_ -> action.run());
      case AFTER_COMMIT ->
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void afterCommit() {
                  action.run();
                }
              });
    }
  }

  private static void recordStatus(List<Integer> statuses) {
    registerCompletionListener(statuses::add);
  }

  private static void registerCompletionListener(Consumer<Integer> listener) {
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCompletion(int status) {
            listener.accept(status);
          }
        });
  }

  private void runScope(Propagation propagation, Consumer<TransactionStatus> body) {
    TransactionTemplate template = new TransactionTemplate(manager);
    template.setPropagationBehavior(propagation.value());
    template.executeWithoutResult(body);
  }

  private Ref<Count> createCount() {
    return database.run(tx -> tx.create(new Count(0)));
  }

  private void incrementCount(Ref<Count> count) {
    transactions.getTransaction().update(count, old -> new Count(old.value() + 1));
  }

  private int readCount(Ref<Count> count) {
    return database.read(tx -> tx.get(count).value());
  }
}
