package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.Reservation;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions that lose every attempt to a small edit, unless a reservation delays the edit. */
class LongTransactionTest {
  private static final int BATCH_SIZE = 20_000;
  private static final byte[] DATA = {1};

  private static EmbeddedServer server;
  private TidemarkClient batch;
  private TidemarkClient editor;

  @BeforeAll
  static void startServer() {
    server = EmbeddedServer.start(Map.of("commit.reservation_timeout", "1m"));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void connectClients() {
    batch = server.createClientBuilder().connect();
    editor = server.createClientBuilder().connect();
  }

  @AfterEach
  void closeClients() {
    batch.close();
    editor.close();
  }

  @Test
  void batchOfObjectsWinsItsSecondAttempt() {
    long firstOid = createObjects(BATCH_SIZE);
    int[] editCount = {0};
    int attemptCount =
        runBesideEdits(
            transaction ->
                listOids(firstOid, BATCH_SIZE).forEach(oid -> transaction.store(oid, DATA)),
            edit -> edit.store(firstOid + BATCH_SIZE - ++editCount[0], DATA));
    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void serializableReadsAreReservedWithoutDelayingOtherReadChecks() {
    long firstOid = createObjects(12);
    int attemptCount =
        runBesideEdits(
            transaction -> {
              transaction.setIsolation(Isolation.SERIALIZABLE).store(firstOid + 10, DATA);
              transaction.loadAll(listOids(firstOid, 10).toArray());
              editor.run(other -> other.checkCurrent(firstOid).store(firstOid + 11, DATA));
            },
            edit -> edit.store(firstOid + 1, DATA));
    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void deleteWinsAgainstNewReferences() {
    long firstOid = createObjects(10);
    int attemptCount =
        runBesideEdits(
            transaction -> listOids(firstOid, 10).forEach(transaction::delete),
            edit -> {
              if (edit.exists(firstOid)) {
                edit.create(DATA, firstOid);
              }
            });
    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void batchOfKeysWinsItsSecondAttemptAndDelaysNoOtherKey() {
    MapHandle map = createMap();
    int attemptCount =
        runBesideEdits(
            transaction -> {
              IntStream.range(0, BATCH_SIZE).forEach(key -> putKey(transaction, map, key));
              editor.run(
                  other -> {
                    putKey(other, map, BATCH_SIZE);
                  });
            },
            edit -> putKey(edit, map, BATCH_SIZE - 1));
    assertThat(attemptCount).isEqualTo(2);
  }

  @Test
  void checkedRangeWinsAgainstInserts() {
    MapHandle map = createMap();
    int[] editCount = {0};
    int attemptCount =
        runBesideEdits(
            transaction -> {
              openMap(transaction, map).checkCurrent(new KeyInterval(toKey(1), toKey(100)));
              putKey(transaction, map, 0);
            },
            edit -> putKey(edit, map, ++editCount[0]));
    assertThat(attemptCount).isEqualTo(3);
  }

  @Test
  void batchWhoseKeysChangeInEachAttemptWinsItsThird() {
    MapHandle map = createMap();
    int[] firstKey = {0};
    int attemptCount =
        runBesideEdits(
            transaction -> {
              firstKey[0] += 100;
              IntStream.range(0, 10)
                  .forEach(index -> putKey(transaction, map, firstKey[0] + index));
            },
            edit -> putKey(edit, map, firstKey[0]));
    assertThat(attemptCount).isEqualTo(3);
  }

  @Test
  void explicitReservationNamesWhatChangedAndEndsWhenClosed() {
    long oid = createObjects(2);
    Transaction conflicted = batch.begin().store(oid, DATA).store(oid + 1, DATA);
    editor.run(edit -> edit.store(oid + 1, DATA));
    assertThatThrownBy(conflicted::commit).isInstanceOf(ConflictException.class);

    CompletableFuture<?> waitingEdit;
    try (Reservation reservation = batch.reserve(conflicted).orElseThrow()) {
      assertThat(reservation.getChangedOids()).containsExactly(oid + 1);
      waitingEdit = startEdit(edit -> edit.store(oid, DATA));
      await().during(Duration.ofMillis(200)).until(() -> !waitingEdit.isDone());
    }
    await().until(waitingEdit::isDone);
    waitingEdit.join();
  }

  @Test
  void conflictAndGrantBringTheCurrentVersions() {
    long oid = createObjects(2);
    Transaction conflicted = batch.begin().store(oid, DATA).store(oid + 1, DATA);
    long firstTid = editor.begin().store(oid, new byte[] {2}).commit();
    assertThatThrownBy(conflicted::commit).isInstanceOf(ConflictException.class);
    long missCount = batch.getStatistics().missCount();
    try (Transaction retry = batch.begin()) {
      assertThat(retry.load(oid)).containsExactly(2);
      assertThat(retry.getStartTid(oid)).isEqualTo(firstTid);
    }

    editor.begin().store(oid + 1, new byte[] {3}).commit();
    try (Reservation reservation = batch.reserve(conflicted).orElseThrow();
        Transaction retry = reservation.begin()) {
      assertThat(retry.load(oid + 1)).containsExactly(3);
    }
    assertThat(batch.getStatistics().missCount()).isEqualTo(missCount);
  }

  @Test
  void concurrentCreatesWasteNoOids() {
    int threadCount = 200;
    long firstOid = batch.claimOids(0);
    CountDownLatch started = new CountDownLatch(threadCount);
    List<CompletableFuture<Long>> oids =
        IntStream.range(0, threadCount)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> {
                          started.countDown();
                          await().pollDelay(Duration.ZERO).until(() -> started.getCount() == 0);
                          return batch.allocateOids(1);
                        },
                        Thread::startVirtualThread))
            .toList();
    assertThat(oids.stream().map(CompletableFuture::join))
        .containsExactlyInAnyOrderElementsOf(listOids(firstOid, threadCount).boxed().toList());
  }

  /** Runs {@code body}, and {@code edit} during each attempt. Returns the number of attempts. */
  private int runBesideEdits(Consumer<Transaction> body, Consumer<Transaction> edit) {
    List<CompletableFuture<?>> edits = new ArrayList<>();
    batch.run(
        transaction -> {
          assertThat(edits).hasSizeLessThan(3);
          body.accept(transaction);
          edits.add(startEdit(edit));
          // An edit that has not ended by then waits for the reservation.
          CompletableFuture.anyOf(edits.getLast())
              .completeOnTimeout(null, edits.size() == 1 ? 60 : 2, TimeUnit.SECONDS)
              .join();
        });
    edits.forEach(CompletableFuture::join);
    return edits.size();
  }

  private CompletableFuture<?> startEdit(Consumer<Transaction> edit) {
    editor.beginLatest().close();
    return CompletableFuture.runAsync(
        () ->
            editor.run(
                transaction -> {
                  edit.accept(transaction);
                }),
        Thread::startVirtualThread);
  }

  private long createObjects(int count) {
    long firstOid = batch.allocateOids(count);
    batch.run(
        transaction -> {
          listOids(firstOid, count).forEach(oid -> transaction.create(oid, DATA));
        });
    editor.beginLatest().close();
    return firstOid;
  }

  private MapHandle createMap() {
    MapHandle map = batch.run((Transaction transaction) -> transaction.createMap(4096));
    editor.beginLatest().close();
    return map;
  }

  private static LongStream listOids(long firstOid, int count) {
    return LongStream.range(firstOid, firstOid + count);
  }

  private static MapWriter openMap(Transaction transaction, MapHandle map) {
    return transaction.openMap(map, NodeCache.NONE);
  }

  private static void putKey(Transaction transaction, MapHandle map, int key) {
    openMap(transaction, map).put(TreeEntry.ofKey(toKey(key)));
  }

  private static byte[] toKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
