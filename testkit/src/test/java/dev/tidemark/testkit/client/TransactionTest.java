package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static dev.tidemark.testkit.client.Texts.encode;
import static dev.tidemark.testkit.client.Texts.loadText;
import static dev.tidemark.testkit.client.Texts.readLatestText;
import static dev.tidemark.testkit.client.Texts.readText;
import static dev.tidemark.testkit.client.Texts.storeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.Change;
import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.client.metrics.ClientMetrics;
import dev.tidemark.protocol.Limits;
import dev.tidemark.testkit.EmbeddedServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The public API, used by two clients of a real server. */
class TransactionTest {
  private static EmbeddedServer server;
  private TidemarkClient first;
  private TidemarkClient second;
  private long x;
  private long y;

  @BeforeAll
  static void startServer() {
    server =
        EmbeddedServer.start(
            Map.of("commit.vote_timeout", "1m", "commit.reservation_timeout", "1m"));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void connectClients() {
    first = server.createClientBuilder().connect();
    x = createText(first, "x1");
    y = createText(first, "y1");
    second = server.createClientBuilder().connect();
  }

  @AfterEach
  void closeClients() {
    first.close();
    second.close();
  }

  @Test
  void runRetriesAShedCommitTwiceAndOnlyWithinTheClientsBudget() {
    List<Integer> attemptCounts = new ArrayList<>();
    for (int call = 0; call < 30; call++) {
      AtomicInteger attemptCount = new AtomicInteger();
      assertThatThrownBy(
              () ->
                  first.run(
                      (Transaction _) -> {
                        attemptCount.incrementAndGet();
                        throw new UnavailableException("overloaded", Duration.ofNanos(1));
                      }))
          .isInstanceOf(UnavailableException.class);
      attemptCounts.add(attemptCount.get());
    }

    assertThat(attemptCounts.subList(0, 10)).containsOnly(3);
    assertThat(attemptCounts.subList(10, 30)).contains(1);
  }

  @Test
  void findCommitReturnsTheLabelAndTheLargestMetadata() {
    byte[] metadata = new byte[Limits.MAX_METADATA_BYTES];
    new Random(1).nextBytes(metadata);
    Transaction transaction = first.begin().setLabel("edit").setMetadata(metadata);
    transaction.create(new byte[1]);
    long tid = transaction.commit();

    CommitDetails details = first.findCommit(tid).orElseThrow();

    assertThat(details.label()).isEqualTo("edit");
    assertThat(details.metadata()).isEqualTo(metadata);
    for (long otherTid : new long[] {Long.MIN_VALUE, 0, tid - 1, tid + 1, Long.MAX_VALUE}) {
      assertThat(first.findCommit(otherTid)).isEmpty();
    }
  }

  @Test
  void transactionSeesItsOwnWritesAndNobodyElseDoesUntilCommit() {
    try (Transaction transaction = first.begin()) {
      long created = transaction.create(encode("new"), x);
      transaction.store(x, encode("x2")).delete(y);

      assertThat(transaction.loadAll(created, x)).containsExactly(encode("new"), encode("x2"));
      assertThat(transaction.getStartTid(x)).isEqualTo(ObjectVersion.UNCOMMITTED);
      assertThat(transaction.exists(y)).isFalse();
      assertThat(readLatestText(second, x)).isEqualTo("x1");
      long tid = transaction.commit();

      assertThat(first.getLastTid()).isGreaterThanOrEqualTo(tid);
      try (ReadTransaction reader = second.beginAtLeast(tid)) {
        ObjectVersion version = reader.loadVersion(created);
        assertThat(version.startTid()).isEqualTo(tid);
        assertThat(version.endTid()).isEqualTo(ObjectVersion.OPEN);
        assertThat(version.referencedOids()).containsExactly(x);
        assertThatThrownBy(() -> reader.load(y)).isInstanceOf(ObjectNotFoundException.class);
      }
      assertThatThrownBy(() -> transaction.load(x)).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void snapshotSeesBothChangesOfACommitOrNeither() {
    try (ReadTransaction before = second.beginRead()) {
      assertThat(loadText(before, x)).isEqualTo("x1");
      first.run(transaction -> transaction.store(x, encode("x2")).store(y, encode("y2")));

      assertThat(readLatestText(second, y)).isEqualTo("y2");
      assertThat(readText(second, x)).isEqualTo("x2");
      assertThat(loadText(before, y)).isEqualTo("y1");
      try (ReadTransaction historical = first.beginAt(before.getSnapshotTid())) {
        assertThat(loadText(historical, x)).isEqualTo("x1");
        assertThat(historical.loadVersion(x).endTid()).isEqualTo(first.getLastTid());
      }
    }
  }

  @Test
  void laterWriterConflictsAndNothingOfItIsSaved() {
    try (Transaction loser = second.begin()) {
      loser.store(x, encode("lost")).store(y, encode("lost"));
      long winnerTid = storeText(first, x, "x2");

      assertThatThrownBy(loser::commit)
          .isInstanceOfSatisfying(
              ConflictException.class,
              conflict -> {
                assertThat(conflict.getOids()).containsExactly(x);
                assertThat(conflict.getCurrentTids()).containsExactly(winnerTid);
              });
    }
    assertThat(readText(second, x)).isEqualTo("x2");
    assertThat(readText(second, y)).isEqualTo("y1");
  }

  @Test
  void writeSkewIsAllowedUnlessTheReadIsChecked() {
    try (Transaction plain = second.begin();
        Transaction checked = second.begin();
        Transaction serializable = second.begin(Isolation.SERIALIZABLE)) {
      for (Transaction transaction : List.of(plain, checked, serializable)) {
        transaction.create(transaction.load(x));
      }
      checked.checkCurrent(x);
      storeText(first, x, "x2");

      assertThat(plain.commit()).isGreaterThan(plain.getSnapshotTid());
      assertThatThrownBy(checked::commit).isInstanceOf(ConflictException.class);
      assertThatThrownBy(serializable::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void checkedObjectIsNotInvalidated() {
    long sinceTid = first.getLastTid();
    first.run(transaction -> transaction.checkCurrent(x).store(y, encode("y2")));

    assertThat(first.changesSince(sinceTid).map(Change::oids)).containsExactly(new long[] {y});
    assertThat(readText(first, x)).isEqualTo("x1");
    assertThat(first.getStatistics().missCount()).isZero();
  }

  @Test
  void writerOfACheckedObjectIsOrderedAfterAVotedTransaction() {
    try (Transaction voted = first.begin()) {
      voted.checkCurrent(x).store(y, encode("y2")).vote();
      CompletableFuture<Long> writer =
          CompletableFuture.supplyAsync(
              () -> storeText(second, x, "x2"), Thread::startVirtualThread);
      createText(second, "an unrelated commit passes");

      assertThat(writer).isNotDone();
      assertThat(voted.finish()).isLessThan(writer.join());
    }
  }

  @Test
  void abortedVoteLeavesNoTraceAndReleasesItsLocks() {
    try (Transaction aborted = first.begin()) {
      aborted.store(x, encode("aborted")).vote();
      assertThat(readLatestText(second, x)).isEqualTo("x1");
    }
    storeText(second, x, "x2");

    assertThat(readLatestText(first, x)).isEqualTo("x2");
  }

  @Test
  void lastOfSeveralWritesToOneObjectIsSaved() {
    long sinceTid = first.getLastTid();
    first.run(transaction -> transaction.store(x, encode("a")).delete(x).store(x, encode("b")));

    assertThat(readLatestText(second, x)).isEqualTo("b");
    assertThat(second.changesSince(sinceTid).map(Change::oids)).containsExactly(new long[] {x});
  }

  @Test
  void explicitReadTidIsComparedWithTheCurrentVersion() {
    long oldTid = first.read(transaction -> transaction.getStartTid(x));
    long newTid = storeText(first, x, "x2");

    try (Transaction stale = first.begin()) {
      assertThatThrownBy(stale.storeIfCurrent(x, oldTid, encode("lost"))::commit)
          .isInstanceOf(ConflictException.class);
    }
    second.run(transaction -> transaction.storeIfCurrent(x, newTid, encode("x3")));
    assertThat(readLatestText(first, x)).isEqualTo("x3");
    assertThat(first.getStatistics().cacheFaultCount()).isZero();
  }

  @Test
  void runRepeatsTheBodyAfterAConflictAndCallsHooksOnce() {
    List<Long> hookTids = new ArrayList<>();
    AtomicInteger attemptCount = new AtomicInteger();
    String result =
        second.run(
            transaction -> {
              String text = loadText(transaction, x);
              if (attemptCount.incrementAndGet() == 1) {
                storeText(first, x, "x2");
              }
              transaction
                  .beforeCommit(() -> transaction.store(x, encode(text + "+")))
                  .afterCommit(hookTids::add);
              return text;
            });

    assertThat(result).isEqualTo("x2");
    assertThat(readText(second, x)).isEqualTo("x2+");
    assertThat(hookTids).containsExactly(second.getLastTid());
    assertThat(second.getStatistics().retryCount()).isEqualTo(1);
  }

  @Test
  void runNeverRepeatsAnUnknownOutcomeEvenIfTheBodySwallowsIt() {
    AtomicInteger attemptCount = new AtomicInteger();
    server.injectUnknownOutcome(true);

    assertThatThrownBy(
            () ->
                first.run(
                    transaction -> {
                      attemptCount.incrementAndGet();
                      assertThatThrownBy(transaction.store(x, encode("x2"))::commit)
                          .isInstanceOf(CommitOutcomeUnknownException.class);
                    }))
        .isInstanceOfSatisfying(
            CommitOutcomeUnknownException.class,
            unknown -> assertThat(second.resolveCommit(unknown.getCommitId())).isPresent());
    assertThat(attemptCount).hasValue(1);
    assertThat(readText(second, x)).isEqualTo("x2");
  }

  @Test
  void runNeverRepeatsABodyThatHasCommittedByItself() {
    AtomicInteger attemptCount = new AtomicInteger();

    assertThatThrownBy(
            () ->
                first.run(
                    transaction -> {
                      attemptCount.incrementAndGet();
                      transaction.store(x, encode("x2")).commit();
                      throw new UnavailableException("from later work of the body");
                    }))
        .isInstanceOf(TidemarkException.class)
        .isNotInstanceOf(UnavailableException.class)
        .hasMessageContaining("saved");
    assertThat(attemptCount).hasValue(1);
  }

  @Test
  void doomedTransactionSavesNothing() {
    IllegalStateException cause = new IllegalStateException("half-applied change");

    assertThatThrownBy(
            () ->
                first.run(
                    transaction -> {
                      InternalTransaction.fromTransaction(transaction.store(x, encode("x2")))
                          .doom(cause);
                    }))
        .hasCause(cause);
    assertThat(readLatestText(second, x)).isEqualTo("x1");
  }

  @Test
  void largeTransactionWinsItsSecondAttemptAgainstAWriterThatBeatsEveryUnreservedOne() {
    long firstOid = first.allocateOids(300);
    long[] oids = LongStream.range(firstOid, firstOid + 300).toArray();
    first.run(
        transaction -> {
          Arrays.stream(oids).forEach(oid -> transaction.create(oid, encode("node")));
        });
    List<CompletableFuture<?>> edits = new ArrayList<>();

    first.run(
        transaction -> {
          transaction.loadAll(oids);
          Arrays.stream(oids).forEach(oid -> transaction.store(oid, encode("reindexed")));
          long editedOid = oids[edits.size()];
          long watermark = first.getLastTid();
          edits.add(
              CompletableFuture.runAsync(
                  () -> second.run(edit -> edit.store(editedOid, encode("edited"))),
                  Thread::startVirtualThread));
          // The first edit is saved at once. Later ones get as long, but wait for the reservation.
          if (edits.size() == 1) {
            edits.getFirst().join();
          } else {
            await().during(Duration.ofMillis(200)).until(() -> first.getLastTid() == watermark);
          }
        });

    assertThat(edits).hasSize(2);
    edits.getLast().join();
    assertThat(readLatestText(first, oids[1])).isEqualTo("edited");
    assertThat(readText(first, oids[0])).isEqualTo("reindexed");
  }

  @Test
  void reservedAttemptPrefetchesTheReservedObjectsThatItHadRead() {
    long[] oids = LongStream.range(0, 10).map(_ -> createText(first, "node")).toArray();
    long[] readOids = Arrays.copyOfRange(oids, 1, oids.length);
    List<Long> snapshotTids = new ArrayList<>();
    assertThat(readLatestText(second, oids[0])).isEqualTo("node");
    // Too large to arrive with the conflict.
    byte[] largeData = new byte[70_000];
    new Random(1).nextBytes(largeData);

    first.run(
        transaction -> {
          snapshotTids.add(transaction.getSnapshotTid());
          if (snapshotTids.size() == 1) {
            transaction.loadAll(readOids);
            second.run(
                edit -> {
                  Arrays.stream(oids).forEach(oid -> edit.store(oid, largeData));
                });
          } else {
            await()
                .pollInSameThread()
                .until(
                    () ->
                        Arrays.stream(readOids)
                            .allMatch(oid -> transaction.findCachedStartTid(oid) > 0));
            assertThat(transaction.findCachedStartTid(oids[0])).isZero();
          }
          Arrays.stream(oids).forEach(oid -> transaction.store(oid, encode("reindexed")));
        });

    assertThat(snapshotTids).hasSize(2);
  }

  @Test
  void concurrentIncrementsAreNeverLostOrSeenApart() {
    storeText(first, x, "0");
    storeText(first, y, "0");
    assertThat(readLatestText(second, y)).isEqualTo("0");
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int worker = 0; worker < 8; worker++) {
      TidemarkClient client = worker % 2 == 0 ? first : second;
      Runnable increments =
          () -> {
            for (int count = 0; count < 25; count++) {
              client.run(
                  transaction -> {
                    String value = loadText(transaction, x);
                    assertThat(loadText(transaction, y)).isEqualTo(value);
                    byte[] next = encode(String.valueOf(Integer.parseInt(value) + 1));
                    transaction.store(x, next).store(y, next);
                  });
            }
          };
      workers.add(CompletableFuture.runAsync(increments, Thread::startVirtualThread));
    }
    workers.forEach(CompletableFuture::join);

    assertThat(readLatestText(first, x)).isEqualTo("200");
  }

  @Test
  void everyClientHearsOfEveryCommitInOrder() {
    try (TidemarkClient third = server.createClientBuilder().connect()) {
      List<TidemarkClient> clients = List.of(first, second, third);
      List<List<Long>> receivedTids = clients.stream().map(TransactionTest::recordCommits).toList();
      List<Long> savedTids = clients.stream().map(client -> storeText(client, x, "next")).toList();

      await()
          .untilAsserted(
              () -> assertThat(receivedTids).containsExactly(savedTids, savedTids, savedTids));
    }
  }

  @Test
  void largestObjectRoundTripsAndOneMoreByteIsRefusedAtOnce() {
    byte[] data = new byte[Limits.MAX_OBJECT_BYTES];
    new Random(1).nextBytes(data);
    first.run(transaction -> transaction.store(x, data));

    try (Transaction transaction = second.beginLatest()) {
      assertThat(Arrays.equals(transaction.load(x), data)).isTrue();
      assertThatThrownBy(() -> transaction.create(new byte[Limits.MAX_OBJECT_BYTES + 1]))
          .hasMessageContaining("64 MiB");
    }
  }

  @Test
  void claimedOidsAreNeverAllocatedAndCanBeCreatedOnce() {
    long highestOid = first.claimOids(0) + 1000;
    assertThat(first.claimOids(highestOid)).isEqualTo(highestOid - 1000);
    first.run(transaction -> transaction.create(highestOid, encode("imported")));

    assertThat(first.allocateOids(1)).isGreaterThan(highestOid);
    try (Transaction repeated = first.begin()) {
      assertThatThrownBy(repeated.create(highestOid, encode("again"))::commit)
          .isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void metersFollowTheStatistics() {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    new ClientMetrics(second, "client", "second").bindTo(registry);
    readText(second, x);
    readText(second, x);
    readText(second, x);

    assertThat(registry.get("tidemark.client.cache.misses").functionCounter().count()).isEqualTo(1);
    assertThat(registry.get("tidemark.client.cache.hits").functionCounter().count()).isEqualTo(2);
    assertThat(registry.get("tidemark.client.serving").tag("client", "second").gauge().value())
        .isEqualTo(1);
  }

  @Test
  void callsAfterCloseFailEvenWhenTheNetworkThreadHasEnded() {
    TidemarkClient client = server.createClientBuilder().dedicatedThread(true).connect();
    Transaction open = client.begin().store(x, new byte[1]);
    client.close();

    List<Runnable> calls = List.of(client::begin, () -> open.load(y), open::commit);
    for (Runnable call : calls) {
      assertThat(CompletableFuture.runAsync(call, Thread::startVirtualThread))
          .failsWithin(Duration.ofSeconds(30))
          .withThrowableThat()
          .withMessageContaining("The client is closed");
    }
  }

  private static List<Long> recordCommits(TidemarkClient client) {
    List<Long> tids = new CopyOnWriteArrayList<>();
    client.addListener(
        new InvalidationListener() {
          @Override
          public void onCommit(Change change) {
            tids.add(change.tid());
          }

          @Override
          public void onGap(long previousTid, long lastTid) {
            tids.add(-lastTid);
          }

          @Override
          public void onReset(long cacheGeneration, long lastTid) {
            tids.add(-lastTid);
          }
        });
    return tids;
  }
}
