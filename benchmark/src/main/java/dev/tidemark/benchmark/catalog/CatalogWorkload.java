package dev.tidemark.benchmark.catalog;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.load.FaultableClients;
import dev.tidemark.benchmark.load.LoadTarget;
import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.workload.Ranking;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.examples.publisher.ArchiveImport;
import dev.tidemark.examples.publisher.Article;
import dev.tidemark.examples.publisher.Catalog;
import dev.tidemark.examples.publisher.CatalogCheck;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the example publisher at the transaction rates of the {@code vandel} workload, on real
 * indexes. An edit replaces one word of a title, a publication appends to the date index, and a
 * re-index replaces a body and its keywords. Thread-safe.
 */
public final class CatalogWorkload implements LoadTarget, FaultableClients, AutoCloseable {
  /** The word index of this many articles still fits in one commit. */
  public static final int MAX_ARTICLES = 40_000;

  private static final long DECODED_CACHE_BYTES = 2 << 20;
  private static final int CONNECT_CONCURRENCY = 64;
  private static final int SEARCH_LIMIT = 3;

  private final Function<String, TidemarkClient> connector;
  private final ArticleGenerator generator;
  private final Ranking readRanking;
  private final Ranking writeRanking;
  private final CatalogOutcomes outcomes = new CatalogOutcomes();
  private final AtomicReferenceArray<@Nullable ObjectDatabase> databases;
  private final Catalog catalog;

