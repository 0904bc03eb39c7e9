package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.FaultableClients;
import dev.tidemark.benchmark.load.LoadTarget;
import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.load.Progress;
import dev.tidemark.benchmark.load.Retries;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.examples.publisher.Article;
import dev.tidemark.examples.publisher.Author;
import dev.tidemark.examples.publisher.Publisher;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the example publisher on Tidemark, with a connection and a disk cache for each client. */
public final class ExamplePublisherDriver implements PublishingDriver, FaultableClients {
  private static final long CACHE_BYTES = 16 << 20;
  private static final int CONNECT_CONCURRENCY = 64;

  private final Driver servers;
  private final AtomicReferenceArray<@Nullable Publisher> publishers;
  private final AtomicLong closedCacheFaultCount = new AtomicLong();
  private List<Ref<Author>> authors = List.of();

  /** {@code servers} must be a {@link TidemarkDriver}. */
  public ExamplePublisherDriver(Driver servers, int clientCount) {
    this.servers = servers;
    publishers = new AtomicReferenceArray<>(clientCount);
  }

  @Override
  public void populate(Corpus corpus, Consumer<String> log) {
    try (TidemarkClient client = openClient("loader")) {
      authors = loadCorpus(Publisher.open(client), corpus, log);
    }
    log.accept("connecting " + getSize() + " clients");
    ParallelTasks.runAll(
        CONNECT_CONCURRENCY,
        getSize(),
        (_, slot) -> {
          connectClient(slot);
          synchronizeClient(slot);
        });
  }

  /** Stores the authors and the initial articles, and returns the authors. */
  static List<Ref<Author>> loadCorpus(Publisher publisher, Corpus corpus, Consumer<String> log) {
    List<Ref<Author>> authors =
        publisher
            .getDatabase()
            .run(
                tx ->
                    IntStream.range(0, Corpus.AUTHOR_COUNT)
                        .mapToObj(index -> tx.create(new Author(Corpus.getAuthorName(index))))
                        .toList());
    Progress progress = new Progress("reading articles", corpus.getInitialArticleCount(), log);
    publisher.importArticles(
        IntStream.range(0, corpus.getInitialArticleCount())
            .mapToObj(
                number -> {
                  progress.advance(1);
                  return createArticle(corpus.createDraft(number), authors);
                }));
    return authors;
  }

  @Override
  public int getSize() {
    return publishers.length();
  }

  @Override
  public int getClientCount() {
    return getSize();
  }

  @Override
  public String getClientName(int slot) {
    return "client-" + slot;
  }

  @Override
  public void connectClient(int slot) {
    TidemarkClient client = openClient(getClientName(slot));
    publishers.set(slot, Retries.repeatWhileUnavailable(() -> Publisher.open(client)));
  }

  @Override
  public void closeClient(int slot) {
    closedCacheFaultCount.addAndGet(getClient(slot).getStatistics().cacheFaultCount());
    getClient(slot).close();
  }

  @Override
  public void synchronizeClient(int slot) {
    Retries.repeatWhileUnavailable(() -> getClient(slot).beginLatest()).close();
  }

  @Override
  public long getVisibleTid(int slot) {
    return getClient(slot).getLastTid();
  }

  @Override
  public DriverClient.CacheCounts sumCacheCounts() {
    return IntStream.range(0, getSize())
        .mapToObj(slot -> TidemarkDriver.readCounts(getClient(slot)))
        .reduce(DriverClient.CacheCounts.ZERO, DriverClient.CacheCounts::add);
  }

  @Override
  public Reading<Optional<Page>> renderPage(int slot, String slug) {
    return runRead(
        slot,
        (publisher, snapshot) -> {
          Publisher.Page page;
          try {
            page = publisher.render(snapshot, slug);
          } catch (NoSuchElementException _) {
            return Optional.empty();
          }
          Article article = page.article();
          return Optional.of(
              new Page(
                  article.title(),
                  article.body(),
                  article.revision(),
                  page.author().name(),
                  page.latestTitles()));
        });
  }

  @Override
  public Reading<List<String>> searchTitles(int slot, List<String> words) {
    return runRead(
        slot,
        (publisher, snapshot) ->
            publisher.search(snapshot, words.toArray(String[]::new)).stream()
                .map(Article::title)
                .toList());
  }

