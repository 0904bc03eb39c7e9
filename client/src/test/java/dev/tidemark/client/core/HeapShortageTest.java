package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.concurrent.CompletionWaiter;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.blocking.BlockingTransactions;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.ReplyFuture;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.QueryOutcome;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The application exhausts the heap for a moment. */
class HeapShortageTest extends ScriptedSession {
  @Test
  void nextCallReplacesALostTick() {
    scheduler.discardTasks();
    scheduler.advance(LEASE);
    CompletableFuture<SnapshotPoint> begin = core.chooseSnapshot();
    idle(Duration.ofSeconds(1));
    assertThat(begin).isCompleted();

    idle(LEASE.multipliedBy(2));
    assertThat(getStatistics().serving()).isTrue();
    assertThat(scheduler.getNanos() - server.getLastPing().sendNanos())
        .isLessThan(Duration.ofMillis(600).toNanos());
    CompletableFuture<?> unanswered = begin().load(X);
    scheduler.advance(UNAVAILABLE_TIMEOUT.plusSeconds(1));
    assertThat(unanswered).isCompletedExceptionally();
  }

  @Test
  void clientOutlastsAnOutOfMemoryErrorInItsSession() {
    cacheVersion(Y, 5);
    WritableSnapshot earlier = begin();
    CompletableFuture<?> unanswered = earlier.load(X);
    server.expect(Load.class);

    failDuringInvalidation();

    assertThat(getFailure(unanswered)).isInstanceOf(UnavailableException.class);
    assertThat(getStatistics().serving()).isFalse();
    assertThat(observedEvents).containsExactly("reset to 20");
    acceptNextConnection();
    assertThatThrownBy(() -> earlier.load(Y).join()).hasMessageContaining("OutOfMemoryError");
    expectMiss(begin(), Y, 5);
    idle(LEASE.multipliedBy(2));
    assertThat(getStatistics().serving()).isTrue();
    assertThat(connections).hasSize(2);
  }

  @Test
  void watchdogRepeatsAFailedRestart() {
    onCacheReset = HeapShortageTest::throwError;
    failDuringInvalidation();
    scheduler.advance(LEASE);
    assertThat(connections).hasSize(1);

    onCacheReset = () -> {};
    scheduler.runWatchdog();

    acceptNextConnection();
    expectMiss(begin(), X, 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitThatFailedWhileItWasSentIsResolved(boolean saved) {
    WritableSnapshot transaction = begin();
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    server.afterSend = HeapShortageTest::throwError;
    CompletableFuture<Long> commit = transaction.commit();
    scheduler.runDueTasks();
    assertThat(connections.getFirst().isClosed()).isTrue();
    assertThat(commit).isNotDone();

    acceptNextConnection();
    Request<QueryOutcome> query = server.expect(QueryOutcome.class);
    invalidate(20, X);
    server.reply(query, saved ? new Saved(20) : new Refused(ErrorCode.NOT_SAVED, "fenced"));
    scheduler.advance(Duration.ofMillis(10));

    if (saved) {
      assertThat(getResult(commit)).isEqualTo(20);
    } else {
      assertThat(getFailure(commit)).isInstanceOf(UnavailableException.class);
    }
    server.expectNothing();
  }

  @Test
  void lostResultFailsOnlyAfterAnOutOfMemoryError() {
    ReplyFuture<?> lost = new ReplyFuture<>(begin().session);
    Duration timeout = UNAVAILABLE_TIMEOUT.plus(COMMIT_TIMEOUT);
    lost.failIfAbandoned();
    idle(timeout);
    lost.failIfAbandoned();
    assertThat(lost).isNotDone();

    failDuringInvalidation();
    lost.failIfAbandoned();
    scheduler.pause(timeout.minusNanos(1));
    lost.failIfAbandoned();
    assertThat(lost).isNotDone();
    scheduler.pause(Duration.ofNanos(1));
    lost.failIfAbandoned();

    assertThat(lost.exceptionNow()).isExactlyInstanceOf(TidemarkException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void virtualThreadThatParkedWithoutATimeoutNoticesItsLostResult(boolean closing) {
    scheduler.runWatchdog();
    ReplyFuture<?> lost = new ReplyFuture<>(begin().session);
    failDuringInvalidation();
    lost.failIfAbandoned();
    Thread waiter = Thread.startVirtualThread(() -> CompletionWaiter.waitUninterruptibly(lost));
    await().until(() -> waiter.getState() == Thread.State.WAITING);
    scheduler.pause(UNAVAILABLE_TIMEOUT.plus(COMMIT_TIMEOUT));

    if (closing) {
      var _ = core.close();
      scheduler.runDueTasks();
    } else {
      scheduler.runWatchdog();
    }

    await().until(() -> !waiter.isAlive());
    assertThat(lost.exceptionNow()).isExactlyInstanceOf(TidemarkException.class);
  }

  @Test
  void lostResultOfCommitNamesItsId() {
    WritableSnapshot transaction = begin();
    List<CommitId> commitIds = new ArrayList<>();
    transaction.setCommitIdObserver(commitIds::add);
    transaction.write(X, WritableSnapshot.AS_READ, encodeVersion(X, 20));
    ReplyFuture<Long> commit = (ReplyFuture<Long>) transaction.commit();
    scheduler.runDueTasks();
    failDuringInvalidation();

    commit.failIfAbandoned();
    scheduler.pause(UNAVAILABLE_TIMEOUT.plus(COMMIT_TIMEOUT));
    commit.failIfAbandoned();

    assertThat(commit.exceptionNow())
        .isInstanceOfSatisfying(
            CommitOutcomeUnknownException.class,
            unknown -> assertThat(commitIds).containsExactly(unknown.getCommitId()));
  }

  @Test
  void errorInTheCallerAfterTheCommitWasSentNamesItsId() {
    List<CommitId> commitIds = new ArrayList<>();
    Transaction transaction = beginBlockingWrite().observeCommitIds(commitIds::add);
    scheduler.onPoll =
        () -> {
          server.expect(Vote.class);
          throwError();
        };

    assertThatThrownBy(transaction::commit)
        .isInstanceOfSatisfying(
            CommitOutcomeUnknownException.class,
            unknown -> assertThat(commitIds).containsExactly(unknown.getCommitId()));
  }

  @Test
  void errorInTheCallerBeforeTheCommitWasSentCancelsIt() {
    Transaction transaction = beginBlockingWrite();
    scheduler.onPoll = HeapShortageTest::throwError;

    assertThatThrownBy(transaction::commit).isInstanceOf(OutOfMemoryError.class);

    scheduler.runDueTasks();
    server.expectNothing();
  }

  private Transaction beginBlockingWrite() {
    return BlockingTransactions.wrapSnapshot(core, begin()).store(X, new byte[1]);
  }

  private static void throwError() {
    throw new OutOfMemoryError("injected");
  }

  private void failDuringInvalidation() {
    onWatermarkPublished = HeapShortageTest::throwError;
    invalidate(20, X);
    onWatermarkPublished = () -> {};
    assertThat(connections.getFirst().isClosed()).isTrue();
  }

  private void acceptNextConnection() {
    welcome(Verdict.RESUME, expectNextHello().position().tid());
    server.answerLastPing();
  }
}