  /**
   * Imports {@code articleCount} articles into a database without a catalog, and connects.
   *
   * @param connector opens the client of a name; a name reopens that name's cache
   */
  public CatalogWorkload(
      Function<String, TidemarkClient> connector,
      int clientCount,
      int articleCount,
      long seed,
      Consumer<String> log) {
    this.connector = connector;
    RandomGenerator random = new SplittableRandom(seed);
    generator = new ArticleGenerator(random);
    readRanking = new Ranking(articleCount, VandelWorkload.READ_SKEW, random);
    writeRanking = new Ranking(articleCount, VandelWorkload.WRITE_SKEW, random);
    log.accept("importing " + articleCount + " articles");
    try (TidemarkClient client = connector.apply("importer")) {
      catalog =
          ArchiveImport.importArticles(
              ObjectDatabase.open(client, Catalog.class),
              IntStream.range(0, articleCount)
                  .mapToObj(index -> generator.createArchivedArticle(index, random)));
    }
    IntStream.range(0, articleCount)
        .mapToObj(ArticleGenerator::getArchivedSlug)
        .forEach(outcomes::recordSaved);
    log.accept("connecting " + clientCount + " clients");
    databases = new AtomicReferenceArray<>(clientCount);
    try {
      ParallelTasks.runAll(CONNECT_CONCURRENCY, clientCount, (_, slot) -> connectClient(slot));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public String getClientName(int slot) {
    return "client-" + slot;
  }

  @Override
  public void closeClient(int slot) {
    checkNoCacheFault(slot);
    getClient(slot).close();
  }

  @Override
  public void connectClient(int slot) {
    TidemarkClient client = connector.apply(getClientName(slot));
    databases.set(slot, ObjectDatabase.open(client, DECODED_CACHE_BYTES, Catalog.class));
  }

  public TidemarkClient getClient(int slot) {
    return getDatabase(slot).getClient();
  }

  @Override
  public int getSize() {
    return databases.length();
  }

  @Override
  public int getClientIndex(int slot) {
    return slot;
  }

  @Override
  public long getVisibleTid(int slot) {
    return getClient(slot).getLastTid();
  }

  @Override
  public DriverClient.CacheCounts sumCacheCounts() {
    List<ClientStatistics> statistics =
        IntStream.range(0, getSize()).mapToObj(slot -> getClient(slot).getStatistics()).toList();
    return new DriverClient.CacheCounts(
        statistics.stream().mapToLong(ClientStatistics::hitCount).sum(),
        statistics.stream().mapToLong(ClientStatistics::missCount).sum(),
        statistics.stream().mapToLong(ClientStatistics::cacheFaultCount).sum());
  }

  @Override
  public double getRate(TransactionType type, double scale) {
    return type == TransactionType.HOT_UPDATE ? 0 : type.getRate(scale);
  }

  @Override
  public Supplier<Result> prepareTransaction(
      TransactionType type, int slot, RandomGenerator random) {
    Ranking ranking = type == TransactionType.RENDER ? readRanking : writeRanking;
    String slug = ArticleGenerator.getArchivedSlug(ranking.sampleIndex(random));
    String word = generator.createWord(random);
    return switch (type) {
      case RENDER -> () -> renderPage(slot, slug, word);
      case EDIT -> () -> runWrite(slot, slug, tx -> replaceTitleWord(tx, slug, word));
      case PUBLISH -> {
        Article article =
            generator.createArticle(Long.toHexString(random.nextLong()), Instant.now(), random);
        yield () -> runWrite(slot, article.slug(), tx -> catalog.publish(tx, article));
      }
      case REINDEX -> {
        String body = generator.createBody(random);
        yield () -> runWrite(slot, slug, tx -> replaceBody(tx, slug, body));
      }
      case HOT_UPDATE, SEARCH -> throw new IllegalArgumentException("The catalog has no " + type);
    };
  }

  /** Checks the whole catalog through an empty cache. Nothing may be writing to it. */
  public CatalogVerdict verifyCatalog() {
    IntStream.range(0, getSize()).forEach(this::checkNoCacheFault);
    try (TidemarkClient client = connector.apply("checker")) {
      outcomes.resolveOutcomes(client);
      try (ObjectSnapshot snapshot =
          ObjectDatabase.open(client, Catalog.class).wrap(client.beginLatest())) {
        CatalogCheck.Result result = CatalogCheck.checkCatalog(snapshot, catalog);
        result.violations().forEach(outcomes::recordViolation);
        outcomes.compareWithArticles(result.articles());
        return new CatalogVerdict(
            result.articles().size(),
            result.indexEntryCount(),
            result.nodeCount(),
            outcomes.getViolations());
      }
    } catch (TidemarkException e) {
      outcomes.recordViolation("the final check failed: " + e);
      return new CatalogVerdict(0, 0, 0, outcomes.getViolations());
    }
  }

  @Override
  public void close() {
    ParallelTasks.runAll(
        CONNECT_CONCURRENCY,
        getSize(),
        (_, slot) -> {
          ObjectDatabase database = databases.get(slot);
          if (database != null) {
            database.getClient().close();
          }
        });
  }

  /** Renders a page with a search box, and checks the indexes against the articles they list. */
  private Result renderPage(int slot, String slug, String word) {
    try {
      return getDatabase(slot)
          .read(
              snapshot -> {
                Catalog.Page page = catalog.render(snapshot, slug);
                Article article = page.article();
                boolean consistent =
                    article.slug().equals(slug)
                        && isLatestOfGroup(page.sectionArticles(), article, Article::section)
                        && isLatestOfGroup(page.authorArticles(), article, Article::author)
                        && catalog.search(snapshot, word, SEARCH_LIMIT).stream()
                            .allMatch(found -> found.isIndexedUnder(word));
                if (!consistent) {
                  outcomes.recordViolation(
                      "client %s: the page of %s with the word %s contradicts an index at snapshot %s"
                          .formatted(slot, slug, word, snapshot.getSnapshotTid()));
                }
                return new Result(0, 1, snapshot.getReadCount(), 0);
              });
    } catch (RuntimeException e) {
      throw classifyFailure(slot, slug, e);
    }
  }

  private static boolean isLatestOfGroup(
      List<Article> latest, Article member, Function<Article, String> getGroup) {
    return !latest.isEmpty()
        && !latest.getFirst().publishedAt().isBefore(member.publishedAt())
        && latest.stream().map(getGroup).allMatch(getGroup.apply(member)::equals);
  }

  private void replaceTitleWord(ObjectTransaction tx, String slug, String word) {
    Article article = catalog.getArticle(tx, slug);
    catalog.edit(
        tx,
        slug,
        article.title().substring(article.title().indexOf(' ') + 1) + " " + word,
        article.body());
  }

  private void replaceBody(ObjectTransaction tx, String slug, String body) {
    catalog.edit(tx, slug, catalog.getArticle(tx, slug).title(), body);
    catalog.reindex(tx, slug);
  }

  private Result runWrite(int slot, String slug, Consumer<ObjectTransaction> body) {
    AtomicInteger attemptCount = new AtomicInteger();
    AtomicReference<@Nullable Result> result = new AtomicReference<>();
    try {
      getDatabase(slot)
          .run(
              tx -> {
                int attempt = attemptCount.incrementAndGet();
                tx.afterCommit(
                    tid ->
                        result.set(
                            new Result(tid, attempt, tx.getReadCount(), tx.getWriteCount())));
                body.accept(tx);
              });
    } catch (RuntimeException e) {
      throw classifyFailure(slot, slug, e);
    }
    outcomes.recordSaved(slug);
    return Objects.requireNonNull(result.get());
  }

  /** Faults may cause timeouts and close clients. Any other failure is a wrong answer. */
  private RuntimeException classifyFailure(int slot, String slug, RuntimeException failure) {
    switch (failure) {
      case CommitOutcomeUnknownException unknown ->
          outcomes.recordUnknown(slug, unknown.getCommitId());
      case UnavailableException _, ConflictException _, SnapshotTooOldException _ -> {}
      case IllegalStateException closed
          when "The client is closed".equals(closed.getMessage()) -> {}
      default -> outcomes.recordViolation("client " + slot + ", " + slug + ": " + failure);
    }
    return new DriverClient.NotSavedException(failure);
  }

  private void checkNoCacheFault(int slot) {
    long faultCount = getClient(slot).getStatistics().cacheFaultCount();
    if (faultCount > 0) {
      outcomes.recordViolation(
          "client " + slot + ": a server disproved " + faultCount + " cached versions");
    }
  }

  private ObjectDatabase getDatabase(int slot) {
    return Objects.requireNonNull(databases.get(slot));
  }
}
