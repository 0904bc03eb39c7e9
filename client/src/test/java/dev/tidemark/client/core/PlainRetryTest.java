package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.Priority;
import dev.tidemark.client.Reservation;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.blocking.BlockingClient;
import dev.tidemark.client.blocking.Listeners;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reservations for retry loops of {@code begin} and {@code commit}. */
class PlainRetryTest extends ScriptedSession {
  private static final long FIRST_OID = 100;
  private static final long UNRELATED_OID = 900;
  private static final int LARGE_COUNT = 20;

  /** What the server has received, and each {@code begin} that has returned. */
  private final List<String> events = new ArrayList<>();

  private BlockingClient client;
  private Message reservationReply = new Reserved(60_000, new long[0], 0);
  private boolean savesReservedVotes = true;
  private boolean isContended;
  private long heldId;
  private boolean withholdsGrants;
  private Request<Message> withheldRequest;
  private long grantWaitMillis;

  @BeforeEach
  void createClient() {
    client = createClient(true);
    scheduler.onPoll = this::answerRequests;
  }

  @Test
  void thirdBeginOfALoopReservesAfterTheBackoff() {
    repeatAttempts(
        3,
        _ -> {
          runAttempt(tx -> storeObjects(tx, FIRST_OID, 1));
          idle(Duration.ofSeconds(1));
        });

    assertEvents("begin conflict begin conflict reserve begin saved");
  }

  @Test
  void savedRetryEndsTheSequence() {
    repeatAttempts(4, _ -> runAttempt(tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT)));

