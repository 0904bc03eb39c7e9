package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.Priority;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.Reservation;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.blocking.BlockingClient;
import dev.tidemark.client.blocking.BlockingTransactions;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.WaitQueue;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Load;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which transactions an overloaded client delays or refuses. */
class OverloadedClientTest extends ScriptedSession {
  /** Ends a call of {@code run} as soon as its request for a reservation reaches the server. */
  private static final class ReservationRequestedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** What {@link #overloadQueue} leaves. */
  private static final int OVERLOADED_QUEUE_LENGTH = 8 * 90;

  private boolean grantsReservations;
  private WaitQueue cpuQueue;
  private BlockingClient client;

  @BeforeEach
  void createClient() {
    cpuQueue = new WaitQueue(Duration.ZERO, scheduler::getNanos);
    client =
        BlockingTransactions.createClient(
            core,
            new BlockingClient.Options(
                Isolation.SNAPSHOT,
                Priority.NORMAL,
                Duration.ofMinutes(10),
                true,
                1 << 20,
                Duration.ZERO),
            cpuQueue.limiter);
    cacheVersion(X, 5);
    scheduler.onPoll =
        () -> {
          scheduler.runDueTasks();
          while (server.hasRequest()) {
            Request<Message> request = server.expect(Message.class);
            if (request.message() instanceof Load load) {
              replyOpen(new Request<>(request.id(), load), load.oids()[0], 5);
            } else if (request.message() instanceof Message.Vote) {
              long tid = core.getWatermark() + 1;
              invalidate(tid, X);
              server.reply(
                  request, new Message.Conflict(new long[] {X}, new long[] {tid}, false, tid));
            } else if (request.message() instanceof Message.Reserve && grantsReservations) {
              server.reply(request, new Message.Reserved(60_000, new long[0], 0));
            } else if (request.message() instanceof Message.Reserve) {
              throw new ReservationRequestedException();
            }
          }
        };
  }

  @Test
  void firstMissOfAReaderWaitsWithoutARequest() throws Exception {
    assertDelayed(core.getLoadQueue(), () -> client.read((ReadTransaction tx) -> tx.load(Y)));
  }

  @Test
  void writableTransactionThatOnlyReadsIsNotRefused() throws Exception {
    assertDelayed(core.getLoadQueue(), () -> client.run((Transaction tx) -> tx.loadAll(X, Y)));
  }

  @Test
  void transactionThatBecomesABatchAfterItsFirstMissIsNotRefused() throws Exception {
    assertDelayed(
        core.getLoadQueue(),
        () -> {
          try (Transaction transaction = client.begin()) {
            transaction.store(Y, transaction.load(Y)).setPriority(Priority.BATCH);
          }
        });
  }

  @Test
  void cachedReadAndPrefetchNeitherWaitNorSendARequest() throws Exception {
    overloadQueue(core.getLoadQueue());

    runOnNewThread(
        () -> {
          try (ReadTransaction reader = client.beginRead()) {
            assertThat(reader.load(X)).isNotEmpty();
            reader.prefetch(Y);
          }
        });

    server.expectNothing();
  }

  @Test
  void interruptEndsTheWaitForAdmission() throws Exception {
    overloadQueue(core.getLoadQueue());
    scheduler.onPoll = () -> {};

    runOnNewThread(
        () -> {
          Thread.currentThread().interrupt();
          assertThatThrownBy(() -> loadObject(client, Y)).hasMessageContaining("Interrupted");
        });
  }

  @Test
  void threadThatHasLoadedBeforeIsNotDelayed() throws Exception {
    assertDelayed(
        core.getLoadQueue(),
        () -> {
          loadObject(client, Y);
          for (int count = 0; count < OVERLOADED_QUEUE_LENGTH; count++) {
            core.getLoadQueue().startWait(scheduler.getNanos());
          }
          loadObject(client, Y + 1);
        });
  }

  @Test
  void newThreadThatHasOnlyUsedTheCacheIsDelayed() throws Exception {
    assertDelayed(
        core.getLoadQueue(),
        () -> {
          loadObject(client, X);
          idle(Duration.ofMillis(250));
          loadObject(client, Y);
        });
  }

  @Test
  void firstMissOfAPooledThreadIsNotDelayed() throws Exception {
    runOnNewThread(
        () -> {
          loadObject(client, X);
          overloadQueue(core.getLoadQueue());
          loadObject(client, Y);
        });
  }

  @Test
  void firstReservationOfAPooledThreadIsRequested() throws Exception {
    runOnNewThread(
        () -> {
          loadObject(client, Y);
          overloadQueue(core.getReservationQueue());
          assertThatThrownBy(this::updateContendedObject)
              .isInstanceOf(ReservationRequestedException.class);
        });
  }

  @Test
  void waitForTheLatestSnapshotIsNotInTheLoadQueue() {
    assertThat(isCountedInLoadQueue(client::beginLatest, server::answerLastPing)).isFalse();
  }

  @Test
  void waitForACommitIsNotInTheLoadQueue() {
    long tid = core.getWatermark() + 1;

    assertThat(
            isCountedInLoadQueue(
                () -> client.beginAtLeast(tid),
                () -> {
                  invalidate(tid, X);
                  server.answerLastPing();
                }))
        .isFalse();
  }

