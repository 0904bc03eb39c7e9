package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.testing.StartsProcesses;
import java.io.BufferedReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code updateAll} and {@code deleteAll}. */
class BulkUpdateTest {
  record Item(int number, int group, int updateCount, List<String> tags) {
    Item increment() {
      return new Item(number, group, updateCount + 1, tags);
    }

    Item renumber(int newNumber) {
      return new Item(newNumber, group, updateCount, tags);
    }

    Item moveTo(int newGroup) {
      return new Item(number, newGroup, updateCount, tags);
    }
  }

  private static final int ITEM_COUNT = 3000;
  private static final Index<Item, Integer, Void> BY_NUMBER =
      Index.declareUnique("byNumber", Item.class, int.class, Item::number);
  private static final Index<Item, Integer, Void> BY_GROUP =
      Index.declareNonUnique("byGroup", Item.class, int.class, Item::group).counted();
  private static final Index<Item, Integer, Void> BY_UPDATES =
      Index.declareNonUnique("byUpdates", Item.class, int.class, Item::updateCount);
  private static final Index<Item, String, Void> BY_TAG =
      Index.declareMultiValued("byTag", Item.class, String.class, Item::tags);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Item.class);
  private final IndexedCollection<Item> items = openItems(database, name);

  /** Runs a job, and prints a line once half of it is done. */
  static final class Updater {
    public static void main(String[] arguments) {
      TidemarkClient client = TestDatabase.connectClient(arguments[0]);
      AtomicInteger callCount = new AtomicInteger();
      openItems(ObjectDatabase.open(client, Item.class), arguments[1])
          .updateAll(
              "increment",
              item -> {
                if (callCount.incrementAndGet() == ITEM_COUNT / 2) {
                  System.out.println("half");
                  new CompletableFuture<>().join();
                }
                return item.increment();
              });
    }
  }

  @Test
  void looksUpNewUniqueKeysInBatches() {
    var uncached = database.openCollection(name + "2", Item.class, BY_NUMBER.cached(false));
    uncached.insertAll(IntStream.range(0, ITEM_COUNT).mapToObj(BulkUpdateTest::createItem));
    long requestCount = database.getClient().getStatistics().readRequestCount();

    uncached.updateAll("renumber", item -> item.renumber(item.number() + ITEM_COUNT));

    assertThat(database.getClient().getStatistics().readRequestCount() - requestCount)
        .isLessThan(ITEM_COUNT / 4);
    assertThat(uncached.admin.checkIndexes())
        .isEqualTo(new IndexReport(ITEM_COUNT, ITEM_COUNT, List.of()));
  }

  @Test
  void failureNamesTheMemberThatRepeatsAKeyOfItsBatch() {
    insertItems();
    Ref<Item> duplicate = findItem(5);
    assertThatThrownBy(
            () ->
                items.updateAll(
                    "duplicate", item -> item.renumber(item.number() == 5 ? -4 : -item.number())))
        .isInstanceOfSatisfying(
            MemberUpdateException.class,
            failure -> assertThat(failure.getReference()).isEqualTo(duplicate))
        .hasCauseInstanceOf(UniqueViolationException.class);
    assertUpdateCount(0);
  }

  @Test
  void functionThatTakesTheSnapshotSeesTheEarlierResults() {
    items.insertAll(IntStream.range(0, 10).mapToObj(BulkUpdateTest::createItem));

    items.updateAll(
        "append",
        (tx, item) ->
            item.renumber(
                items.select(tx, BY_NUMBER).descending().findFirst().orElseThrow().value().number()
                    + 1),
        _ -> {});

    assertThat(database.<List<Integer>>read(tx -> items.select(tx, BY_NUMBER).listDistinctKeys()))
        .isEqualTo(IntStream.range(10, 20).boxed().toList());
  }

  @Test
  void updatesEachMemberOnceAndLoadsThemInBatches() {
    insertItems();
    ObjectDatabase cold = SERVER.openDatabase(Item.class);
    List<JobProgress> reports = new ArrayList<>();

    assertThat(openItems(cold, name).updateAll("increment", Item::increment, reports::add))
        .isEqualTo(ITEM_COUNT);
    assertThat(cold.getClient().getStatistics().readRequestCount()).isLessThan(ITEM_COUNT / 5);
    assertThat(reports).extracting(JobProgress::totalCount).containsOnly((long) ITEM_COUNT);
    assertThat(reports).extracting(JobProgress::visitedCount).isSorted().endsWith(3000L);
    assertThat(items.updateAll("increment", Item::increment)).isZero();
    assertUpdateCount(1);

    assertThat(items.deleteJob("increment")).isTrue();
    assertThat(items.deleteJob("increment")).isFalse();
    items.updateAll("increment", Item::increment);
    assertUpdateCount(2);
  }

  @Test
  void writesOnlyTheMembersThatChange() {
    assertThat(items.updateAll("empty", Item::increment)).isZero();
    insertItems();
    Ref<Item> unchanged = findItem(1);
    long version = database.read(tx -> tx.getVersion(unchanged));

    assertThat(items.updateAll("some", item -> item.group() == 0 ? item.increment() : item))
        .isEqualTo(ITEM_COUNT / 3);
    assertThat(database.<Long>read(tx -> tx.getVersion(unchanged))).isEqualTo(version);
  }

  @Test
  @StartsProcesses
  void resumesAfterAKillAndAGarbageCollection() throws Exception {
    insertItems();
    Process process = SERVER.createClientProcess(Updater.class, "256m", name).start();
    try (BufferedReader output = process.inputReader()) {
      assertThat(output.readLine()).isEqualTo("half");
    } finally {
      process.destroyForcibly().waitFor();
    }
    TestDatabase.catchUp(database);
    long lastTid = database.getClient().getLastTid();
    database.getClient().collectGarbage(new GarbageOptions(lastTid, false, false), _ -> {});
    assertThat(countByUpdates()).containsOnlyKeys(0, 1);

    assertThat(items.updateAll("increment", Item::increment)).isEqualTo(ITEM_COUNT);
    assertUpdateCount(1);
  }

  @Test
  void twoCallsAndAnotherWriterLoseAndRepeatNothing() {
    insertItems();
    IndexedCollection<Item> other = openItems(SERVER.openDatabase(Item.class), name);
    // Both calls start before the job ends, because a call of a finished job returns 0.
    List<CompletableFuture<Boolean>> starts =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    List<CompletableFuture<Long>> calls =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () ->
                            List.of(items, other)
                                .get(index)
                                .updateAll(
                                    "increment",
                                    item -> {
                                      starts.get(index).complete(true);
                                      starts.get(1 - index).join();
                                      return item.increment();
                                    }),
                        task -> new Thread(task).start()))
            .toList();
    for (int number = 0; number < ITEM_COUNT; number += 30) {
      Ref<Item> reference = findItem(number);
      database.run(tx -> tx.update(reference, item -> item.moveTo(7)));
    }

    assertThat(calls).extracting(CompletableFuture::join).containsOnly((long) ITEM_COUNT);
    assertUpdateCount(1);
    assertThat(this.<Long>selectGroup(7, IndexQuery::countEntries)).isEqualTo(100);
  }

  @Test
  void resumesAfterAFailedFunctionAndAnUnknownOutcome() {
    insertItems();
    assertThatThrownBy(
            () ->
                items.updateAll(
                    "increment", item -> item.number() == 900 ? null : item.increment()))
        .isInstanceOfSatisfying(
            MemberUpdateException.class,
            failure -> assertThat(failure.getReference()).isEqualTo(findItem(900)));
    assertThatThrownBy(
            () ->
                items.updateAll(
                    "increment",
                    item -> {
                      if (item.number() == 900) {
                        SERVER.getServer().injectUnknownOutcome(true);
                      }
                      return item.increment();
                    }))
        .isInstanceOf(IncompleteJobException.class)
        .hasCauseInstanceOf(CommitOutcomeUnknownException.class);

    assertThat(items.updateAll("increment", Item::increment)).isEqualTo(ITEM_COUNT);
    assertUpdateCount(1);
  }

  @Test
  void deletingAJobCancelsIt() {
    insertItems();
    assertThatThrownBy(
            () -> items.updateAll("increment", Item::increment, _ -> items.deleteJob("increment")))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void undoingItsLabelRevertsAJob() {
    insertItems();
    long startTid = database.getClient().getLastTid();
    items.updateAll("increment", Item::increment);

    database.undoCommits(listJobTids(startTid));
    assertUpdateCount(0);
    items.updateAll("increment", Item::increment);
    assertUpdateCount(1);
  }

  @Test
  void undoingItsLabelRevertsADeletedJob() {
    insertItems();
    long startTid = database.getClient().getLastTid();
    items.updateAll("increment", Item::increment);
    items.deleteJob("increment");

    database.undoCommits(listJobTids(startTid));
    assertUpdateCount(0);
    assertThat(items.deleteJob("increment")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void jobIsUndoneInPartsAndResumesAfterAnyPart(int partSize) {
    insertItems();
    long startTid = database.getClient().getLastTid();
    items.updateAll("increment", Item::increment);
    long[] tids = listJobTids(startTid);
    undoInParts(Arrays.copyOfRange(tids, tids.length / 2, tids.length), partSize);
    long undoTid = database.getClient().getLastTid();
    items.updateAll("increment", Item::increment);
    assertUpdateCount(1);

    items.deleteJob("increment");
    undoInParts(listJobTids(undoTid), partSize);
    undoInParts(Arrays.copyOf(tids, tids.length / 2), partSize);
    assertUpdateCount(0);
    assertThat(items.deleteJob("increment")).isFalse();
  }

  private void undoInParts(long[] tids, int partSize) {
    for (int end = tids.length; end > 0; end -= partSize) {
      database.undoCommits(Arrays.copyOfRange(tids, Math.max(0, end - partSize), end));
    }
  }

  private long[] listJobTids(long afterTid) {
    return database
        .getClient()
        .getHistory()
        .listCommits(afterTid, database.getClient().getLastTid(), CommitFilter.ALL)
        .filter(commit -> commit.details().label().equals("job increment"))
        .mapToLong(CommitSummary::getTid)
        .toArray();
  }

  @Test
  void deletionOfACollectionRemovesItAndItsJobsFromTheRoots() {
    IndexedCollection<Item> deleted = database.openCollection(name + "-deleted", Item.class);
    deleted.updateAll("increment", Item::increment);
    items.updateAll("increment", Item::increment);

    database.run(tx -> tx.delete(deleted.definitions));

    assertThat(database.read(ObjectSnapshot::getCollections))
        .contains(items.definitions)
        .doesNotContain(deleted.definitions);
    assertThat(deleted.deleteJob("increment")).isFalse();
    assertThat(items.deleteJob("increment")).isTrue();
  }

  @Test
  void removeRootRemovesACollectionThatAnEarlierReleaseDeleted() {
    IndexedCollection<Item> deleted = database.openCollection(name + "-deleted", Item.class);
    deleted.updateAll("increment", Item::increment);
    database.execute(tx -> tx.deleteAt(deleted.definitions.oid(), ObjectWriter.UNPROTECTING));

    database.run(tx -> tx.removeRoot("absent"));

    assertThat(database.read(ObjectSnapshot::getCollections))
        .contains(items.definitions)
        .doesNotContain(deleted.definitions);
    assertThat(deleted.deleteJob("increment")).isFalse();
  }

  @Test
  void deletesTheSelectedMembersInBatches() {
    insertItems();
    ObjectDatabase cold = SERVER.openDatabase(Item.class);
    IndexedCollection<Item> coldItems = openItems(cold, name);
    List<JobProgress> reports = new ArrayList<>();

    assertThat(cold.read(tx -> coldItems.select(tx, BY_GROUP).equalTo(0)).deleteAll(reports::add))
        .isEqualTo(1000);
    assertThat(cold.getClient().getStatistics().readRequestCount()).isLessThan(100);
    assertThat(reports.getLast().changedCount()).isEqualTo(1000);
    TestDatabase.catchUp(database);
    assertThat(
            database
                .read(
                    tx ->
                        items
                            .select(tx, BY_GROUP)
                            .equalTo(1)
                            .intersect(items.select(tx, BY_TAG).equalTo("even")))
                .deleteAll())
        .isEqualTo(500);
    // This query lists each member twice.
    assertThat(database.read(tx -> items.select(tx, BY_TAG).descending()).deleteAll())
        .isEqualTo(1500);
    assertThat(items.admin.checkIndexes()).isEqualTo(new IndexReport(0, 0, List.of()));
  }

  @Test
  void deletesAChangedMemberOnlyIfItStillMatches() {
    items.insertAll(IntStream.range(0, 10).mapToObj(BulkUpdateTest::createItem));
    Ref<Item> moved = findItem(0);
    Ref<Item> edited = findItem(3);
    IndexQuery<Item, Integer, Void> query = selectGroup(0, selected -> selected);
    // The vote makes the first batch wait, and then conflict, after its page was listed.
    CompletableFuture<Long> deletion;
    try (ObjectTransaction writer = SERVER.openDatabase(Item.class).begin()) {
      writer.update(moved, item -> item.moveTo(1));
      writer.update(edited, Item::increment);
      writer.unwrap().vote();
      long requestCount = database.getClient().getStatistics().missCount();
      deletion = CompletableFuture.supplyAsync(query::deleteAll, task -> new Thread(task).start());
      await().until(() -> database.getClient().getStatistics().missCount() > requestCount);
      writer.commit();
    }

    assertThat(deletion.join()).isEqualTo(3);
    assertThat(database.<Boolean>read(tx -> tx.find(moved).isPresent())).isTrue();
    assertThat(database.<Boolean>read(tx -> tx.find(edited).isPresent())).isFalse();
  }

  @Test
  void refusesCallsThatWouldSurprise() {
    insertItems();
    IndexQuery<Item, Integer, Void> query = selectGroup(0, selected -> selected);
    assertThatThrownBy(() -> query.limit(5).deleteAll()).hasMessageContaining("without limit");
    assertThatThrownBy(() -> database.run(tx -> items.select(tx, BY_GROUP).deleteAll()))
        .hasMessageContaining("outside any run");
    assertThatThrownBy(() -> database.run(_ -> query.deleteAll()))
        .hasMessageContaining("inside another run");
    assertThatThrownBy(() -> database.run(_ -> items.updateAll("nested", Item::increment)))
        .hasMessageContaining("inside another run");
    assertThatThrownBy(() -> items.updateAll(" ", Item::increment)).hasMessageContaining("jobName");
    items.dropIndex("byGroup");
    assertThatThrownBy(query::deleteAll).isInstanceOf(IncompleteIndexException.class);
    assertThat(countByUpdates()).isEqualTo(Map.of(0, (long) ITEM_COUNT));
  }

  private static IndexedCollection<Item> openItems(ObjectDatabase database, String name) {
    return database.openCollection(name, Item.class, BY_NUMBER, BY_GROUP, BY_UPDATES, BY_TAG);
  }

  private static Item createItem(int number) {
    return new Item(number, number % 3, 0, List.of("all", number % 2 == 0 ? "even" : "odd"));
  }

  private void insertItems() {
    items.insertAll(IntStream.range(0, ITEM_COUNT).mapToObj(BulkUpdateTest::createItem));
  }

  private Ref<Item> findItem(int number) {
    return database.read(tx -> items.find(tx, BY_NUMBER, number).orElseThrow().reference());
  }

  private <R> R selectGroup(int group, Function<IndexQuery<Item, Integer, Void>, R> reader) {
    return database.read(tx -> reader.apply(items.select(tx, BY_GROUP).equalTo(group)));
  }

  private Map<Integer, Long> countByUpdates() {
    TestDatabase.catchUp(database);
    return database.read(tx -> items.select(tx, BY_UPDATES).countByKey());
  }

  private void assertUpdateCount(int updateCount) {
    assertThat(countByUpdates()).isEqualTo(Map.of(updateCount, (long) ITEM_COUNT));
    assertThat(items.admin.checkIndexes())
        .isEqualTo(new IndexReport(ITEM_COUNT, 5 * ITEM_COUNT, List.of()));
  }
}
