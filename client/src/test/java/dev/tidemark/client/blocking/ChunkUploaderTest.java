package dev.tidemark.client.blocking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Bug 1371. */
class ChunkUploaderTest {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final long SAVED_TID = 7;

  private long nowNanos;
  private int attemptCount;

  @Test
  void transferLongerThanRetryTimeoutIsRepeated() {
    assertThat(
            awaitWithRetries(
                createFailingAttempt(RETRY_TIMEOUT.multipliedBy(2)),
                () -> CompletableFuture.completedFuture(SAVED_TID)))
        .isEqualTo(SAVED_TID);
  }

  @Test
  void repetitionsEndOneRetryTimeoutAfterTheFirstFailure() {
    Supplier<CompletableFuture<Long>> attempt =
        () -> createFailingAttempt(RETRY_TIMEOUT.dividedBy(3));

    assertThatThrownBy(() -> awaitWithRetries(attempt.get(), attempt))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("retryTimeout=PT30S");
    assertThat(attemptCount).isEqualTo(4);
  }

  private long awaitWithRetries(
      CompletableFuture<Long> firstResult, Supplier<CompletableFuture<Long>> repetition) {
    return ChunkUploader.awaitWithRetries(firstResult, repetition, RETRY_TIMEOUT, () -> nowNanos);
  }

  /** Returns a failed future, whose {@code join} advances the clock by {@code duration}. */
  private CompletableFuture<Long> createFailingAttempt(Duration duration) {
    attemptCount++;
    CompletableFuture<Long> result =
        new CompletableFuture<>() {
          @Override
          public Long join() {
            nowNanos += duration.toNanos();
            return super.join();
          }
        };
    result.completeExceptionally(new UnavailableException("The commit was not saved"));
    return result;
  }
}