  @Test
  void reservationOfABatchIsRequested() throws Exception {
    overloadQueue(core.getReservationQueue());

    runOnNewThread(
        () ->
            assertThatThrownBy(
                    () ->
                        client.run(
                            (Transaction transaction) -> {
                              transaction.store(X, transaction.load(X)).setPriority(Priority.BATCH);
                            }))
                .isInstanceOf(ReservationRequestedException.class));
  }

  @Test
  void holderOfAReservationIsNotDelayed() throws Exception {
    Transaction conflicted = client.begin();
    conflicted.store(X, conflicted.load(X));
    assertThatThrownBy(conflicted::commit).isInstanceOf(ConflictException.class);
    grantsReservations = true;
    try (Reservation reservation = client.reserve(conflicted).orElseThrow()) {
      overloadQueue(core.getLoadQueue());

      runOnNewThread(
          () -> {
            try (Transaction transaction = reservation.begin()) {
              assertThat(transaction.load(Y)).isNotEmpty();
            }
          });
    }
  }

  @Test
  void reservationBehindAGrowingQueueIsRefusedWithoutARequest() throws Exception {
    overloadQueue(core.getReservationQueue());

    runOnNewThread(() -> assertRefused(this::updateContendedObject));
  }

  @Test
  void shortageOfCpusDelaysAlsoACachedRead() throws Exception {
    assertDelayed(cpuQueue, () -> loadObject(client, X));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedWriterHasTheLatestSnapshot(boolean waitsForCpu) throws Exception {
    WaitQueue queue = waitsForCpu ? cpuQueue : core.getLoadQueue();
    overloadQueue(queue);
    FutureTask<Long> task = new FutureTask<>(() -> client.run(Transaction::getSnapshotTid));
    waitUntilDelayed(queue, task);
    long tid = core.getWatermark() + 1;

    invalidate(tid, X);
    drainQueue(queue);

    assertThat(task.get(1, TimeUnit.MINUTES)).isEqualTo(tid);
  }

  /** Asserts that {@code action} sends nothing until {@code queue} is short, and then succeeds. */
  private void assertDelayed(WaitQueue queue, Runnable action) throws Exception {
    overloadQueue(queue);
    FutureTask<Boolean> task = new FutureTask<>(action, true);
    waitUntilDelayed(queue, task);
    server.expectNothing();

    drainQueue(queue);

    assertThat(task.get(1, TimeUnit.MINUTES)).isTrue();
  }

  /** Starts {@code task}, and returns once its thread is parked as a waiter of {@code queue}. */
  private static void waitUntilDelayed(WaitQueue queue, FutureTask<?> task) throws Exception {
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (!queue.limiter.hasWaiters() || thread.getState() != Thread.State.WAITING) {
      if (task.isDone()) {
        fail("The transaction was not delayed, and returned %s", task.get(1, TimeUnit.MINUTES));
      }
      Thread.sleep(1);
    }
  }

  private static void drainQueue(WaitQueue queue) {
    for (int count = 0; count < OVERLOADED_QUEUE_LENGTH; count++) {
      queue.endWait(false, 0);
    }
  }

  /** Returns whether {@code begin} counts as a waiter until {@code reply} ends its wait. */
  private boolean isCountedInLoadQueue(Supplier<Transaction> begin, Runnable reply) {
    WaitQueue queue = core.getLoadQueue();
    overloadQueue(queue);
    queue.limiter.tryAdmitTransaction(true, false, scheduler.getNanos());
    assertThat(queue.limiter.isAtLimit(true)).isTrue();
    while (queue.limiter.isAtLimit(true)) {
      queue.endWait(false, 0);
    }
    List<Boolean> atLimitSamples = new ArrayList<>();
    scheduler.onPoll =
        () -> {
          scheduler.runDueTasks();
          if (atLimitSamples.isEmpty()) {
            atLimitSamples.add(queue.limiter.isAtLimit(true));
            reply.run();
            scheduler.runDueTasks();
          }
        };
    begin.get().close();
    return atLimitSamples.getFirst();
  }

  private void updateContendedObject() {
    client.run(
        (Transaction transaction) -> {
          transaction.store(X, transaction.load(X));
        });
  }

  /** Lets readers and writers arrive ten times faster than their loads end, for 4 s. */
  private void overloadQueue(WaitQueue queue) {
    for (int period = 0; period < 8; period++) {
      for (int index = 0; index < 100; index++) {
        boolean readOnly = index % 2 == 0;
        queue.limiter.tryAdmitTransaction(readOnly, false, scheduler.getNanos());
        queue.startWait(scheduler.getNanos());
        if (index < 10) {
          queue.endWait(true, Duration.ofSeconds(1).toNanos());
          queue.limiter.recordWork(readOnly, 10);
        }
      }
      idle(Duration.ofMillis(500));
    }
  }

  private static void assertRefused(Runnable read) {
    assertThatThrownBy(read::run)
        .isInstanceOfSatisfying(
            UnavailableException.class, e -> assertThat(e.getRetryAfter()).isPositive())
        .hasMessageContaining("The client is overloaded");
  }

  private static void loadObject(BlockingClient reader, long oid) {
    try (ReadTransaction transaction = reader.beginRead()) {
      assertThat(transaction.load(oid)).isNotEmpty();
    }
  }

  private static void runOnNewThread(Runnable action) throws Exception {
    FutureTask<Boolean> task = new FutureTask<>(action, true);
    Thread.ofPlatform().daemon().start(task);
    assertThat(task.get(1, TimeUnit.MINUTES)).isTrue();
  }
}
