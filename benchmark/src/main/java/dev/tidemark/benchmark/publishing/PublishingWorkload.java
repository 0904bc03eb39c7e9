package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.load.LoadTarget;
import dev.tidemark.benchmark.load.Measurement.Series;
import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.publishing.PublishingDriver.Commit;
import dev.tidemark.benchmark.publishing.PublishingDriver.Page;
import dev.tidemark.benchmark.publishing.PublishingDriver.Reading;
import dev.tidemark.benchmark.publishing.PublishingDriver.UnresolvedCommitException;
import dev.tidemark.benchmark.publishing.PublishingHistory.Answer;
import dev.tidemark.benchmark.publishing.PublishingHistory.Interval;
import dev.tidemark.benchmark.publishing.PublishingHistory.Write;
import dev.tidemark.benchmark.report.StepReport.LatencyLimit;
import dev.tidemark.benchmark.workload.TransactionType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The {@code publishing} workload, as docs/benchmark.md defines it. It records every write and
 * answer, and checks them after the load, so that the check takes no CPU from the measurement.
 * Changing the transactions invalidates all scores. Thread-safe.
 */
public final class PublishingWorkload implements LoadTarget, AutoCloseable {
  public static final List<LatencyLimit> LIMITS =
      List.of(
          new LatencyLimit("render", Series.RENDER, 5),
          new LatencyLimit("search", Series.SEARCH, 20),
          new LatencyLimit("edit", Series.EDIT, 20),
          new LatencyLimit("publish", Series.PUBLISH, 50),
          new LatencyLimit("re-index", Series.REINDEX, 250),
          new LatencyLimit("visibility", Series.VISIBILITY, 50));

  private static final long SNAPSHOT_CHECK_INTERVAL_MILLIS = 100;
  private static final int READ_BACK_CONCURRENCY = 64;

