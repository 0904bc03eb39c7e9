package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ServerEventLoopTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final ServerEventLoop loop = new ServerEventLoop("test-loop", false, failures::add);

  ServerEventLoopTest() throws IOException {}

  @AfterEach
  void closeLoop() throws InterruptedException {
    loop.requestClose();
    assertThat(loop.getThread().join(TIMEOUT)).isTrue();
    assertThat(failures).isEmpty();
  }

  @Test
  void timerOfAnInlineTaskWakesTheSleepingThread() {
    CompletableFuture<Thread> timerThread = new CompletableFuture<>();

    runInline(() -> loop.schedule(1_000_000, () -> timerThread.complete(Thread.currentThread())));

    assertThat(timerThread).succeedsWithin(TIMEOUT).isEqualTo(loop.getThread());
  }

  @Test
  void threadOfTheLoopContinuesALongChainOfInlineTasksInOrder() {
    List<Integer> indexes = new ArrayList<>();
    CompletableFuture<Thread> lastThread = new CompletableFuture<>();

    runInline(
        () -> {
          for (int count = 0; count < 100; count++) {
            int index = count;
            loop.executeInline(() -> indexes.add(index));
          }
          assertThat(indexes).isEmpty();
          loop.execute(() -> lastThread.complete(Thread.currentThread()));
        });

    assertThat(lastThread).succeedsWithin(TIMEOUT).isEqualTo(loop.getThread());
    assertThat(indexes).hasSize(100).isSorted();
  }

  @Test
  void failureOfAnInlineTaskGoesToTheHandlerAndNotToItsSubmitter() {
    runInline(
        () -> {
          throw new IllegalStateException("planted");
        });

    assertThat(failures.poll()).hasMessage("planted");
  }

  @Test
  void concurrentSubmittersLoseNoTaskAndKeepTheirOrder() throws Exception {
    AtomicInteger runningCount = new AtomicInteger();
    try (ExecutorService submitters = Executors.newCachedThreadPool()) {
      List<Future<Integer>> results = new ArrayList<>();
      for (int seed = 0; seed < 3; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        results.add(submitters.submit(() -> submitTasks(random, runningCount)));
      }
      for (Future<Integer> result : results) {
        assertThat(result.get()).isEqualTo(20_000);
      }
    }
  }

  /** Returns how many tasks ran. Waiting for them lets the loop fall asleep again and again. */
  private int submitTasks(SplittableRandom random, AtomicInteger runningCount)
      throws InterruptedException {
    int[] runCount = new int[1];
    Semaphore completions = new Semaphore(0);
    for (int count = 0; count < 20_000; count++) {
      int index = count;
      Runnable task =
          () -> {
            assertThat(runningCount.incrementAndGet()).isEqualTo(1);
            assertThat(runCount[0]++).isEqualTo(index);
            loop.execute(completions::release);
            runningCount.decrementAndGet();
          };
      if (random.nextBoolean()) {
        loop.executeInline(task);
      } else {
        loop.execute(task);
      }
      if (count % 2 == 1) {
        assertThat(completions.tryAcquire(2, TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }
    }
    return runCount[0];
  }

  /** Submits until the loop is asleep, so that {@code task} runs on the calling thread. */
  private void runInline(Runnable task) {
    Thread caller = Thread.currentThread();
    AtomicBoolean started = new AtomicBoolean();
    await()
        .pollInSameThread()
        .atMost(TIMEOUT)
        .until(
            () -> {
              loop.executeInline(
                  () -> {
                    if (Thread.currentThread().equals(caller)) {
                      started.set(true);
                      task.run();
                    }
                  });
              return started.get();
            });
  }
}
