package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static dev.tidemark.testkit.client.Texts.encode;
import static dev.tidemark.testkit.client.Texts.readLatestText;
import static dev.tidemark.testkit.client.Texts.storeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.Change;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.ObjectReader;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.TransactionFunction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Application code that the client calls, and that fails or calls the client again. */
class CallbacksTest {
  private static EmbeddedServer server;
  private static TidemarkClient client;
  private long oid;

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

  @BeforeEach
  void createObject() {
    oid = createText(client, "initial");
  }

  @Test
  void runIsRefusedInsideABodyOrABeforeCommitHook() {
    assertThatThrownBy(() -> client.run(_ -> runStore("nested")))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("runIndependently");
    assertThatThrownBy(() -> client.run(tx -> tx.beforeCommit(() -> runStore("nested"))))
        .isInstanceOf(IllegalStateException.class);
    assertThat(readLatestText(client, oid)).isEqualTo("initial");

    runStore("later");
    assertThat(readLatestText(client, oid)).isEqualTo("later");
  }

  @Test
  void aRecursionThatOverflowsItsStackInACacheMissLeavesTheClientUsable() throws Exception {
    // An overflow while the JDK initializes its stack trace classes would break the test report.
    var _ = new Exception().getStackTrace();
    FutureTask<Void> recursion =
        new FutureTask<>(
            () -> {
              try (ReadTransaction snapshot = client.beginRead()) {
                snapshot.setCacheAdmission(false);
                assertThatThrownBy(() -> loadRecursively(snapshot, oid + 1_000_000))
                    .isInstanceOf(StackOverflowError.class);
              }
              return null;
            });
    Thread.ofPlatform().stackSize(256 << 10).start(recursion);
    recursion.get();

    runStore("later");
    assertThat(readLatestText(client, oid)).isEqualTo("later");
    assertThat(client.getStatistics().reconnectionCount()).isZero();
  }

  private static int loadRecursively(ReadTransaction snapshot, long absentOid) {
    return snapshot.exists(absentOid) ? 0 : 1 + loadRecursively(snapshot, absentOid + 1);
  }

  @Test
  void listenerOccupiesNoCarrierOfVirtualThreads() {
    CompletableFuture<Thread> listenerThread = new CompletableFuture<>();
    InvalidationListener listener =
        new InvalidationListener() {
          @Override
          public void onCommit(Change change) {
            listenerThread.complete(Thread.currentThread());
          }

          @Override
          public void onGap(long previousTid, long lastTid) {
            listenerThread.complete(Thread.currentThread());
          }

          @Override
          public void onReset(long cacheGeneration, long lastTid) {}
        };
    client.addListener(listener);
    runStore("next");
    Thread thread = listenerThread.join();
    client.removeListener(listener);

    assertThat(thread.isVirtual()).isFalse();
    assertThat(thread.isDaemon()).isTrue();
  }

