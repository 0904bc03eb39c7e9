package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The key is the unit of conflicts, whatever splits and merges happen meanwhile. */
class ConcurrentTreeTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase();
  private final PersistentSortedMap<Integer, Integer> map =
      database.run(tx -> PersistentSortedMap.create(tx, Integer.class, Integer.class, 256));
  private final TreeMap<Integer, Integer> expected = new TreeMap<>();

  /** One thread interleaves up to four open transactions, so a seed replays exactly. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void overlappingTransactionsEqualTreeMapInCommitOrder(long seed) {
    record Open(
        ObjectTransaction tx,
        Map<Integer, Optional<Integer>> writes,
        Set<Integer> concurrentKeys) {}
    Random random = new Random(seed);
    List<Open> open = new ArrayList<>();
    int conflictCount = 0;
    int savedCount = 0;
    for (int round = 0; round < 400; round++) {
      Open started = new Open(database.begin(), new HashMap<>(), new HashSet<>());
      int firstKey = random.nextInt(1500);
      boolean inserts = random.nextInt(100) < (round / 100 % 2 == 0 ? 80 : 20);
      for (int key = firstKey + random.nextInt(inserts ? 40 : 150); key >= firstKey; key--) {
        if (inserts) {
          map.put(started.tx(), key, round);
          started.writes().put(key, Optional.of(round));
        } else {
          map.remove(started.tx(), key);
          started.writes().put(key, Optional.empty());
        }
      }
      open.add(started);
      if (open.size() == 4) {
        Open finished = open.remove(random.nextInt(open.size()));
        boolean sharesKey =
            !Collections.disjoint(finished.writes().keySet(), finished.concurrentKeys());
        try {
          finished.tx().commit();
          assertThat(sharesKey).isFalse();
          open.forEach(other -> other.concurrentKeys().addAll(finished.writes().keySet()));
          finished
              .writes()
              .forEach((key, value) -> expected.compute(key, (_, _) -> value.orElse(null)));
          savedCount++;
        } catch (ConflictException _) {
          assertThat(sharesKey).isTrue();
          conflictCount++;
        }
        checkContents();
      }
    }
    open.forEach(remaining -> remaining.tx().close());
    assertThat(conflictCount).isGreaterThan(20);
    assertThat(savedCount).isGreaterThan(100);
  }

  @Test
  void clientsWithRetriesEqualTreeMapInCommitOrder() throws Exception {
    Map<Long, Map<Integer, Optional<Integer>>> writesByTid = new ConcurrentSkipListMap<>();
    List<Future<?>> workers = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int seed = 0; seed < 6; seed++) {
        ObjectDatabase own = SERVER.openDatabase();
        Random random = new Random(seed);
        workers.add(
            executor.submit(
                () ->
                    IntStream.range(0, 60)
                        .forEach(
                            _ ->
                                toggleKeys(
                                    own,
                                    random.ints(8, 0, 1500).distinct().toArray(),
                                    writesByTid))));
      }
      for (Future<?> worker : workers) {
        worker.get();
      }
    }
    assertThat(writesByTid).hasSize(360);
    for (Map<Integer, Optional<Integer>> writes : writesByTid.values()) {
      writes.forEach(
          (key, value) -> {
            assertThat(expected.containsKey(key))
                .as("key %d before its toggle", key)
                .isEqualTo(value.isEmpty());
            expected.compute(key, (_, _) -> value.orElse(null));
          });
    }
    TestDatabase.catchUp(database);
    checkContents();
  }

  @Test
  void readerSeesASplitLeafAndItsParentTogether() {
    fillWithMultiplesOf100();
    ObjectDatabase reader = SERVER.openDatabase();
    try (ObjectTransaction before = reader.begin()) {
      before.unwrap().load(map.handle.rootOid());
      database.run(
          tx -> {
            putRange(tx, 1, 40);
          });
      TestDatabase.catchUp(reader);
      assertThat(map.checkStructure(before).entryCount()).isEqualTo(100);
      assertThat(map.get(before, 1)).isEmpty();
      map.put(before, 99, 0);
      before.commit();
    }
    assertThat(reader.read(map::checkStructure).entryCount()).isEqualTo(140);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void insertSurvivesTheUnlinkingOfItsLeaf(boolean insertCommitsFirst) {
    fillWithMultiplesOf100();
    try (ObjectTransaction remover = database.begin();
        ObjectTransaction inserter = database.begin()) {
      IntStream.range(10, 90).forEach(index -> map.remove(remover, index * 100));
      map.put(inserter, 5001, 0);
      (insertCommitsFirst ? inserter : remover).commit();
      (insertCommitsFirst ? remover : inserter).commit();
    }
    assertThat(database.read(map::checkStructure).entryCount()).isEqualTo(21);
  }

  /** The other commit splits the parent, and arrives before the vote or between vote and finish. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leafChosenThroughAChangedParentStillCoversItsKey(boolean voteFirst) {
    fillWithMultiplesOf100();
    int initialHeight = database.read(map::checkStructure).height();
    try (ObjectTransaction writer = database.begin();
        ObjectTransaction splitter = database.begin()) {
      map.put(writer, 9801, 0);
      IntStream.range(1, 500).forEach(key -> map.put(splitter, key, 0));
      if (voteFirst) {
        writer.unwrap().vote();
        splitter.commit();
        writer.unwrap().finish();
      } else {
        splitter.commit();
        writer.commit();
      }
    }
    IntStream.concat(IntStream.range(1, 500), IntStream.of(9801))
        .forEach(key -> expected.put(key, 0));
    assertThat(checkContents().height()).isGreaterThan(initialHeight);
    assertThat(database.<Optional<Integer>>read(tx -> map.get(tx, 9801))).contains(0);
  }

  /** The map holds the multiples of 100. Both transactions have the same snapshot. */
  @ParameterizedTest
  @CsvSource({
    "put 100,        put 100,         true",
    "put 100,        put 200,         false",
    "put 100,        remove 100,      true",
    "remove 150,     put 150,         true",
    "putAll 150,     removeAll 150,   true",
    "putAll 150,     putAll 151,      false",
    "put 150,        check 150,       true",
    "put 151,        check 150,       false",
    "check 150,      put 150,         false",
    "put 199,        checkRange 150,  true",
    "remove 200,     checkRange 150,  false",
    "put 150,        get 150,         true",
    "put 151,        get 150,         false",
    "put 170,        findFirst 150,   true",
    "put 201,        findFirst 150,   false",
    "put 150,        clear 0,         true",
    "clear 0,        put 150,         true",
    "clear 0,        check 150,       true",
    "put 150,        delete 0,        true",
    "delete 0,       putAll 150,      true"
  })
  void laterCommitConflictsOnlyIfItDependsOnAWrittenKey(
      String first, String second, boolean conflicts) {
    fillWithMultiplesOf100();
    try (ObjectTransaction earlier = database.begin();
        ObjectTransaction later = database.begin()) {
      runStep(earlier, first);
      runStep(later, second);
      earlier.commit();
      if (conflicts) {
        assertThatThrownBy(later::commit).isInstanceOf(ConflictException.class);
      } else {
        assertThat(later.commit()).isGreaterThan(later.getSnapshotTid());
      }
    }
  }

  @Test
  void writeConflictsEvenIfAThirdCommitRestoredTheValue() {
    fillWithMultiplesOf100();
    try (ObjectTransaction later = database.begin()) {
      map.put(later, 100, 5);
      database.run(tx -> map.put(tx, 100, 1));
      database.run(tx -> map.put(tx, 100, 0));
      assertThatThrownBy(later::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void bulkWritesOfScalarsLoadNothing() {
    fillWithMultiplesOf100();
    ObjectDatabase cold = SERVER.openDatabase();
    cold.run(
        tx -> {
          map.putAll(tx, Map.of(1, 1, 5001, 2));
          map.removeAll(tx, List.of(100));
        });
    assertThat(cold.getClient().getStatistics().missCount()).isZero();
    expected.putAll(Map.of(1, 1, 5001, 2));
    expected.remove(100);
    TestDatabase.catchUp(database);
    checkContents();
  }

  @Test
  void twoWrappersOfOneTransactionShareItsOperations() {
    try (ObjectTransaction first = database.begin()) {
      ObjectTransaction second = database.wrap(first.unwrap());
      map.put(first, 1, 1);
      assertThat(map.put(second, 1, 2)).contains(1);
      map.put(second, 2, 2);
      first.commit();
    }
    expected.putAll(Map.of(1, 2, 2, 2));
    checkContents();
  }

  /** Runs one step in a serializable transaction, which also writes an object of its own. */
  private void runStep(ObjectTransaction tx, String step) {
    tx.unwrap().setIsolation(Isolation.SERIALIZABLE).create(new byte[1]);
    String[] words = step.split(" ", 2);
    int key = Integer.parseInt(words[1]);
    switch (words[0]) {
      case "put" -> map.put(tx, key, 0);
      case "putAll" -> map.putAll(tx, Map.of(key, 0));
      case "remove" -> map.remove(tx, key);
      case "removeAll" -> map.removeAll(tx, List.of(key));
      case "get" -> map.get(tx, key);
      case "findFirst" -> map.select(tx).atLeast(key).findFirst();
      case "check" -> map.checkCurrent(tx, key);
      case "checkRange" -> map.select(tx).atLeast(key).lessThan(key + 50).checkCurrent(tx);
      case "clear" -> map.clear(tx);
      case "delete" -> map.delete(tx);
      default -> throw new IllegalArgumentException(step);
    }
  }

  private void toggleKeys(
      ObjectDatabase own, int[] keys, Map<Long, Map<Integer, Optional<Integer>>> writesByTid) {
    own.run(
        tx -> {
          Map<Integer, Optional<Integer>> writes = new HashMap<>();
          for (int key : keys) {
            if (map.remove(tx, key).isEmpty()) {
              map.put(tx, key, key);
            }
            writes.put(key, map.get(tx, key));
          }
          tx.afterCommit(tid -> writesByTid.put(tid, writes));
        });
  }

  private void fillWithMultiplesOf100() {
    IntStream.range(0, 100).forEach(index -> expected.put(index * 100, 0));
    database.run(
        tx -> {
          map.buildFromSorted(tx, expected.entrySet().stream());
        });
  }

  private void putRange(ObjectTransaction tx, int start, int end) {
    IntStream.range(start, end).forEach(key -> map.put(tx, key, 0));
  }

  private TreeStatistics checkContents() {
    return database.read(
        tx -> {
          assertThat(map.select(tx).stream().toList()).isEqualTo(List.copyOf(expected.entrySet()));
          return map.checkStructure(tx);
        });
  }
}
