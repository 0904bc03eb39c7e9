package dev.tidemark.transport.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Version;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Bug 1452: the replies that take turns with a request's reply restart its timeout. */
class ControlClientTest {
  private static final Duration TIMEOUT = Duration.ofMillis(10);
  private static final int OID_COUNT = 10;
  private static final Loaded PART = new Loaded(List.of(new Version(1, 1, Version.OPEN, null)));

  /** Its clock advances only in the test. It counts the clock reads of the first caller. */
  private static final class ManualClockScheduler implements Scheduler {
    final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    final AtomicLong nowNanos = new AtomicLong();
    final AtomicInteger readCount = new AtomicInteger();
    final CompletableFuture<Thread> firstCaller = new CompletableFuture<>();

    @Override
    public long getNanos() {
      if (firstCaller.isDone() && firstCaller.join().equals(Thread.currentThread())) {
        readCount.incrementAndGet();
      }
      return nowNanos.get();
    }

    @Override
    public void execute(Runnable task) {
      firstCaller.complete(Thread.currentThread());
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private final ExecutorService callers = Executors.newCachedThreadPool();
  private final ManualClockScheduler scheduler = new ManualClockScheduler();
  private final CompletableFuture<ConnectionHandler> handler = new CompletableFuture<>();
  private final ControlClient client =
      ControlClient.connect(
          (_, _, connectionHandler) -> {
            handler.complete(connectionHandler);
            return createSilentConnection();
          },
          scheduler,
          "server:1",
          null,
          TIMEOUT);

  @AfterEach
  void interruptCallers() {
    callers.shutdownNow();
  }

  @Test
  void partsOfALaterLoadRestartTheTimeout() throws Exception {
    Future<Loaded> first = startLoad();
    var _ = startLoad();

    for (int index = 0; index < OID_COUNT; index++) {
      advanceHalfTimeout(first);
      deliverPart(2);
    }
    for (int index = 0; index < OID_COUNT; index++) {
      deliverPart(1);
    }

    assertThat(first.get().versions()).hasSize(OID_COUNT);
  }

  @Test
  void loadThatStartsDuringALongReplyTakesTurnsWithIt() throws Exception {
    Future<Loaded> first = startLoad();
    for (int index = 0; index < OID_COUNT - 1; index++) {
      advanceHalfTimeout(first);
      deliverPart(1);
    }

    var _ = startLoad();
    for (int index = 0; index < OID_COUNT; index++) {
      advanceHalfTimeout(first);
      handler.join().onChunk(2);
    }
    deliverPart(1);

    assertThat(first.get().versions()).hasSize(OID_COUNT);
  }

  @Test
  void unansweredLoadTimesOutBesideLaterLoads() throws Exception {
    Future<Loaded> first = startLoad();

    for (int requestId = 2; requestId < 8; requestId++) {
      var _ = startLoad();
      deliverPart(requestId);
      advanceHalfTimeout(first);
    }

    assertThat(first).isDone();
    assertThatThrownBy(first::get).hasMessageContaining("no reply within 10 ms");
  }

  private Future<Loaded> startLoad() throws InterruptedException {
    Future<Loaded> result =
        callers.submit(() -> client.call(new Load(1, new long[OID_COUNT]), Loaded.class));
    scheduler.tasks.take().run();
    return result;
  }

  private void deliverPart(long requestId) {
    handler.join().onMessage(requestId, PART);
  }

  /** Returns once the first caller has ended or has compared the new time with its deadline. */
  private void advanceHalfTimeout(Future<Loaded> first) throws InterruptedException {
    scheduler.nowNanos.addAndGet(TIMEOUT.toNanos() / 2);
    int expectedReadCount = scheduler.readCount.get() + 2;
    while (!first.isDone() && scheduler.readCount.get() < expectedReadCount) {
      Thread.sleep(1);
    }
  }

  private static Connection createSilentConnection() {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, _, _) -> null);
  }
}
