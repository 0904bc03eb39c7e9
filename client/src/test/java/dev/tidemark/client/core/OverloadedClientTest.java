package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Isolation;
import dev.tidemark.client.Priority;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.blocking.BlockingClient;
import dev.tidemark.client.blocking.BlockingTransactions;
import dev.tidemark.client.blocking.Listeners;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.WaitQueue;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Load;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which transactions an overloaded client refuses. */
class OverloadedClientTest extends ScriptedSession {
  /** Ends a call of {@code run} as soon as its request for a reservation reaches the server. */
  private static final class ReservationRequestedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private BlockingClient client;

  @BeforeEach
  void createClient() {
    client = createClient(Priority.NORMAL);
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
            } else if (request.message() instanceof Message.Reserve) {
              throw new ReservationRequestedException();
            }
          }
        };
  }

  @Test
  void firstMissIsRefusedWithoutARequest() throws Exception {
    overloadQueue(core.getLoadQueue());

    runOnNewThread(
        () -> {
          try (ReadTransaction reader = client.beginRead();
              Transaction writer = client.begin()) {
            assertThat(reader.load(X)).isNotEmpty();
            reader.prefetch(Y);
            assertRefused(() -> reader.load(Y));
            assertRefused(() -> reader.preload(1, Y));
            assertRefused(() -> writer.loadAll(X, Y));
            assertThat(reader.getStatistics().roundTripCount()).isZero();
          }
        });

    server.expectNothing();
  }

  @Test
  void threadThatHasLoadedBeforeIsNotRefused() throws Exception {
    runOnNewThread(
        () -> {
          loadObject(client, Y);
          overloadQueue(core.getLoadQueue());
          loadObject(client, Y + 1);
        });
  }

  @Test
  void newThreadThatHasOnlyUsedTheCacheIsRefused() throws Exception {
    overloadQueue(core.getLoadQueue());

    runOnNewThread(
        () -> {
          loadObject(client, X);
          idle(Duration.ofMillis(250));
          assertRefused(() -> loadObject(client, Y));
        });
  }

  @Test
  void firstMissOfAPooledThreadIsNotRefused() throws Exception {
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
  void batchPriorityIsNotRefused() throws Exception {
    overloadQueue(core.getLoadQueue());

    runOnNewThread(
        () -> {
          try (Transaction transaction = client.begin()) {
            assertThat(transaction.setPriority(Priority.BATCH).load(Y)).isNotEmpty();
          }
        });
    runOnNewThread(() -> loadObject(createClient(Priority.BATCH), Y + 1));
  }

  @Test
  void holderOfAReservationIsNotRefused() throws Exception {
    overloadQueue(core.getLoadQueue());

    runOnNewThread(
        () -> {
          WritableSnapshot snapshot = begin();
          snapshot.setReservationId(1);
          try (Transaction transaction = BlockingTransactions.wrapSnapshot(core, snapshot)) {
            BlockingTransactions.setCpuLimiter(transaction, core.getLoadQueue().limiter);
            assertThat(transaction.load(Y)).isNotEmpty();
          }
        });
  }

  @Test
  void reservationBehindAGrowingQueueIsRefusedWithoutARequest() throws Exception {
    overloadQueue(core.getReservationQueue());

    runOnNewThread(() -> assertRefused(this::updateContendedObject));
  }

  @Test
  void shortageOfCpusRefusesAlsoACachedRead() throws Exception {
    WaitQueue cpuQueue = new WaitQueue("a CPU", Duration.ZERO, scheduler.getNanos());
    overloadQueue(cpuQueue);

    runOnNewThread(
        () -> {
          try (ReadTransaction transaction = client.beginRead()) {
            BlockingTransactions.setCpuLimiter(transaction, cpuQueue.limiter);
            assertRefused(() -> transaction.load(X));
            assertRefused(() -> transaction.getStartTid(X));
            assertRefused(() -> transaction.loadAll(X));
          }
        });
  }

  /** Returns whether {@code begin} counts as a waiter until {@code reply} ends its wait. */
  private boolean isCountedInLoadQueue(Supplier<Transaction> begin, Runnable reply) {
    WaitQueue queue = core.getLoadQueue();
    overloadQueue(queue);
    queue.limiter.admitTransaction(true, false, scheduler.getNanos());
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
        queue.limiter.admitTransaction(readOnly, false, scheduler.getNanos());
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

  private static void runOnNewThread(Runnable action)
      throws ExecutionException, InterruptedException {
    FutureTask<Boolean> task = new FutureTask<>(action, true);
    Thread.ofPlatform().start(task);
    assertThat(task.get()).isTrue();
  }

  private BlockingClient createClient(Priority priority) {
    return new BlockingClient(
        core,
        new BlockingClient.Options(
            Isolation.SNAPSHOT, priority, Duration.ofMinutes(10), true, 1 << 20, Duration.ZERO),
        new Listeners(null, Runnable::run),
        () -> {});
  }
}
