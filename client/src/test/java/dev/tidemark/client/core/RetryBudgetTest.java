package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private long savedCommitCount;
  private long nowNanos;
  private final RetryBudget budget = new RetryBudget(() -> savedCommitCount, () -> nowNanos);

  @Test
  void retriesAreLimitedToABurstAndATenthOfTheSavedCommits() {
    assertThat(countGrantedRetries()).isEqualTo(20);

    savedCommitCount += 55;
    assertThat(countGrantedRetries()).isEqualTo(5);

    nowNanos += Duration.ofSeconds(3).toNanos();
    assertThat(countGrantedRetries()).isEqualTo(3);

    savedCommitCount += 1_000_000;
    assertThat(countGrantedRetries()).isEqualTo(20);
  }

  private long countGrantedRetries() {
    return IntStream.range(0, 1_000).filter(_ -> budget.tryAcquireRetry()).count();
  }
}
