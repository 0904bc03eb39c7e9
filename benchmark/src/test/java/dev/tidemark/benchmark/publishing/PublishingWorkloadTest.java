package dev.tidemark.benchmark.publishing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.TidemarkDriver;
import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.publishing.PublishingDriver.Commit;
import dev.tidemark.benchmark.publishing.PublishingDriver.Page;
import dev.tidemark.benchmark.publishing.PublishingDriver.Reading;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.testkit.EmbeddedServer;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The workload on a real server, with faults planted between the driver and the checker. */
class PublishingWorkloadTest {
  private static final int CLIENT_COUNT = 3;
  private static final int ARTICLE_COUNT = 100;
  private static final List<TransactionType> TYPES =
      List.of(
          TransactionType.RENDER,
          TransactionType.SEARCH,
          TransactionType.EDIT,
          TransactionType.PUBLISH,
          TransactionType.REINDEX);
  private static final Corpus CORPUS = new Corpus(ARTICLE_COUNT, 1);

  private final EmbeddedServer server = EmbeddedServer.start();
  private final PublishingDriver driver;

  PublishingWorkloadTest(@TempDir Path caches) {
    driver =
        new ExamplePublisherDriver(
            new TidemarkDriver(_ -> server.createClientBuilder(), caches, List::of), CLIENT_COUNT);
  }

  @AfterEach
  void stopServer() {
    driver.close();
    server.close();
  }

  @Test
  void acceptsConcurrentTransactionsAndUnknownOutcomes() {
    PublishingWorkload workload = new PublishingWorkload(driver, CORPUS, _ -> {});
    runTransactions(workload);
    for (TransactionType type : List.of(TransactionType.EDIT, TransactionType.PUBLISH)) {
      for (boolean saved : new boolean[] {true, false}) {
        driver.synchronizeClient(0);
        server.injectUnknownOutcome(saved);
        assertThatThrownBy(workload.prepareTransaction(type, 0, new SplittableRandom(1))::get)
            .isInstanceOf(DriverClient.OutcomeUnknownException.class);
      }
    }

    PublishingVerdict verdict = workload.verifyRun(_ -> {});

    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.articleCount()).isEqualTo(ARTICLE_COUNT + 40 + 1);
    assertThat(verdict.answerCount()).isEqualTo(80 + ARTICLE_COUNT + 40 + 2);
  }

  @Test
  void detectsUnacknowledgedWrite() {
    PublishingWorkload workload = new PublishingWorkload(driver, CORPUS, _ -> {});
    driver.editArticle(0, CORPUS.getSlug(7), body -> body);

    assertThat(workload.verifyRun(_ -> {}).violations())
        .singleElement()
        .asString()
        .contains("article 7", "has revision 1");
  }

  /** Each corrupts the result of one call. */
  enum Fault {
    WRONG_BODY("renderPage", "never had"),
    WRONG_AUTHOR("renderPage", "the author"),
    INCOMPLETE_SECTION("renderPage", "omits article"),
    MISSING_PAGE("renderPage", "did not find"),
    INCOMPLETE_SEARCH("searchTitles", "omits article"),
    REPEATED_REVISION("editArticle", "does not follow"),
    MISSING_INDEX_ENTRY("checkIndexes", "planted");

    private final String methodName;
    private final String expectedMessage;

    Fault(String methodName, String expectedMessage) {
      this.methodName = methodName;
      this.expectedMessage = expectedMessage;
    }
  }

  @ParameterizedTest
  @EnumSource
  void detectsOneWrongResult(Fault fault) {
    AtomicBoolean isPlanted = new AtomicBoolean();
    PublishingDriver faulty =
        (PublishingDriver)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PublishingDriver.class},
                (_, method, arguments) -> {
                  Object result;
                  try {
                    result = method.invoke(driver, arguments);
                  } catch (InvocationTargetException e) {
                    throw Objects.requireNonNull(e.getCause());
                  }
                  boolean isEmptyList =
                      result instanceof Reading<?> reading && reading.value().equals(List.of());
                  return method.getName().equals(fault.methodName)
                          && !isEmptyList
                          && !isPlanted.getAndSet(true)
                      ? corruptResult(fault, result)
                      : result;
                });
    PublishingWorkload workload = new PublishingWorkload(faulty, CORPUS, _ -> {});
    runTransactions(workload);

    assertThat(workload.verifyRun(_ -> {}).violations())
        .anyMatch(violation -> violation.contains(fault.expectedMessage));
  }

  private static Object corruptResult(Fault fault, Object result) {
    return switch (result) {
      case Commit commit -> new Commit(commit.result(), commit.revision() - 1);
      case Reading<?>(long tid, int loadCount, List<?> titles) ->
          new Reading<>(tid, loadCount, titles.subList(1, titles.size()));
      case Reading<?>(long tid, int loadCount, Optional<?> page) ->
          new Reading<>(
              tid,
              loadCount,
              page.filter(_ -> fault != Fault.MISSING_PAGE)
                  .map(found -> corruptPage(fault, (Page) found)));
      case PublishingDriver.IndexCheck check ->
          new PublishingDriver.IndexCheck(
              check.articleCount(), check.entryCount(), List.of("planted"));
      default -> throw new IllegalArgumentException("Cannot corrupt " + result);
    };
  }

  private static Page corruptPage(Fault fault, Page page) {
    List<String> titles = page.latestTitles();
    return new Page(
        page.title(),
        fault == Fault.WRONG_BODY ? page.body() + "s" : page.body(),
        page.revision(),
        fault == Fault.WRONG_AUTHOR ? "Nobody" : page.author(),
        fault == Fault.INCOMPLETE_SECTION ? titles.subList(0, titles.size() - 1) : titles);
  }

  private static void runTransactions(PublishingWorkload workload) {
    ParallelTasks.runAll(
        2 * CLIENT_COUNT,
        200,
        (worker, index) -> {
          var _ =
              workload
                  .prepareTransaction(
                      TYPES.get(index % TYPES.size()),
                      worker % CLIENT_COUNT,
                      new SplittableRandom(index))
                  .get();
        });
  }
}
