package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BackgroundSyncTest {
  private static final int BUDGET_BYTES = 100;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Semaphore budget = new Semaphore(BUDGET_BYTES);
  private final AtomicInteger syncCount = new AtomicInteger();
  private final BackgroundSync sync =
      new BackgroundSync(syncCount::incrementAndGet, tasks::add, budget);

  @Test
  void writesWithinTheBudgetDoNotWaitAndShareOneSync() throws Exception {
    sync.requestSync(40);
    sync.requestSync(60);
    assertThat(syncCount).hasValue(0);

    tasks.take().run();

    assertThat(tasks).isEmpty();
    assertThat(syncCount).hasValue(1);
    assertThat(budget.availablePermits()).isEqualTo(BUDGET_BYTES);
  }

  @Test
  void writeBeyondTheBudgetWaitsForSync() throws Exception {
    sync.requestSync(BUDGET_BYTES);
    FutureTask<Boolean> write =
        new FutureTask<>(
            () -> {
              sync.requestSync(1);
              return true;
            });
    Thread.ofPlatform().daemon().start(write);
    while (!budget.hasQueuedThreads() && !write.isDone()) {
      Thread.sleep(1);
    }
    assertThat(write).isNotDone();

    tasks.take().run();

    assertThat(write.get()).isTrue();
    assertThat(tasks).hasSize(1);
  }

  @Test
  void failedSyncReleasesItsBudgetAndIsReportedOnce() throws Exception {
    BackgroundSync failing =
        new BackgroundSync(
            () -> {
              throw new IOException("disk error");
            },
            tasks::add,
            budget);
    failing.requestSync(BUDGET_BYTES);
    tasks.take().run();

    assertThatThrownBy(() -> failing.requestSync(1)).hasMessage("disk error");
    failing.requestSync(1);
    assertThat(budget.availablePermits()).isEqualTo(BUDGET_BYTES - 2);
  }
}
