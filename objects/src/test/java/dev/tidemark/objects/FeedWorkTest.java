package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed loads only objects, each once, and its position follows each batch. */
class FeedWorkTest {
  record Memo(int number, Bytes body) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase(Memo.class);
  private final Random random = new Random(1);

  @Test
  void loadsNoNodeOfAMap() throws IOException {
    PersistentSortedMap<Integer, Bytes> map =
        database.run(tx -> PersistentSortedMap.create(tx, Integer.class, Bytes.class, 4096));
    database.execute(
        tx -> IntStream.range(0, 10_000).forEach(key -> map.put(tx, key, createBytes(200))));
    long startTid = database.getClient().getLastTid();
    for (int commit = 0; commit < 40; commit++) {
      database.execute(
          tx -> random.ints(200, 0, 10_000).forEach(key -> map.put(tx, key, createBytes(200))));
    }
    database.execute(tx -> tx.create(new Memo(7, createBytes(1))));

    try (DownloadCounter proxy = new DownloadCounter(SERVER.getServer().getAddress());
        TidemarkClient client = TestDatabase.connectClient(proxy.getAddress())) {
      ObjectDatabase reader = ObjectDatabase.open(client, Memo.class);
      long downloadedBytes =
          proxy.measureDownload(() -> assertThat(readNumbers(reader, startTid)).containsExactly(7));

      assertThat(client.getStatistics().missCount()).isLessThan(10);
      // The change log and one description of each node. The map has 2 MB.
      assertThat(downloadedBytes).isLessThan(150_000);
    }
  }

  @Test
  void loadsAnObjectOnceForAllItsChanges() {
    List<Ref<Memo>> memos =
        database.run(
            tx ->
                IntStream.range(0, 1500)
                    .mapToObj(number -> tx.create(new Memo(number, createBytes(1))))
                    .toList());
    long startTid = database.getClient().getLastTid();
    for (int commit = 0; commit < 4; commit++) {
      database.execute(
          tx ->
              memos.forEach(
                  memo -> tx.update(memo, old -> new Memo(old.number(), createBytes(8)))));
    }

    assertThat(readNumbers(database, startTid).stream().sorted().toList())
        .isEqualTo(IntStream.range(0, 1500).boxed().toList());
  }

  @Test
  void feedThatIsReopenedAfterEachBatchReturnsEveryChangeInOrder() {
    long position = database.getClient().getLastTid();
    List<Ref<Memo>> memos = new ArrayList<>();
    for (int number = 0; number < 12; number++) {
      Memo memo = new Memo(number, createBytes(400_000));
      memos.add(database.run(tx -> tx.create(memo)));
    }
    long deletionPosition = database.getClient().getLastTid();
    assertThat(readByReopening(position)).isEqualTo(IntStream.range(0, 12).boxed().toList());

    memos.forEach(memo -> database.execute(tx -> tx.delete(memo)));
    assertThat(readByReopening(deletionPosition))
        .isEqualTo(IntStream.range(0, 12).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void deletionsInAnotherOrderArriveInFullBatches(int smallCount) throws IOException {
    int memoCount = 600;
    int largeBytes = 10_000;
    long startTid = database.getClient().getLastTid();
    List<Ref<Memo>> memos = new ArrayList<>();
    database.execute(
        tx -> {
          memos.clear();
          for (int number = 0; number < memoCount; number++) {
            memos.add(
                tx.create(new Memo(number, createBytes(number < smallCount ? 1 : largeBytes))));
          }
        });
    Collections.shuffle(memos, random);
    for (int commit = 0; commit < 5; commit++) {
      List<Ref<Memo>> deleted = memos.subList(commit * 100, (commit + 1) * 100);
      database.execute(tx -> deleted.forEach(tx::delete));
    }

    try (DownloadCounter proxy = new DownloadCounter(SERVER.getServer().getAddress());
        TidemarkClient client = TestDatabase.connectClient(proxy.getAddress());
        ChangeFeed<Memo> feed =
            ObjectDatabase.open(client, Memo.class).changesSince(startTid, Memo.class)) {
      List<List<Integer>> batches = new ArrayList<>();
      long downloadedBytes =
          proxy.measureDownload(
              () -> {
                for (var items = feed.readBatch(); !items.isEmpty(); items = feed.readBatch()) {
                  batches.add(items.stream().map(FeedWorkTest::getNumber).toList());
                }
              });

      assertThat(batches.stream().flatMap(List::stream).toList())
          .isEqualTo(IntStream.range(0, memoCount).boxed().toList());
      assertThat(batches.size()).isLessThan(15);
      assertThat(client.getStatistics().readRequestCount()).isLessThan(100);
      assertThat(downloadedBytes).isLessThan(11L * memoCount * largeBytes / 10);
    }
  }

  private List<Integer> readByReopening(long startTid) {
    List<Integer> numbers = new ArrayList<>();
    for (long position = startTid; position < database.getClient().getLastTid(); ) {
      try (ChangeFeed<Memo> feed = database.changesSince(position, Memo.class)) {
        List<ChangeFeed.Item<Memo>> items = feed.readBatch();
        assertThat(items).hasSizeLessThanOrEqualTo(3);
        items.forEach(item -> numbers.add(getNumber(item)));
        assertThat(feed.getResumeTid()).isGreaterThan(position);
        position = feed.getResumeTid();
      }
    }
    return numbers;
  }

  private static List<Integer> readNumbers(ObjectDatabase reader, long afterTid) {
    TestDatabase.catchUp(reader);
    List<Integer> numbers = new ArrayList<>();
    try (ChangeFeed<Memo> feed = reader.changesSince(afterTid, Memo.class)) {
      for (var items = feed.readBatch(); !items.isEmpty(); items = feed.readBatch()) {
        items.forEach(item -> numbers.add(getNumber(item)));
      }
    }
    return numbers;
  }

  private static int getNumber(ChangeFeed.Item<Memo> item) {
    return item.value().or(item::previousValue).orElseThrow().number();
  }

  private Bytes createBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return Bytes.copyOf(bytes);
  }
}
