package dev.tidemark.storage.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MergeBudgetTest {
  private static final int MERGE_COUNT = 12;

  @ParameterizedTest
  @CsvSource({"30, 6, 5", "30, 100, 1", "0, 4, 2", "4096, 6, 12"})
  void onlyTheMergesThatFitRunAtOnce(long budgetMib, long inputMib, int expectedCount)
      throws InterruptedException {
    MergeBudget budget = new MergeBudget(budgetMib << 20);
    AtomicInteger startedCount = new AtomicInteger();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Runnable merge =
        () -> {
          startedCount.incrementAndGet();
          completion.join();
        };
    List<Thread> threads =
        Stream.generate(
                () -> Thread.ofPlatform().start(() -> budget.runMerge(inputMib << 20, merge)))
            .limit(MERGE_COUNT)
            .toList();
    try {
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  startedCount.get() >= expectedCount
                      && threads.stream()
                          .allMatch(thread -> thread.getState() == Thread.State.WAITING));
      assertThat(startedCount).hasValue(expectedCount);
    } finally {
      completion.complete(null);
      for (Thread thread : threads) {
        thread.join();
      }
    }
    assertThat(startedCount).hasValue(MERGE_COUNT);
  }
}
