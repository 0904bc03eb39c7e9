package dev.tidemark.benchmark.micro;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexQuery;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.Words;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times each kind of index query, with random and unevenly frequent keys. Its arguments are a
 * server's address, the number of articles, and optionally a part of the names of the queries to
 * run. It loads the articles unless the server has them.
 */
public final class QueryBenchmark {
  record Article(
      String slug, String section, long author, Instant time, List<String> tags, String text) {}

  private static final int SECTION_COUNT = 20;
  private static final int AUTHOR_COUNT = 500;
  private static final int TAG_COUNT = 200;
  private static final int WORD_COUNT = 100_000;
  private static final int WORDS_PER_ARTICLE = 40;
  private static final int PAGE_SIZE = 20;
  private static final long PHASE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Index<Article, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Article.class, String.class, Article::slug);
  private static final Index<Article, String, String> BY_SECTION =
      Index.declareNonUnique("bySection", Article.class, String.class, Article::section)
          .orderedBy(Instant.class, Article::time)
          .including(String.class, Article::slug);
  private static final Index<Article, Long, Void> BY_AUTHOR =
      Index.declareNonUnique("byAuthor", Article.class, Long.class, Article::author)
          .orderedBy(Instant.class, Article::time);
  private static final Index<Article, String, Void> BY_TAG =
      Index.declareMultiValued("byTag", Article.class, String.class, Article::tags)
          .orderedBy(Instant.class, Article::time);
  private static final Index<Article, String, Void> BY_WORD =
      Index.declareMultiValued(
              "byWord", Article.class, String.class, article -> Words.splitText(article.text()))
          .orderedBy(Instant.class, Article::time);

  private final ObjectDatabase database;
  private final IndexedCollection<Article> articles;
  private final int articleCount;
  private final String nameFilter;
  private final SplittableRandom random = new SplittableRandom(1);

  private QueryBenchmark(TidemarkClient client, int articleCount, String nameFilter) {
    this.articleCount = articleCount;
    this.nameFilter = nameFilter;
    database = ObjectDatabase.open(client, Article.class);
    articles =
        database.openCollection(
            "articles-" + articleCount,
            Article.class,
            BY_SLUG,
            BY_SECTION,
            BY_AUTHOR,
            BY_TAG,
            BY_WORD);
  }

  public static void main(String[] arguments) {
    try (TidemarkClient client =
        TidemarkClient.builder()
            .servers(arguments[0])
            .inMemoryCache()
            .cacheSizeBytes(64 << 20)
            .connect()) {
      QueryBenchmark benchmark =
          new QueryBenchmark(
              client, Integer.parseInt(arguments[1]), arguments.length > 2 ? arguments[2] : "");
      benchmark.loadArticles();
      benchmark.measureLists();
      benchmark.measureCounts();
    }
  }

  private void loadArticles() {
    if (database.<Long>read(articles::countMembers) < articleCount) {
      Stream<Article> values =
          IntStream.range(0, articleCount).mapToObj(QueryBenchmark::createArticle);
      measureOnce("load", () -> articles.insertAbsent(BY_SLUG, values));
    }
    measureOnce("buildMemberCount", articles::buildMemberCount);
    measureOnce("counts of sections", () -> articles.buildIndex(BY_SECTION.counted()));
    measureOnce("counts of tags", () -> articles.buildIndex(BY_TAG.counted()));
  }

  private void measureLists() {
    String token =
        database.read(
            tx ->
                articles
                    .select(tx, BY_SECTION)
                    .equalTo("section0")
                    .descending()
                    .sortValueAtMost(toTime(articleCount / 2))
                    .limit(PAGE_SIZE)
                    .listEntryPage()
                    .getNextToken());
    measureQuery(
        "page after a token",
        tx -> readPage(articles.select(tx, BY_SECTION).equalTo("section0").after(token)));
    measureQuery(
        "section before a date",
        tx -> readPage(selectSection(tx).sortValueLessThan(toTime(random.nextInt(articleCount)))));
    measureQuery(
        "section and author",
        tx ->
            readPage(
                selectSection(tx)
                    .intersect(
                        articles
                            .select(tx, BY_AUTHOR)
                            .equalTo((long) chooseRank(random, AUTHOR_COUNT)))));
    measureQuery(
        "word and section",
        tx -> readPage(selectWords(tx).equalTo(chooseWord(random)).intersect(selectSection(tx))));
    measureQuery("one word", tx -> readPage(selectWords(tx).equalTo(chooseWord(random))));
    measureQuery(
        "withBothKeys",
        tx -> readPage(selectWords(tx).withBothKeys(chooseWord(random), chooseWord(random))));
    measureQuery("withAllKeys of 2", tx -> readPage(selectWords(tx).withAllKeys(chooseWords(2))));
    measureQuery("withAllKeys of 3", tx -> readPage(selectWords(tx).withAllKeys(chooseWords(3))));
    measureQuery("withAnyKey of 5", tx -> readPage(selectWords(tx).withAnyKey(chooseWords(5))));
    for (int length = 3; length >= 1; length--) {
      int prefixLength = length;
      measureQuery(
          "prefix of " + length + " letters",
          tx ->
              readPage(
                  selectWords(tx).startingWith(chooseWord(random).substring(0, prefixLength))));
    }
    measureQuery(
        "prefix of 1 letter before a date",
        tx -> readPage(selectLetter(tx).sortValueLessThan(toTime(random.nextInt(articleCount)))));
    measureQuery(
        "prefix of 1 letter and section",
        tx -> readPage(selectLetter(tx).intersect(selectSection(tx))));
  }

  private void measureCounts() {
    measureQuery("countMembers", articles::countMembers);
    measureQuery("count of a section", tx -> selectSection(tx).countEntries());
    measureQuery("countByKey of tags", tx -> articles.select(tx, BY_TAG).countByKey().size());
    measureQuery(
        "distinct authors", tx -> articles.select(tx, BY_AUTHOR).listDistinctKeys().size());
    measureQuery("distinct tags", tx -> articles.select(tx, BY_TAG).listDistinctKeys().size());
    measureQuery(
        "distinct words of a prefix",
        tx ->
            selectWords(tx)
                .startingWith(chooseWord(random).substring(0, 2))
                .limit(PAGE_SIZE)
                .listDistinctKeys()
                .size());
    measureQuery("countByKey of sections for a word", tx -> countKeysForWord(tx, BY_SECTION));
    measureQuery("countByKey of tags for a word", tx -> countKeysForWord(tx, BY_TAG));
  }

  /** The word is in about one of 400 articles. */
  private int countKeysForWord(ObjectSnapshot snapshot, Index<Article, String, ?> index) {
    return articles
        .select(snapshot, index)
        .intersect(selectWords(snapshot).equalTo(toWord(1000 + random.nextInt(1000))))
        .countByKey()
        .size();
  }

  private IndexQuery<Article, String, Void> selectLetter(ObjectSnapshot snapshot) {
    return selectWords(snapshot).startingWith(chooseWord(random).substring(0, 1));
  }

  private IndexQuery<Article, String, String> selectSection(ObjectSnapshot snapshot) {
    return articles
        .select(snapshot, BY_SECTION)
        .equalTo("section" + chooseRank(random, SECTION_COUNT));
  }

  private IndexQuery<Article, String, Void> selectWords(ObjectSnapshot snapshot) {
    return articles.select(snapshot, BY_WORD);
  }

  private List<String> chooseWords(int count) {
    return Stream.generate(() -> chooseWord(random)).limit(count).toList();
  }

  /** The first phase warms up. */
  private void measureQuery(String name, ToLongFunction<ObjectSnapshot> query) {
    if (!name.contains(nameFilter)) {
      return;
    }
    long[] nanos = new long[20_000];
    int count = 0;
    long resultCount = 0;
    long firstRequestCount = 0;
    for (int phase = 0; phase < 2; phase++) {
      firstRequestCount = database.getClient().getStatistics().readRequestCount();
      resultCount = 0;
      long endNanos = System.nanoTime() + PHASE_NANOS;
      for (count = 0; count < nanos.length && System.nanoTime() < endNanos; count++) {
        long startNanos = System.nanoTime();
        resultCount += database.<Long>read(query::applyAsLong);
        nanos[count] = System.nanoTime() - startNanos;
      }
    }
    Arrays.sort(nanos, 0, count);
    long requestCount = database.getClient().getStatistics().readRequestCount() - firstRequestCount;
    System.out.printf(
        Locale.ROOT,
        "%-34s p50 %8.3f ms  p99 %8.3f ms  %6.2f requests  %9.1f results%n",
        name,
        nanos[count / 2] / 1e6,
        nanos[count * 99 / 100] / 1e6,
        (double) requestCount / count,
        (double) resultCount / count);
  }

  private static void measureOnce(String name, Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    System.out.printf(Locale.ROOT, "%-34s %.2f s%n", name, (System.nanoTime() - startNanos) / 1e9);
  }

  private static int readPage(IndexQuery<Article, ?, ?> query) {
    return query.descending().limit(PAGE_SIZE).listMemberPage().getItems().size();
  }

  private static Article createArticle(int number) {
    SplittableRandom random = new SplittableRandom(number);
    return new Article(
        "article-" + number,
        "section" + chooseRank(random, SECTION_COUNT),
        chooseRank(random, AUTHOR_COUNT),
        toTime(number),
        Stream.generate(() -> "tag" + chooseRank(random, TAG_COUNT)).limit(3).toList(),
        Stream.generate(() -> chooseWord(random))
            .limit(WORDS_PER_ARTICLE)
            .collect(Collectors.joining(" ")));
  }

  private static Instant toTime(int number) {
    return Instant.ofEpochSecond(1_700_000_000L + 60L * number);
  }

  private static String chooseWord(SplittableRandom random) {
    return toWord(chooseRank(random, WORD_COUNT));
  }

  /** Returns four letters, the first of which changes most often. */
  private static String toWord(int rank) {
    StringBuilder word = new StringBuilder();
    for (int rest = rank; word.length() < 4; rest /= 26) {
      word.append((char) ('a' + rest % 26));
    }
    return word.toString();
  }

  /** Follows Zipf's law. */
  private static int chooseRank(SplittableRandom random, int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
