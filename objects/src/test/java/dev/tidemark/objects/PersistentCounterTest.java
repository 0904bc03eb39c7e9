package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PersistentCounterTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase();
  private final PersistentCounter counter = database.run(PersistentCounter::create);

  @Test
  void concurrentWritersNeverConflict() throws Exception {
    List<Future<?>> workers = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int client = 0; client < 3; client++) {
        ObjectDatabase own = SERVER.openDatabase();
        for (int thread = 0; thread < 4; thread++) {
          workers.add(
              executor.submit(() -> IntStream.range(0, 40).forEach(_ -> addWithoutRetry(own, 2))));
        }
      }
      for (Future<?> worker : workers) {
        worker.get();
      }
    }
    TestDatabase.catchUp(database);
    assertThat(getValue()).isEqualTo(3 * 4 * 40 * 2);
  }

  @Test
  void transactionDoesNotGetACellWrittenAfterItsSnapshot() {
    try (ObjectTransaction earlier = database.begin()) {
      addWithoutRetry(database, 5);
      counter.add(earlier, 1);
      counter.add(earlier, 2);
      assertThat(counter.get(earlier)).isEqualTo(3);
      earlier.commit();
    }
    assertThat(getValue()).isEqualTo(8);
  }

  @Test
  void sequentialTransactionsReuseOneCellAndAbortsAddNothing() {
    for (int round = 0; round < 5; round++) {
      database.run(
          tx -> {
            counter.add(tx, -1);
          });
      try (ObjectTransaction aborted = database.begin()) {
        counter.add(aborted, 100);
      }
    }
    assertThat(getValue()).isEqualTo(-5);
    assertThat(getDirectory().claims()).hasSize(1);
  }

  @Test
  void unknownOutcomeOfAClaimIsNotReportedAsTheCallers() {
    SERVER.getServer().injectUnknownOutcome(true);
    database.run(
        tx -> {
          counter.add(tx, 1);
        });
    assertThat(getValue()).isOne();
  }

  @Test
  void expiredCellIsClaimedAgain() {
    addWithoutRetry(database, 5);
    PersistentCounter.Claim claim = getDirectory().claims().getFirst();
    long expiredTid = claim.claimedTid() - 3 * CounterCellPool.CLAIM_MICROS;
    database.run(
        tx ->
            tx.update(
                counter.directory(),
                _ ->
                    new PersistentCounter.Directory(
                        0, List.of(new PersistentCounter.Claim(claim.cell(), expiredTid)))));
    addWithoutRetry(SERVER.openDatabase(), 1);
    TestDatabase.catchUp(database);
    assertThat(getValue()).isEqualTo(6);
    assertThat(getDirectory().claims()).hasSize(1);
  }

  @Test
  void counterIsUsableInTheTransactionThatCreatesIt() {
    PersistentCounter created =
        database.run(
            tx -> {
              PersistentCounter result = PersistentCounter.create(tx);
              result.add(tx, 7);
              return result;
            });
    assertThat(database.<Long>read(created::get)).isEqualTo(7);
  }

  private void addWithoutRetry(ObjectDatabase own, long delta) {
    try (ObjectTransaction tx = own.begin()) {
      counter.add(tx, delta);
      tx.commit();
    }
  }

  private long getValue() {
    return database.<Long>read(counter::get);
  }

  private PersistentCounter.Directory getDirectory() {
    return database.read(tx -> tx.get(counter.directory()));
  }
}