    assertEvents("begin conflict begin conflict reserve begin saved begin conflict");
  }

  @Test
  void conflictsOfDifferentTransactionsReserveNothing() {
    repeatAttempts(
        3, index -> runAttempt(tx -> storeObjects(tx, FIRST_OID + 10L * index, LARGE_COUNT)));

    assertEvents("begin conflict begin conflict begin conflict");
  }

  @Test
  void beginFromAnotherCallSiteReservesNothing() {
    repeatAttempts(
        3,
        _ -> {
          runAttempt(tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT));
          client.begin().close();
          events.add("unrelated");
        });

    assertEvents("begin conflict unrelated begin conflict unrelated reserve begin saved unrelated");
  }

  @Test
  void callSiteThatAlternatesBetweenTransactionsIsNoRetryLoop() {
    repeatAttempts(
        6, index -> runAttempt(tx -> storeObjects(tx, FIRST_OID, index % 2 == 0 ? 1 : 0)));

    assertEvents("begin conflict begin begin conflict begin begin conflict begin");
  }

  @Test
  void otherTransactionFromTheSameCallSiteReleasesAtItsFirstAccess() {
    runAfterTwoConflicts(
        tx -> {
          tx.store(UNRELATED_OID, new byte[1]);
          assertEvents("reserve begin release");
        });

    assertEvents("conflict");
  }

  @Test
  void voteWithOtherTargetsReleasesFirst() {
    runAfterTwoConflicts(tx -> storeObjects(tx, FIRST_OID, 2));

    assertEvents("reserve begin release conflict");
  }

  @Test
  void unusedTransactionReleasesAfter100Milliseconds() {
    runAfterTwoConflicts(
        _ -> {
          scheduler.advance(Duration.ofMillis(99));
          assertEvents("reserve begin");
          scheduler.advance(Duration.ofMillis(1));
          assertEvents("release");
        });
  }

  @Test
  void closeAndAbortRelease() {
    for (Consumer<Transaction> end :
        List.<Consumer<Transaction>>of(Transaction::close, Transaction::abort)) {
      runAfterTwoConflicts(
          tx -> {
            end.accept(tx);
            assertEvents("reserve begin release");
          },
          false);
    }
  }

  @Test
  void attemptThatOutlastsItsReservationStartsANewSequence() {
    savesReservedVotes = false;
    repeatAttempts(
        5,
        index ->
            runAttempt(
                tx -> {
                  storeObjects(tx, FIRST_OID, LARGE_COUNT);
                  scheduler.advance(Duration.ofMillis(index == 2 ? 120 : 10));
                }));

    assertEvents(
        "begin conflict begin conflict reserve begin release conflict begin conflict"
            + " reserve begin conflict release");
  }

  @Test
  void refusedReservationDoesNotFailBegin() {
    reservationReply = new Refused(ErrorCode.QUEUE_TIMEOUT, "overloaded", 500);
    runAfterTwoConflicts(tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT));

    assertEvents("reserve release begin conflict");
  }

  @Test
  void retryOnAnotherThreadConsumesTheReservationOfTheSecondConflict() {
    repeatAttempts(3, _ -> runOnNewThread(LARGE_COUNT));

    assertEvents("begin conflict begin conflict reserve begin saved");
  }

  @Test
  void unrelatedVoteLeavesThatReservationAndAnAbandonedOneIsReleased() {
    repeatAttempts(2, _ -> runOnNewThread(LARGE_COUNT));
    runAttempt(tx -> storeObjects(tx, UNRELATED_OID, LARGE_COUNT));
    assertEvents("begin conflict begin conflict reserve begin conflict");

    scheduler.advance(Duration.ofMillis(100));
    assertEvents("release");
  }

  @Test
  void smallTransactionsOfDifferentThreadsAreNoRetries() {
    repeatAttempts(3, _ -> runOnNewThread(7));

    assertEvents("begin conflict begin conflict begin conflict");
  }

  @Test
  void noLockIsHeldDuringALongBackoffBetweenThreads() {
    repeatAttempts(
        3,
        _ -> {
          runOnNewThread(LARGE_COUNT);
          scheduler.advance(Duration.ofMillis(101));
          invalidate(core.getWatermark() + 1, UNRELATED_OID);
        });

    assertEvents("begin conflict begin conflict begin conflict");
  }

  @Test
  void longBackoffWithoutCommitsBetweenThreadsReservesNothing() {
    repeatAttempts(
        3,
        _ -> {
          runOnNewThread(LARGE_COUNT);
          scheduler.advance(Duration.ofMillis(101));
        });

    assertEvents("begin conflict begin conflict begin conflict");
  }

  @Test
  void holdOfAnUnownedReservationExcludesTheBackoff() {
    runOnNewThread(LARGE_COUNT);
    scheduler.advance(Duration.ofMillis(100));
    runOnNewThread(LARGE_COUNT);
    scheduler.advance(Duration.ofMillis(99));
    assertEvents("begin conflict begin conflict reserve");

    scheduler.advance(Duration.ofMillis(1));
    assertEvents("release");
  }

  @Test
  void beginWaitsForTheGrantAtMostTwiceTheLastAttemptPlus100Milliseconds() {
    withholdGrants();
    repeatAttempts(
        3,
        index ->
            runAttempt(
                tx -> {
                  if (index < 2) {
                    storeObjects(tx, FIRST_OID, 1);
                    scheduler.advance(Duration.ofMillis(20));
                  }
                }));

    assertEvents("begin conflict begin conflict reserve release begin");
    assertThat(grantWaitMillis).isEqualTo(140);
  }

  @Test
  void failingVoteWaitsForTheGrantAtMost100MillisecondsAfterAnInstantAttempt() {
    withholdGrants();
    repeatAttempts(2, _ -> runOnNewThread(LARGE_COUNT));

    assertEvents("begin conflict begin conflict reserve release");
    assertThat(grantWaitMillis).isEqualTo(100);
  }

  @Test
  void loopReservesAgainAfterAGrantTimeout() {
    withholdGrants();
    repeatAttempts(
        4,
        index -> {
          withholdsGrants = index < 3;
          runAttempt(tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT));
        });

    assertEvents(
        "begin conflict begin conflict reserve release begin conflict reserve begin saved");
  }

  @Test
  void loopPassesAQueueThatIsLongerThanItsFirstTimeout() {
    scheduler.onPoll =
        () -> {
          withholdsGrants = true;
          answerRequests();
          for (int millis = 0; withheldRequest != null && heldId != 0; millis++) {
            if (millis == 3_000) {
              server.reply(withheldRequest, reservationReply);
              withheldRequest = null;
              return;
            }
            scheduler.advance(Duration.ofMillis(1));
            server.answerLastPing();
            answerRequests();
          }
        };

    repeatAttempts(5, _ -> runAttempt(tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT)));

    assertEvents(
        "begin conflict begin conflict reserve release begin conflict"
            + " reserve release begin conflict reserve begin saved");
  }

  @Test
  void remoteVotesAtOneSnapshotCountAsOneAttempt() {
    long[] snapshotTid = {core.getWatermark()};
    Consumer<Transaction> body =
        tx -> {
          InternalTransaction.fromTransaction(tx).markAsRemoteAttempt(snapshotTid[0], 0);
          storeObjects(tx, FIRST_OID, LARGE_COUNT);
        };
    repeatAttempts(3, _ -> runAttempt(body));
    assertEvents("begin conflict begin conflict begin conflict");

    snapshotTid[0] = core.getWatermark();
    runAttempt(body);
    assertEvents("begin conflict reserve");
    runAttempt(body);
    assertEvents("begin saved");
  }

  @ParameterizedTest
  @CsvSource({"20, ''", "1450, ' reserve'"})
  void remoteAttemptReservesOnlyIfItBeganSoonAfterTheConflict(long ageMillis, String lastEvents) {
    Consumer<Transaction> body =
        tx -> {
          InternalTransaction.fromTransaction(tx)
              .markAsRemoteAttempt(core.getWatermark(), Duration.ofMillis(ageMillis).toNanos());
          storeObjects(tx, FIRST_OID, LARGE_COUNT);
        };
    runAttempt(body);
    idle(Duration.ofMillis(1500));
    runAttempt(body);

    assertEvents("begin conflict begin conflict" + lastEvents);
  }

  @Test
  void explicitReservationReplacesTheImplicitOne() {
    repeatAttempts(
        3,
        index -> {
          Transaction conflicted = runAttempt(tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT));
          if (index == 1) {
            try (Reservation reservation = client.reserve(conflicted).orElseThrow()) {
              storeObjects(reservation.begin(), FIRST_OID, LARGE_COUNT).commit();
            }
          }
        });

    assertEvents("begin conflict begin conflict reserve saved begin conflict");
  }

  @Test
  void clientWithoutReservationsTakesNone() {
    client = createClient(false);
    repeatAttempts(3, _ -> runAttempt(tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT)));

    assertEvents("begin conflict begin conflict begin conflict");
  }

  @Test
  void runReservesAfterOneConflictOnAContendedObject() {
    isContended = true;

    client.run(tx -> storeObjects(tx, FIRST_OID, 1));

    assertEvents("conflict reserve saved");
  }

  @Test
  void retryWaitIncludesARefusedReservation() {
    reservationReply = new Refused(ErrorCode.QUEUE_TIMEOUT, "overloaded", 1);
    scheduler.onPoll =
        () -> {
          if (events.equals(List.of("conflict"))) {
            scheduler.advance(Duration.ofMillis(400));
          }
          answerRequests();
        };
    List<Duration> retryWaits = new ArrayList<>();

    client.run(
        tx -> {
          retryWaits.add(tx.getStatistics().retryWait());
          if (retryWaits.size() == 1) {
            storeObjects(tx, FIRST_OID, LARGE_COUNT);
          }
        });

    assertThat(retryWaits).containsExactly(Duration.ZERO, Duration.ofMillis(400));
  }

  private BlockingClient createClient(boolean reservations) {
    return new BlockingClient(
        core,
        new BlockingClient.Options(
            Isolation.SNAPSHOT,
            Priority.NORMAL,
            Duration.ofMinutes(10),
            reservations,
            1 << 20,
            Duration.ZERO),
        new Listeners(null, Runnable::run),
        () -> {});
  }

  /** Leaves each {@code Reserve} unanswered, and advances the clock until it is released. */
  private void withholdGrants() {
    withholdsGrants = true;
    scheduler.onPoll =
        () -> {
          answerRequests();
          while (withholdsGrants && heldId != 0) {
            assertThat(++grantWaitMillis).as("grantWaitMillis").isLessThan(1000);
            scheduler.advance(Duration.ofMillis(1));
            answerRequests();
          }
        };
  }

  private void runAfterTwoConflicts(Consumer<Transaction> body) {
    runAfterTwoConflicts(body, true);
  }

  /** Runs {@code body} in the third iteration of a loop, with the earlier events discarded. */
  private void runAfterTwoConflicts(Consumer<Transaction> body, boolean commits) {
    repeatAttempts(
        3,
        index -> {
          answerRequests();
          events.clear();
          runAttempt(
              index < 2 ? tx -> storeObjects(tx, FIRST_OID, LARGE_COUNT) : body,
              index < 2 || commits);
        });
  }

  private static void repeatAttempts(int attemptCount, IntConsumer attempt) {
    for (int index = 0; index < attemptCount; index++) {
      attempt.accept(index);
    }
  }

  private void runOnNewThread(int objectCount) {
    CompletableFuture.runAsync(
            () -> runAttempt(tx -> storeObjects(tx, FIRST_OID, objectCount)),
            Thread::startVirtualThread)
        .join();
  }

  private Transaction runAttempt(Consumer<Transaction> body) {
    return runAttempt(body, true);
  }

  private Transaction runAttempt(Consumer<Transaction> body, boolean commits) {
    Transaction transaction = client.begin();
    try (transaction) {
      answerRequests();
      events.add("begin");
      body.accept(transaction);
      if (commits) {
        transaction.commit();
      }
    } catch (ConflictException _) {
      // The events record it.
    }
    return transaction;
  }

  private static Transaction storeObjects(Transaction transaction, long firstOid, int count) {
    LongStream.range(firstOid, firstOid + count)
        .forEach(oid -> transaction.store(oid, new byte[1]));
    return transaction;
  }

  /** Plays a server on which every vote without a reservation conflicts. */
  private void answerRequests() {
    scheduler.runDueTasks();
    while (server.hasRequest()) {
      Request<Message> request = server.expect(Message.class);
      if (request.message() instanceof Reserve reserve) {
        boolean isRelease = reserve.getOidCount() == 0;
        events.add(isRelease ? "release" : "reserve");
        heldId = isRelease ? 0 : reserve.reservationId();
        if (!isRelease && !withholdsGrants) {
          server.reply(request, reservationReply);
        } else if (!isRelease) {
          withheldRequest = request;
        }
      } else if (request.message() instanceof Vote vote) {
        long[] oids = {vote.writes().getFirst().oid()};
        long tid = core.getWatermark() + 1;
        boolean isSaved = savesReservedVotes && heldId != 0 && vote.reservationId() == heldId;
        events.add(isSaved ? "saved" : "conflict");
        invalidate(tid, oids);
        server.reply(
            request,
            isSaved
                ? new Saved(tid)
                : new Conflict(oids, new long[] {tid}, false, tid, List.of(), isContended));
      }
    }
  }

  /** Compares and discards the events so far. */
  private void assertEvents(String expected) {
    answerRequests();
    assertThat(String.join(" ", events)).isEqualTo(expected);
    events.clear();
  }
}
