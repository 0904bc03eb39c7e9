package dev.tidemark.transport.socket;

import static dev.tidemark.transport.socket.HandshakePool.MAX_WAIT_NANOS;
import static dev.tidemark.transport.socket.HandshakePool.MIN_OVERLOAD_TASK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakePoolTest {
  private final AtomicLong nanos = new AtomicLong();
  private final HandshakePool pool = new HandshakePool(1, nanos::get);
  private final Semaphore threadRelease = new Semaphore(0);
  private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
  private int taskCount;

  @BeforeEach
  void blockThread() {
    pool.submitTask(threadRelease::acquireUninterruptibly, /* isUrgent= */ true, () -> {});
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void urgentTasksPassNewOnesAndEachKindKeepsItsOrder() throws InterruptedException {
    submitTask("new 1", false);
    submitTask("urgent 1", true);
    submitTask("new 2", false);
    submitTask("urgent 2", true);

    assertThat(runTasks()).containsExactly("urgent 1", "urgent 2", "new 1", "new 2");
  }

  @Test
  void overloadRefusesOnlyNewTasksThatHaveWaitedTooLong() throws InterruptedException {
    submitTask("old", false);
    submitTask("urgent", true);
    nanos.incrementAndGet();
    for (int index = 0; index < 2 * MIN_OVERLOAD_TASK_COUNT; index++) {
      submitTask("recent", false);
    }
    nanos.set(MAX_WAIT_NANOS);

    assertThat(runTasks()).startsWith("urgent", "refused old").doesNotContain("refused recent");
  }

  @Test
  void pauseWithAShortQueueRefusesNothing() throws InterruptedException {
    for (int index = 0; index < MIN_OVERLOAD_TASK_COUNT; index++) {
      submitTask("new", false);
    }
    nanos.set(10 * MAX_WAIT_NANOS);

    assertThat(runTasks()).containsOnly("new");
  }

  private void submitTask(String name, boolean isUrgent) {
    taskCount++;
    pool.submitTask(() -> outcomes.add(name), isUrgent, () -> outcomes.add("refused " + name));
  }

  private List<String> runTasks() throws InterruptedException {
    threadRelease.release();
    List<String> result = new ArrayList<>();
    while (result.size() < taskCount) {
      result.add(outcomes.take());
    }
    return result;
  }
}
