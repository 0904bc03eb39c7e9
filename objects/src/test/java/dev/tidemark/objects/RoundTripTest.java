package dev.tidemark.objects;

import static dev.tidemark.objects.TestDatabase.countRequests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Counts the round trips of reads through a cold cache. */
class RoundTripTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final int COUNT = 2000;

  record Author(String name) {}

  record Article(int number, String body, Ref<Author> author) {}

  record Issue(List<Ref<Article>> articles) {}

  private final ObjectDatabase writer = openDatabase();
  private final List<Ref<Article>> articles = writer.run(RoundTripTest::createArticles);

  @Test
  void lookupBringsItsPathItsValueAndWhatThatRefersTo() {
    var index = createIndex();
    ObjectDatabase reader = openDatabase();

    assertThat(
            countRequests(
                reader,
                snapshot -> {
                  Article article = snapshot.get(index.get(snapshot, 700, 2).orElseThrow());
                  assertThat(snapshot.get(article.author()).name()).isEqualTo("author 700");
                }))
        .isEqualTo(1);
    Consumer<ObjectSnapshot> plainLookup =
        snapshot ->
            assertThat(snapshot.get(index.get(snapshot, 1900).orElseThrow()).number())
                .isEqualTo(1900);
    assertThat(countRequests(reader, plainLookup)).isEqualTo(1);
    assertThat(countRequests(reader, plainLookup)).isZero();
  }

  @Test
  void limitedRangeBringsItsLeavesAndItsValues() {
    var index = createIndex();
    Consumer<ObjectSnapshot> listLatest =
        snapshot ->
            assertThat(
                    index.select(snapshot).descending().limit(60).withReferences(1).stream()
                        .map(entry -> snapshot.get(entry.getValue()).number()))
                .containsExactlyElementsOf(
                    IntStream.range(0, 60).mapToObj(rank -> COUNT - 1 - rank).toList());
    ObjectDatabase reader = openDatabase();

    assertThat(countRequests(reader, listLatest)).isEqualTo(1);
    assertThat(countRequests(reader, listLatest)).isZero();
  }

  @Test
  void leafThatChangesBetweenAllReadsIsRarelyTransferredUntilItSettles() {
    PersistentSortedMap<Integer, Ref<Article>> index =
        writer.run(tx -> PersistentSortedMap.createIndex(tx, Integer.class));
    ObjectDatabase reader = openDatabase();
    Consumer<ObjectSnapshot> lookup =
        snapshot -> assertThat(index.containsKey(snapshot, 5)).isTrue();
    int transferCount = 0;
    for (int round = 0; round < 200; round++) {
      writer.run(tx -> index.put(tx, 5, articles.get(5)));
      TestDatabase.catchUp(reader);
      assertThat(countRequests(reader, lookup)).isEqualTo(1);
      long cachedTid = reader.getClient().read(tx -> tx.findCachedStartTid(index.handle.rootOid()));
      transferCount += round >= 100 && cachedTid != 0 ? 1 : 0;
    }
    assertThat(transferCount).isBetween(1, 10);

    IntStream.range(0, 16).forEach(_ -> countRequests(reader, lookup));
    assertThat(countRequests(reader, lookup)).isZero();
  }

  @Test
  void loopOverAStoredListFetchesAheadTwoLevelsDeep() {
    List<Ref<Article>> shuffled = new ArrayList<>(articles);
    Collections.shuffle(shuffled, new Random(1));
    Ref<Issue> issue = writer.run(tx -> tx.create(new Issue(shuffled)));
    ObjectDatabase reader = openDatabase();
    // The loop's transaction then finds the list decoded, and reads none of its bytes.
    reader.read(snapshot -> snapshot.get(issue));

    assertThat(
            countRequests(
                reader, snapshot -> readAuthors(snapshot, snapshot.get(issue).articles())))
        .isLessThan(40);
  }

  @Test
  void loopOverCachedElementsFetchesTheirReferencesAhead() {
    List<Ref<Article>> shuffled = new ArrayList<>(articles);
    Collections.shuffle(shuffled, new Random(1));
    Ref<Issue> issue = writer.run(tx -> tx.create(new Issue(shuffled)));
    ObjectDatabase reader = openDatabase();
    reader.read(snapshot -> snapshot.getAll(articles));

    assertThat(
            countRequests(
                reader, snapshot -> readAuthors(snapshot, snapshot.get(issue).articles())))
        .isLessThan(15);
  }

  @Test
  void loopOverManyShortListsCostsAboutTwoRequestsForEach() {
    List<Ref<Issue>> issues =
        writer.run(
            tx ->
                IntStream.range(0, 100)
                    .mapToObj(
                        issue ->
                            IntStream.range(0, 20)
                                .mapToObj(n -> articles.get((issue * 20 + n) * 37 % COUNT))
                                .toList())
                    .map(list -> tx.create(new Issue(list)))
                    .toList());

    assertThat(
            countRequests(
                openDatabase(),
                snapshot ->
                    issues.forEach(issue -> readAuthors(snapshot, snapshot.get(issue).articles()))))
        .isLessThan(210);
  }

  @Test
  void loopOverObjectsThatWereCreatedTogetherFetchesAhead() {
    assertThat(
            countRequests(openDatabase(), snapshot -> articles.reversed().forEach(snapshot::get)))
        .isLessThan(25);
    assertThat(countRequests(openDatabase(), snapshot -> readAuthors(snapshot, articles)))
        .isLessThan(30);
  }

  @Test
  void loopOverAMapsValuesFetchesAhead() {
    PersistentSortedMap<Integer, Ref<Article>> index =
        writer.run(
            tx -> {
              PersistentSortedMap<Integer, Ref<Article>> map =
                  PersistentSortedMap.createIndex(tx, Integer.class);
              IntStream.range(0, COUNT).forEach(n -> map.put(tx, n, articles.get(n * 37 % COUNT)));
              return map;
            });

    assertThat(
            countRequests(
                openDatabase(),
                snapshot ->
                    index.select(snapshot).stream()
                        .forEach(entry -> snapshot.get(entry.getValue()))))
        .isLessThan(60);
  }

  @Test
  void serverSendsWhatOtherClientsLoadedAfterTheSameMiss() {
    Consumer<ObjectSnapshot> render =
        snapshot ->
            List.of(900, 20, 1500, 333, 1200)
                .forEach(n -> assertThat(snapshot.get(articles.get(n)).number()).isEqualTo(n));
    assertThat(countRequests(openDatabase(), render)).isEqualTo(5);
    // The server learns from reports, which leave with the clients' next pings.
    ObjectDatabase reader =
        await()
            .pollInterval(Duration.ofMillis(400))
            .atMost(Duration.ofSeconds(30))
            .pollInSameThread()
            .until(RoundTripTest::openDatabase, database -> countRequests(database, render) == 1);

    writer.run(tx -> tx.update(articles.get(333), old -> new Article(-1, "", old.author())));
    TestDatabase.catchUp(reader);
    assertThat(reader.<Integer>read(snapshot -> snapshot.get(articles.get(333)).number()))
        .isEqualTo(-1);
  }

  @Test
  void scatteredReadsFetchNothingElse() {
    Ref<Issue> issue = writer.run(tx -> tx.create(new Issue(articles)));
    ObjectDatabase reader = openDatabase();
    long entryCount = countCacheEntries(reader);
    countRequests(
        reader,
        snapshot ->
            IntStream.range(0, 50)
                .forEach(n -> snapshot.get(snapshot.get(issue).articles().get(n * 37))));

    assertThat(countCacheEntries(reader) - entryCount).isEqualTo(51);
  }

  @Test
  void objectsTooLargeToFetchAheadCostFewExtraRequests() {
    Random random = new Random(1);
    List<Ref<Article>> large =
        writer.run(
            tx -> {
              Ref<Author> author = tx.create(new Author("one"));
              return IntStream.range(0, 40)
                  .mapToObj(n -> tx.create(new Article(n, createText(random, 100_000), author)))
                  .toList();
            });

    assertThat(countRequests(openDatabase(), snapshot -> large.forEach(snapshot::get)))
        .isBetween(40L, 45L);
  }

  private static String createText(Random random, int length) {
    return new String(random.ints(length, '!', '~').toArray(), 0, length);
  }

  private static void readAuthors(ObjectSnapshot snapshot, List<Ref<Article>> references) {
    for (Ref<Article> reference : references) {
      Article article = snapshot.get(reference);
      assertThat(snapshot.get(article.author()).name()).isEqualTo("author " + article.number());
    }
  }

  private static List<Ref<Article>> createArticles(ObjectTransaction tx) {
    List<Ref<Author>> authors =
        IntStream.range(0, COUNT).mapToObj(n -> tx.create(new Author("author " + n))).toList();
    return IntStream.range(0, COUNT)
        .mapToObj(n -> tx.create(new Article(n, "body".repeat(50), authors.get(n))))
        .toList();
  }

  /** The small nodes give it three levels or more. */
  private PersistentSortedMap<Integer, Ref<Article>> createIndex() {
    return writer.run(
        tx -> {
          PersistentSortedMap<Integer, Ref<Article>> index =
              PersistentSortedMap.createIndex(tx, Integer.class, 256);
          index.buildFromSorted(
              tx, IntStream.range(0, COUNT).mapToObj(n -> Map.entry(n, articles.get(n))));
          return index;
        });
  }

  private static ObjectDatabase openDatabase() {
    return SERVER.openDatabase(Author.class, Article.class, Issue.class);
  }

  private static long countCacheEntries(ObjectDatabase database) {
    return database.getClient().getStatistics().cacheEntryCount();
  }
}
