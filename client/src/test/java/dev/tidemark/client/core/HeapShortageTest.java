package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The application exhausts the heap for a moment. */
class HeapShortageTest extends ScriptedSession {
  @Test
  void nextCallReplacesALostTick() {
    scheduler.discardTasks();
    scheduler.advance(LEASE);
    CompletableFuture<SnapshotPoint> begin = core.chooseSnapshot();
    idle(Duration.ofSeconds(1));
    assertThat(begin).isCompleted();

    idle(LEASE.multipliedBy(2));
    assertThat(getStatistics().serving()).isTrue();
    assertThat(scheduler.getNanos() - server.getLastPing().sendNanos())
        .isLessThan(Duration.ofMillis(600).toNanos());
    CompletableFuture<?> unanswered = begin().load(X);
    scheduler.advance(UNAVAILABLE_TIMEOUT.plusSeconds(1));
    assertThat(unanswered).isCompletedExceptionally();
  }

  @Test
  @ExpectedFailure(bug = 42, message = "The client stopped after an internal error")
  void clientOutlastsAnOutOfMemoryErrorInItsSession() {
    onWatermarkPublished =
        () -> {
          throw new OutOfMemoryError("injected");
        };
    invalidate(20, X);
    onWatermarkPublished = () -> {};
    CompletableFuture<SnapshotPoint> begin = core.chooseSnapshot();
    scheduler.runDueTasks();

    assertThat(begin).isNotCompletedExceptionally();
  }
}
