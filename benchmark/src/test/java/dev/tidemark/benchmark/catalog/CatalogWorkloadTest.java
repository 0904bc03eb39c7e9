package dev.tidemark.benchmark.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.benchmark.load.ParallelTasks;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.examples.publisher.Catalog;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CatalogWorkloadTest {
  private final EmbeddedServer server = EmbeddedServer.start();
  private final CatalogWorkload workload =
      new CatalogWorkload(_ -> server.createClientBuilder().connect(), 3, 200, 1, _ -> {});

  @AfterEach
  void stopServer() {
    workload.close();
    server.close();
  }

  @Test
  void concurrentTransactionsAndUnknownOutcomesLeaveAConsistentCatalog() {
    List<TransactionType> types =
        List.of(
            TransactionType.RENDER,
            TransactionType.EDIT,
            TransactionType.PUBLISH,
            TransactionType.REINDEX);
    ParallelTasks.runAll(
        6,
        80,
        (worker, index) ->
            assertThat(
                    workload
                        .prepareTransaction(
                            types.get(index % types.size()),
                            worker % 3,
                            new SplittableRandom(index))
                        .get()
                        .loadCount())
                .isPositive());
    for (boolean saved : new boolean[] {true, false}) {
      workload.getClient(0).beginLatest().close();
      server.injectUnknownOutcome(saved);
      assertThatThrownBy(
              () ->
                  workload
                      .prepareTransaction(TransactionType.EDIT, 0, new SplittableRandom(1))
                      .get())
          .hasCauseInstanceOf(CommitOutcomeUnknownException.class);
    }
    CatalogVerdict verdict = workload.verifyCatalog();
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.articleCount()).isEqualTo(220);
  }

  @Test
  void unacknowledgedWriteIsAViolation() {
    ObjectDatabase database = ObjectDatabase.open(workload.getClient(0), Catalog.class);
    Catalog catalog = Catalog.open(database);
    database.run(tx -> catalog.edit(tx, "archive-7", "Title", "Body"));
    assertThat(workload.verifyCatalog().violations())
        .containsExactly("archive-7 holds 2 writes, but 1 were acknowledged");
  }
}