  @Override
  public Commit publishArticle(int slot, Corpus.Draft draft) {
    Article article = createArticle(draft, authors);
    return runWrite(
        slot,
        (publisher, tx) -> {
          publisher.publish(tx, article);
          return article;
        });
  }

  @Override
  public Commit editArticle(int slot, String slug, UnaryOperator<String> change) {
    return runWrite(slot, (publisher, tx) -> publisher.edit(tx, slug, change));
  }

  @Override
  public List<String> checkArticle(int slot, String slug) {
    return runRead(
            slot,
            (publisher, snapshot) -> publisher.checkArticles(snapshot, List.of(slug)).violations())
        .value();
  }

  @Override
  public IndexCheck checkIndexes() {
    try (TidemarkClient client = openClient("read-back")) {
      Publisher publisher = Publisher.open(client);
      try (ObjectSnapshot snapshot = publisher.getDatabase().wrap(client.beginLatest())) {
        var report = publisher.checkIndexes(snapshot);
        List<String> violations = new ArrayList<>(report.violations());
        long faultCount = closedCacheFaultCount.get() + sumCacheCounts().faultCount();
        if (faultCount > 0) {
          violations.add("The servers disproved " + faultCount + " cached versions");
        }
        return new IndexCheck(report.memberCount(), report.entryCount(), violations);
      }
    }
  }

  @Override
  public void close() {
    ParallelTasks.runAll(
        CONNECT_CONCURRENCY,
        getSize(),
        (_, slot) -> {
          if (publishers.get(slot) != null) {
            getClient(slot).close();
          }
        });
  }

  private static Article createArticle(Corpus.Draft draft, List<Ref<Author>> authors) {
    return new Article(
        draft.slug(),
        draft.section(),
        authors.get(draft.authorIndex()),
        draft.publishedAt(),
        draft.title(),
        draft.body(),
        0);
  }

  private <T> Reading<T> runRead(int slot, BiFunction<Publisher, ObjectSnapshot, T> body) {
    Publisher publisher = getPublisher(slot);
    try {
      return publisher
          .getDatabase()
          .read(
              snapshot -> {
                T value = body.apply(publisher, snapshot);
                return new Reading<>(snapshot.getSnapshotTid(), snapshot.getReadCount(), value);
              });
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  /** {@code body} returns the article that it wrote. */
  private Commit runWrite(int slot, BiFunction<Publisher, ObjectTransaction, Article> body) {
    Publisher publisher = getPublisher(slot);
    Attempts attempts = new Attempts();
    try {
      publisher
          .getDatabase()
          .run(
              tx -> {
                attempts.count++;
                attempts.revision = body.apply(publisher, tx).revision();
                attempts.loadCount = tx.getReadCount();
                attempts.writeCount = tx.getWriteCount();
                tx.afterCommit(tid -> attempts.savedTid = tid);
              });
    } catch (CommitOutcomeUnknownException e) {
      throw new UnresolvedCommitException(
          e,
          () ->
              Retries.repeatWhileUnavailable(() -> getClient(slot).resolveCommit(e.getCommitId()))
                  .stream()
                  .mapToObj(attempts::createCommit)
                  .findFirst());
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
    return attempts.createCommit(attempts.savedTid);
  }

  /** The figures of a transaction's last attempt. */
  private static final class Attempts {
    private int count;
    private int revision;
    private int loadCount;
    private int writeCount;
    private long savedTid;

    Commit createCommit(long tid) {
      return new Commit(new LoadTarget.Result(tid, count, loadCount, writeCount), revision);
    }
  }

  /** Faults may cause timeouts and close clients. Any other failure is a wrong answer. */
  private static RuntimeException translateFailure(RuntimeException failure) {
    return switch (failure) {
      case UnavailableException _, ConflictException _, SnapshotTooOldException _ ->
          new DriverClient.NotSavedException(failure);
      case IllegalStateException closed when "The client is closed".equals(closed.getMessage()) ->
          new DriverClient.NotSavedException(failure);
      default -> failure;
    };
  }

  private TidemarkClient openClient(String name) {
    return TidemarkDriver.getClient(
        Retries.repeatWhileUnavailable(() -> servers.connect(name, CACHE_BYTES)));
  }

  private TidemarkClient getClient(int slot) {
    return getPublisher(slot).getDatabase().getClient();
  }

  private Publisher getPublisher(int slot) {
    return Objects.requireNonNull(publishers.get(slot));
  }
}
