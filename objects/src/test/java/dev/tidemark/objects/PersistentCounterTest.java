package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.ObjectNotFoundException;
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
  void transactionSeesItsOwnAdditionsOverItsSnapshot() {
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
  void sumOutsideALongIsRefusedAndLosesNoAddition() {
    addWithoutRetry(database, Long.MAX_VALUE);
    addWithoutRetry(database, 2);
    assertThatThrownBy(this::getValue)
        .isInstanceOf(ArithmeticException.class)
        .hasMessageContaining("9223372036854775809");

    database.run(tx -> counter.add(tx, Long.MIN_VALUE).add(tx, Long.MIN_VALUE).add(tx, -2));
    assertThatThrownBy(this::getValue).hasMessageContaining("-9223372036854775809");

    addWithoutRetry(database, Long.MAX_VALUE);
    assertThat(getValue()).isEqualTo(-2);
  }

  @Test
  void abortsAddNothing() {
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
  }

  @Test
  void serializableReadConflictsWithAnAddition() {
    try (ObjectTransaction reader = database.begin()) {
      reader.unwrap().setIsolation(Isolation.SERIALIZABLE);
      counter.add(reader, 1 - counter.get(reader));
      addWithoutRetry(database, 5);
      assertThatThrownBy(reader::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void counterOfCellsKeepsItsValueAndLosesItsCells() {
    Ref<PersistentCounter.Cell> cell = database.run(tx -> tx.create(new PersistentCounter.Cell(5)));
    PersistentCounter stored =
        database.run(
            tx -> {
              tx.unwrap().allowDanglingReferences();
              Ref<PersistentCounter.Cell> unused = new Ref<>(tx.unwrap().allocateOids(1));
              return new PersistentCounter(
                  tx.create(
                      new PersistentCounter.Directory(
                          100,
                          List.of(
                              new PersistentCounter.Claim(cell, 1),
                              new PersistentCounter.Claim(unused, 1)))));
            });
    try (ObjectTransaction concurrent = database.begin()) {
      database.run(
          tx -> {
            stored.add(tx, 1);
            stored.add(tx, 1);
            assertThat(stored.get(tx)).isEqualTo(107);
          });
      assertThat(database.<Long>read(stored::get)).isEqualTo(107);
      assertThat(stored.get(concurrent)).isEqualTo(105);
      stored.add(concurrent, 1);
      assertThatThrownBy(concurrent::commit).isInstanceOf(ConflictException.class);
    }
    assertThat(database.<Boolean>read(tx -> tx.find(cell).isPresent())).isFalse();
  }

  @Test
  void deletedCounterIsUnusable() {
    database.run(counter::delete);
    assertThatThrownBy(this::getValue).isInstanceOf(ObjectNotFoundException.class);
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
}
