package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedThreadsTest {
  private final AtomicBoolean threadLimitReached = new AtomicBoolean();
  private final List<Thread> createdThreads = new CopyOnWriteArrayList<>();
  private final SharedThreads pool = new SharedThreads(4, this::createThread);

  @Test
  void tasksRunWhileNoThreadCanStart() throws IOException {
    AtomicInteger runCount = new AtomicInteger();
    try (SharedThreads.Handle handle = pool.acquire()) {
      threadLimitReached.set(true);
      handle.runUninterruptibly(runCount::incrementAndGet);
    }
    assertThat(runCount).hasValue(1);
  }

  @Test
  void aFailedStartCanBeRepeated() throws IOException {
    threadLimitReached.set(true);
    assertThatThrownBy(pool::acquire).isInstanceOf(IOException.class);
    threadLimitReached.set(false);
    pool.acquire().close();
    assertThat(createdThreads).hasSize(1).noneMatch(Thread::isAlive);
  }

  @Test
  void threadsEndWithTheLastHandle() throws IOException {
    AtomicBoolean taskInterrupted = new AtomicBoolean(true);
    try (SharedThreads.Handle handle = pool.acquire()) {
      pool.acquire().close();
      Thread.currentThread().interrupt();
      handle.runUninterruptibly(() -> taskInterrupted.set(Thread.currentThread().isInterrupted()));
    }
    assertThat(Thread.interrupted()).isTrue();
    assertThat(taskInterrupted).isFalse();
    assertThat(createdThreads).isNotEmpty().noneMatch(Thread::isAlive);
  }

  private Thread createThread(Runnable worker) {
    if (threadLimitReached.get()) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    Thread thread = new Thread(worker);
    createdThreads.add(thread);
    return thread;
  }
}
