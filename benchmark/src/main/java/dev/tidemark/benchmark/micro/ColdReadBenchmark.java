package dev.tidemark.benchmark.micro;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.Ref;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Times typed reads through a new client's empty cache. It uses only calls of version 0.1, so that
 * it also runs there as a source file.
 */
public final class ColdReadBenchmark {
  private static final int ARTICLE_COUNT = 10_000;
  private static final int ROUND_COUNT = 15;
  private static final long NUMBER_SUM = (long) ARTICLE_COUNT * (ARTICLE_COUNT - 1) / 2;

  record Author(int number) {}

  record Article(int number, String body, Ref<Author> author) {}

  /** {@code articles} are in random order, and {@code byRank} has them in that order. */
  record Site(List<Ref<Article>> articles, PersistentSortedMap<Integer, Ref<Article>> byRank) {}

  private final EmbeddedServer server;
  private final Ref<Site> site;

  private ColdReadBenchmark(EmbeddedServer server) {
    this.server = server;
    try (TidemarkClient client = server.createClientBuilder().connect()) {
      site = openDatabase(client).run(ColdReadBenchmark::createSite);
    }
  }

  public static void main(String[] arguments) {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      new ColdReadBenchmark(server).runAll();
    }
  }

  private void runAll() {
    timeReads(
        "getAll",
        tx -> tx.getAll(tx.get(site).articles()).stream().mapToLong(Article::number).sum());
    timeReads(
        "loop",
        tx -> tx.get(site).articles().stream().map(tx::get).mapToLong(Article::number).sum());
    timeReads(
        "loop with authors",
        tx ->
            tx.get(site).articles().stream()
                .mapToLong(article -> tx.get(tx.get(article).author()).number())
                .sum());
    timeReads(
        "map values",
        tx ->
            tx.get(site).byRank().select(tx).stream()
                .mapToLong(entry -> tx.get(entry.getValue()).number())
                .sum());
  }

  private void timeReads(String name, ToLongFunction<ObjectSnapshot> reads) {
    double[] millis = new double[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      try (TidemarkClient client = server.createClientBuilder().connect()) {
        ObjectDatabase database = openDatabase(client);
        long startNanos = System.nanoTime();
        long sum = database.read(reads::applyAsLong);
        millis[round] = (System.nanoTime() - startNanos) / 1e6;
        if (sum != NUMBER_SUM) {
          throw new IllegalStateException(name + " read the sum " + sum + ", not " + NUMBER_SUM);
        }
      }
    }
    Arrays.sort(millis);
    System.out.printf("%s: median %.1f ms%n", name, millis[ROUND_COUNT / 2]);
  }

  private static ObjectDatabase openDatabase(TidemarkClient client) {
    return ObjectDatabase.open(client, Site.class);
  }

  private static Ref<Site> createSite(ObjectTransaction tx) {
    Random random = new Random(1);
    List<Ref<Article>> articles = new ArrayList<>();
    for (int number = 0; number < ARTICLE_COUNT; number++) {
      String body = new String(random.ints(500, 'a', 'z').toArray(), 0, 500);
      articles.add(tx.create(new Article(number, body, tx.create(new Author(number)))));
    }
    Collections.shuffle(articles, random);
    PersistentSortedMap<Integer, Ref<Article>> byRank =
        PersistentSortedMap.createIndex(tx, Integer.class);
    byRank.buildFromSorted(
        tx,
        IntStream.range(0, ARTICLE_COUNT).mapToObj(rank -> Map.entry(rank, articles.get(rank))));
    return tx.create(new Site(articles, byRank));
  }
}