  private final PublishingDriver driver;
  private final Corpus corpus;
  private final Publications publications;
  private final PublishingHistory history = new PublishingHistory();
  private final Violations violations = new Violations();
  private final Queue<Runnable> unresolvedCommits = new ConcurrentLinkedQueue<>();
  private final LongAdder snapshotCheckCount = new LongAdder();
  private final ScheduledExecutorService snapshotChecker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("snapshot-checker").daemon().factory());

  /** Populates the empty database of {@code driver}, and starts the concurrent index checks. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  public PublishingWorkload(PublishingDriver driver, Corpus corpus, Consumer<String> log) {
    this.driver = driver;
    this.corpus = corpus;
    publications = new Publications(corpus.getInitialArticleCount());
    driver.populate(corpus, log);
    IntStream.range(0, corpus.getInitialArticleCount())
        .parallel()
        .forEach(
            number ->
                history.recordWrite(
                    describePublication(corpus.createDraft(number), Interval.BEFORE_LOAD)));
    snapshotChecker.scheduleWithFixedDelay(
        this::checkRandomArticle, 0, SNAPSHOT_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public int getSize() {
    return driver.getClientCount();
  }

  @Override
  public int getClientIndex(int slot) {
    return slot;
  }

  @Override
  public long getVisibleTid(int slot) {
    return driver.getVisibleTid(slot);
  }

  @Override
  public DriverClient.CacheCounts sumCacheCounts() {
    return driver.sumCacheCounts();
  }

  @Override
  public void startTransaction(TransactionType type, Runnable task) {
    driver.startTransaction(type, task);
  }

  @Override
  public double getRate(TransactionType type, double scale) {
    return scale
        * switch (type) {
          case RENDER -> 3000;
          case SEARCH -> 200;
          case EDIT -> 1000;
          case PUBLISH -> 138;
          case REINDEX -> 12;
          case HOT_UPDATE -> 0;
        };
  }

  @Override
  public Supplier<Result> prepareTransaction(
      TransactionType type, int slot, RandomGenerator random) {
    long seed = random.nextLong();
    return () -> {
      try {
        return runTransaction(type, slot, new SplittableRandom(seed));
      } catch (RuntimeException e) {
        reportUnlessFault(type + " on client " + slot, e);
        throw e;
      }
    };
  }

  /**
   * Reads every article back through the clients, compares the indexes with the articles, and
   * checks all answers. No transaction may be running, and none may start later.
   */
  public PublishingVerdict verifyRun(Consumer<String> log) {
    snapshotChecker.close();
    int issuedCount = publications.getIssuedCount();
    PublishingDriver.IndexCheck indexes = null;
    try {
      unresolvedCommits.forEach(Runnable::run);
      log.accept("reading " + issuedCount + " articles back");
      ParallelTasks.runAll(
          READ_BACK_CONCURRENCY, getSize(), (_, slot) -> driver.synchronizeClient(slot));
      ParallelTasks.runAll(
          READ_BACK_CONCURRENCY,
          issuedCount,
          (_, number) ->
              recordPage(
                  number,
                  driver.renderPage(number % getSize(), corpus.getSlug(number)).value(),
                  Interval.AFTER_LOAD));
      log.accept("checking the indexes");
      indexes = driver.checkIndexes();
      indexes.violations().forEach(violations::addViolation);
    } catch (RuntimeException e) {
      violations.addViolation("The final check failed: " + e);
    }
    log.accept("checking the answers");
    PublishingChecker checker = new PublishingChecker(corpus, history, issuedCount, violations);
    LongAdder answerCount = new LongAdder();
    history.forEachAnswer(
        answer -> {
          checker.checkAnswer(answer);
          answerCount.increment();
        });
    long articleCount = checker.countSavedArticles();
    if (indexes != null && indexes.articleCount() != articleCount) {
      violations.addViolation(
          "The database has %s articles, expected %s"
              .formatted(indexes.articleCount(), articleCount));
    }
    return new PublishingVerdict(
        answerCount.sum(),
        snapshotCheckCount.sum(),
        articleCount,
        indexes == null ? 0 : indexes.entryCount(),
        violations.getCount(),
        violations.getDescriptions());
  }

  /** Stops the concurrent checks, and leaves the driver open. */
  @Override
  public void close() {
    snapshotChecker.close();
  }

  private Result runTransaction(TransactionType type, int slot, RandomGenerator random) {
    return switch (type) {
      case RENDER -> renderPage(slot, corpus.sampleAge(random));
      case SEARCH -> searchTitles(slot, corpus.sampleQuery(random));
      case EDIT, REINDEX ->
          editArticle(type, slot, corpus.sampleEditedNumber(random), random.nextLong());
      case PUBLISH -> publishArticle(slot);
      case HOT_UPDATE -> throw new IllegalArgumentException("This workload has no " + type);
    };
  }

  private Result renderPage(int slot, int age) {
    int number = publications.findVisibleNumber(driver.getVisibleTid(slot), age);
    long startNanos = System.nanoTime();
    Reading<Optional<Page>> reading = driver.renderPage(slot, corpus.getSlug(number));
    if (reading.value().isEmpty()) {
      violations.addViolation("Client " + slot + " did not find the visible article " + number);
    }
    recordPage(number, reading.value(), createInterval(reading.snapshotTid(), startNanos));
    return new Result(0, 1, reading.loadCount(), 0);
  }

  private void recordPage(int number, Optional<Page> found, Interval interval) {
    Page page = found.orElse(null);
    if (page == null) {
      recordAnswer(interval, true, new int[] {number, PublishingHistory.ABSENT, 0}, List.of());
      return;
    }
    if (Corpus.parseTitle(page.title()) != number
        || !page.author().equals(Corpus.getAuthorName(corpus.getAuthorIndex(number)))) {
      violations.addViolation(
          "The page of article %s has the title \"%s\" and the author \"%s\""
              .formatted(number, page.title(), page.author()));
    }
    recordAnswer(
        interval,
        true,
        new int[] {number, page.revision(), page.body().hashCode()},
        page.latestTitles());
  }

  private Result searchTitles(int slot, int[] words) {
    long startNanos = System.nanoTime();
    Reading<List<String>> reading =
        driver.searchTitles(slot, Arrays.stream(words).mapToObj(corpus::getWord).toList());
    recordAnswer(createInterval(reading.snapshotTid(), startNanos), false, words, reading.value());
    return new Result(0, 1, reading.loadCount(), 0);
  }

  private void recordAnswer(Interval interval, boolean isRender, int[] query, List<String> titles) {
    if (titles.size() > PublishingDriver.LIST_LENGTH) {
      throw new IllegalStateException("An answer lists " + titles.size() + " titles");
    }
    int[] listedNumbers = new int[titles.size()];
    Arrays.setAll(listedNumbers, index -> Corpus.parseTitle(titles.get(index)));
    history.recordAnswer(
        new Answer(interval, isRender, publications.getIssuedCount(), query, listedNumbers));
  }

  private Result publishArticle(int slot) {
    Corpus.Draft draft = corpus.createDraft(publications.issueNumber());
    Result result = null;
    try {
      result =
          runWrite(
              () -> driver.publishArticle(slot, draft),
              (_, interval) -> describePublication(draft, interval));
      return result;
    } finally {
      publications.recordOutcome(draft.number(), result != null, result == null ? 0 : result.tid());
    }
  }

  private static Write describePublication(Corpus.Draft draft, Interval interval) {
    return new Write(
        interval, TransactionType.PUBLISH, draft.number(), 0, 0, 0, draft.body().hashCode());
  }

  private Result editArticle(TransactionType type, int slot, int number, long seed) {
    var change =
        new UnaryOperator<String>() {
          private int baseHash;
          private int bodyHash;

          @Override
          public String apply(String body) {
            String changed =
                type == TransactionType.EDIT
                    ? corpus.editBody(body, seed)
                    : corpus.formatBody(corpus.createText(seed));
            baseHash = body.hashCode();
            bodyHash = changed.hashCode();
            return changed;
          }
        };
    return runWrite(
        () -> driver.editArticle(slot, corpus.getSlug(number), change),
        (commit, interval) ->
            new Write(
                interval, type, number, commit.revision(), seed, change.baseHash, change.bodyHash));
  }

  private Result runWrite(
      Supplier<Commit> transaction, BiFunction<Commit, Interval, Write> describe) {
    long startNanos = System.nanoTime();
    Consumer<Commit> recorder =
        commit ->
            history.recordWrite(
                describe.apply(commit, createInterval(commit.result().tid(), startNanos)));
    try {
      Commit commit = transaction.get();
      recorder.accept(commit);
      return commit.result();
    } catch (UnresolvedCommitException e) {
      unresolvedCommits.add(() -> e.resolveCommit().ifPresent(recorder));
      throw new DriverClient.OutcomeUnknownException(e);
    }
  }

  /** Checks the index entries of the newest article, or of one that is being edited. */
  private void checkRandomArticle() {
    RandomGenerator random = ThreadLocalRandom.current();
    int slot = random.nextInt(getSize());
    try {
      int number =
          random.nextBoolean()
              ? publications.findVisibleNumber(driver.getVisibleTid(slot), 0)
              : corpus.sampleEditedNumber(random);
      driver.checkArticle(slot, corpus.getSlug(number)).forEach(violations::addViolation);
      snapshotCheckCount.increment();
    } catch (RuntimeException e) {
      reportUnlessFault("An index check on client " + slot, e);
    }
  }

  private void reportUnlessFault(String subject, RuntimeException failure) {
    if (!(failure instanceof DriverClient.NotSavedException
        || failure instanceof DriverClient.OutcomeUnknownException)) {
      violations.addViolation(subject + " failed: " + failure);
    }
  }

  private static Interval createInterval(long tid, long startNanos) {
    return tid != 0 ? new Interval(tid, tid) : new Interval(startNanos, System.nanoTime());
  }
}
