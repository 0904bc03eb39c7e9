package dev.tidemark.base.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ParallelLoopTest {
  private static final Executor THREADS = Thread.ofPlatform().daemon()::start;

  @Test
  void usesExactlyItsThreadCount() {
    AtomicInteger workerCount = new AtomicInteger();
    Executor executor =
        task -> {
          workerCount.incrementAndGet();
          THREADS.execute(task);
        };
    Phaser barrier = new Phaser(7);
    int[] callCounts = new int[70];

    new ParallelLoop(executor, 7)
        .forEachIndex(
            callCounts.length,
            index -> {
              barrier.arriveAndAwaitAdvance();
              callCounts[index]++;
            });

    assertThat(callCounts).containsOnly(1);
    assertThat(workerCount).hasValue(6);
  }

  @Test
  void finishesWithoutWorkersThatStartLateOrAreRejected() {
    List<Runnable> lateTasks = new ArrayList<>();
    Executor rejecting =
        _ -> {
          throw new RejectedExecutionException();
        };
    int[] callCounts = new int[10];

    new ParallelLoop(lateTasks::add, 4).forEachIndex(10, index -> callCounts[index]++);
    new ParallelLoop(rejecting, 4).forEachIndex(10, index -> callCounts[index]++);
    List.copyOf(lateTasks).forEach(Runnable::run);

    assertThat(callCounts).containsOnly(2);
  }

  @Test
  void finishesWithoutWorkersThatFailToStart() {
    Executor exhausted =
        _ -> {
          throw new OutOfMemoryError("unable to create native thread");
        };
    int[] callCounts = new int[10];

    assertThatCode(
            () -> new ParallelLoop(exhausted, 4).forEachIndex(10, index -> callCounts[index]++))
        .doesNotThrowAnyException();

    assertThat(callCounts).containsOnly(1);
  }

  @Test
  void throwsAnExceptionAfterTheRunningIterationsEnd() {
    Phaser barrier = new Phaser(2);
    AtomicInteger finishedCount = new AtomicInteger();
    Thread caller = Thread.currentThread();

    assertThatThrownBy(
            () ->
                new ParallelLoop(THREADS, 2)
                    .forEachIndex(
                        2,
                        _ -> {
                          barrier.arriveAndAwaitAdvance();
                          if (Thread.currentThread().equals(caller)) {
                            throw new IllegalStateException("expected");
                          }
                          LockSupport.parkNanos(20_000_000);
                          finishedCount.incrementAndGet();
                        }))
        .hasMessage("expected");
    assertThat(finishedCount).hasValue(1);
  }
}
