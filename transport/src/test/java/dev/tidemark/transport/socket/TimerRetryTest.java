package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An {@link OutOfMemoryError} loses neither a timer nor a watchdog of a client's event loop. */
class TimerRetryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final EventLoop loop = new EventLoop("test", new SelectorPoller());
  private final AtomicBoolean failed = new AtomicBoolean();
  private final CompletableFuture<Boolean> secondRun = new CompletableFuture<>();

  TimerRetryTest() throws IOException {}

  @AfterEach
  void closeLoop() {
    loop.requestClose();
  }

  @Test
  void failedTimerIsRepeated() {
    loop.schedule(0, this::failFirstRun);

    assertThat(secondRun).succeedsWithin(TIMEOUT);
  }

  @Test
  void failedWatchdogRunsAgain() {
    new InlineScheduler(loop)
        .startWatchdog(
            () -> {
              failFirstRun();
              return false;
            });

    assertThat(secondRun).succeedsWithin(TIMEOUT);
  }

  private void failFirstRun() {
    if (!failed.getAndSet(true)) {
      throw new OutOfMemoryError("injected");
    }
    secondRun.complete(true);
  }
}