  @Test
  void runIsAllowedAfterTheOuterCommitOrOnRequest() {
    client.run(tx -> tx.store(oid, encode("outer")).afterCommit(_ -> runStore("hook")));
    assertThat(readLatestText(client, oid)).isEqualTo("hook");

    client.run(_ -> client.runIndependently(tx -> tx.store(oid, encode("independent"))));
    assertThat(readLatestText(client, oid)).isEqualTo("independent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readIsNotRepeatedAfterItsBodyHasCommitted(boolean runsInInnerRead) {
    for (TidemarkException failure :
        List.of(new UnavailableException("injected"), new SnapshotTooOldException("injected"))) {
      List<Transaction> commits = new ArrayList<>();
      TransactionFunction<ReadTransaction, Boolean> body =
          _ -> {
            commits.add(runsInInnerRead ? client.read(_ -> runStore("inner")) : runStore("nested"));
            if (commits.size() == 1) {
              throw failure;
            }
            return true;
          };

      assertThatThrownBy(() -> client.read(body))
          .isExactlyInstanceOf(TidemarkException.class)
          .hasMessageContaining("stay saved")
          .hasCause(failure);
      assertThat(commits).hasSize(1);
    }
  }

  @Test
  void readIsRepeatedAfterAnIndependentRunAndAfterTheRunsOfAnOuterRead() {
    AtomicInteger attemptCount = new AtomicInteger();
    TransactionFunction<ReadTransaction, Boolean> innerBody =
        _ -> {
          client.runIndependently(tx -> tx.store(oid, encode("independent")));
          if (attemptCount.incrementAndGet() == 1) {
            throw new UnavailableException("injected");
          }
          return true;
        };

    client.read(
        _ -> {
          runStore("outer");
          return client.read(innerBody);
        });

    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void errorFromAnAfterCommitHookFailsNeitherTheCommitNorLaterHooks() {
    List<Long> hookTids = new CopyOnWriteArrayList<>();
    long tid =
        client
            .begin()
            .store(oid, encode("saved"))
            .afterCommit(_ -> throwError())
            .afterCommit(hookTids::add)
            .commit();

    assertThat(hookTids).containsExactly(tid);
  }

  @Test
  void errorFromABeforeCommitHookEndsTheTransaction() {
    Transaction transaction =
        client.begin().store(oid, encode("partial")).beforeCommit(CallbacksTest::throwError);
    assertThatThrownBy(transaction::commit).isInstanceOf(LinkageError.class);

    assertThatThrownBy(transaction::commit).isInstanceOf(IllegalStateException.class);
    assertThat(readLatestText(client, oid)).isEqualTo("initial");
  }

  @Test
  void failingCommitIdObserverFailsOnlyItsCommit() {
    assertThatThrownBy(
            () ->
                client.run(tx -> tx.store(oid, encode("new")).observeCommitIds(_ -> throwError())))
        .hasMessageContaining("nothing was saved");

    assertThat(readLatestText(client, oid)).isEqualTo("initial");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listenerKeepsReceivingAfterAnErrorOrAnInterrupt(boolean interrupt) {
    List<Long> deliveredTids = new CopyOnWriteArrayList<>();
    InvalidationListener listener =
        new InvalidationListener() {
          @Override
          public void onCommit(Change change) {
            deliveredTids.add(change.tid());
            onWatermark(change.tid());
          }

          @Override
          public void onWatermark(long tid) {
            if (interrupt) {
              Thread.currentThread().interrupt();
            } else {
              throwError();
            }
          }

          @Override
          public void onGap(long previousTid, long lastTid) {}

          @Override
          public void onReset(long cacheGeneration, long lastTid) {}
        };
    client.addListener(listener);
    for (int count = 0; count < 3; count++) {
      long tid = storeText(client, oid, "changed");
      await().atMost(Duration.ofSeconds(30)).until(() -> deliveredTids.contains(tid));
    }
    client.removeListener(listener);

    assertThat(deliveredTids).hasSize(3);
  }

  @Test
  void cacheMemoryCannotBeReadAfterItsCallback() {
    ByteBuffer retained = client.read(tx -> tx.read(oid, (_, data) -> data));

    assertThatThrownBy(retained::get).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void cacheMemoryCannotBeReadByAnotherThread() {
    ObjectReader<Throwable> reader =
        (_, data) -> CompletableFuture.supplyAsync(() -> catchThrowable(data::get)).join();

    Throwable failure = client.read(tx -> tx.read(oid, reader));

    assertThat(failure).isInstanceOf(WrongThreadException.class);
  }

  @Test
  void retainedBufferOfAMissKeepsItsBytes() {
    try (TidemarkClient reader = server.createClientBuilder().connect()) {
      ByteBuffer retained = reader.read(tx -> tx.read(oid, (_, data) -> data));
      storeText(reader, oid, "changed");
      assertThat(readLatestText(reader, createText(client, "another"))).isEqualTo("another");

      assertThat(retained).isEqualTo(ByteBuffer.wrap(encode("initial")));
    }
  }

  private Transaction runStore(String text) {
    return client.run(tx -> tx.store(oid, encode(text)));
  }

  private static void throwError() {
    throw new LinkageError("injected by the test");
  }
}
