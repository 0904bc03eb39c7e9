package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String THREAD_NAME = "socket-transport-test";

  private final boolean selector;
  private final BlockingEchoServer server = new BlockingEchoServer();
  private final AtomicBoolean descriptorsExhausted = new AtomicBoolean();
  private final SocketTransport transport;

  SocketTransportTest(boolean selector) throws IOException {
    this.selector = selector;
    // The server is bound to 127.0.0.1 only, so the first address refuses.
    List<InetAddress> ipAddresses =
        List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1"));
    transport = new SocketTransport(THREAD_NAME, 2, this::openPoller, _ -> ipAddresses);
  }

  @AfterEach
  void closeResources() throws IOException {
    transport.close();
    server.close();
  }

  @Test
  void messagesOfEverySizeReturnIntact() {
    EchoClient client = new EchoClient("127.0.0.1");
    for (int size : new int[] {0, 1, 4_070, 4_096, 65_531, 65_536, 65_537, 131_067, 20 << 20, 1}) {
      client.checkEcho(size);
    }
  }

  @Test
  void connectionFallsBackToTheNextIpAddressOfAHost() {
    new EchoClient("db_1").checkEcho(10);
  }

  @Test
  void aCallerReadsItsReplyWhileTheEventLoopIsBlocked() {
    assumeThat(!selector && Libc.isSupported()).isTrue();
    EchoClient client = new EchoClient("127.0.0.1");
    client.checkEcho(1);
    Semaphore loopGate = blockEventLoop(client.scheduler);
    try {
      CompletableFuture<byte[]> reply = client.sendCommand("echo", new byte[] {7});
      while (!reply.isDone()) {
        client.scheduler.pollUntilDone(reply, false);
      }
      assertThat(reply.join()).containsExactly(7);
    } finally {
      loopGate.release();
    }
  }

  @Test
  void callersStopSpinningWhileManyWaitAndResumeAfterwards() {
    EchoClient client = new EchoClient("127.0.0.1");
    client.checkEcho(1);
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int count = 0; count < Runtime.getRuntime().availableProcessors() + 2; count++) {
      results.add(new CompletableFuture<>());
      client.scheduler.pollUntilDone(results.getLast(), false);
    }
    try {
      assertThat(CpuBudget.tryAcquireSpinPermit(System.nanoTime())).isNull();
      assertThat(CpuBudget.tryAcquireCarrier()).isFalse();
      client.checkEcho(1);
    } finally {
      results.forEach(result -> result.cancel(false));
    }
    assertThat(CpuBudget.exceedsWaiterLimit()).isFalse();
  }

  @Test
  void concurrentCallersLoseNoReplyDespiteInterrupts() throws Exception {
    EchoClient client = new EchoClient("127.0.0.1");
    List<FutureTask<Void>> tasks = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      Random random = new Random(index);
      Runnable calls = () -> random.ints(300, 0, 100_000).forEach(client::checkEcho);
      tasks.add(new FutureTask<>(calls, null));
      threads.add(
          (index % 2 == 0 ? Thread.ofVirtual() : Thread.ofPlatform()).start(tasks.getLast()));
    }
    while (threads.stream().anyMatch(Thread::isAlive)) {
      threads.subList(0, 2).forEach(Thread::interrupt);
      threads.getLast().join(1);
    }
    for (FutureTask<Void> task : tasks) {
      task.get();
    }
    assertThat(client.closeReason).isNotDone();
  }

  @Test
  void aTimerTakesTheSocketFromADescheduledCaller() {
    EchoClient client = new EchoClient("127.0.0.1");
    client.checkEcho(1);
    Semaphore callerGate = new Semaphore(0);
    AtomicBoolean stalled = new AtomicBoolean();
    // The first check precedes the first read, and the later ones are outside the lock.
    CompletableFuture<Void> stallingResult =
        new CompletableFuture<>() {
          private int checkCount;

          @Override
          public boolean isDone() {
            if (++checkCount == 3) {
              stalled.set(true);
              callerGate.acquireUninterruptibly();
            }
            return false;
          }
        };
    Thread.ofPlatform().start(() -> client.scheduler.pollUntilDone(stallingResult, false));
    try {
      await().atMost(TIMEOUT).untilTrue(stalled);
      CompletableFuture<byte[]> reply = client.sendCommand("echo", new byte[1]);
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                client.scheduler.schedule(0, () -> {});
                return reply.isDone();
              });
    } finally {
      callerGate.release();
      stallingResult.cancel(false);
    }
  }

  @Test
  void aPausedServerMakesTheConnectionUnwritableWithoutBlockingTheCaller() {
    EchoClient client = new EchoClient("127.0.0.1");
    client.checkEcho(1);
    List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    server.progressPermit.acquireUninterruptibly();
    try {
      while (client.callOnScheduler(() -> client.connection.isWritable(Lane.BULK))) {
        replies.add(client.sendCommand("echo", new byte[20_000]));
      }
    } finally {
      server.progressPermit.release();
    }
    assertThat(client.writableEvent).succeedsWithin(TIMEOUT);
    assertThat(replies).allSatisfy(reply -> assertThat(reply.join()).hasSize(20_000));
  }

  @Test
  void aRemoteCloseIsReported() {
    EchoClient client = new EchoClient("127.0.0.1");
    client.checkEcho(1);
    client.scheduler.pollUntilDone(client.sendCommand("disconnect", new byte[0]), false);
    assertThat(client.closeReason.join()).isEqualTo("Closed by the remote end");
  }

  @Test
  void aClosedPortIsReported() {
    assertThat(new EchoClient("127.0.0.2").closeReason.join())
        .isEqualTo("Cannot connect to 127.0.0.2:" + server.getPort() + ": Connection refused");
  }

  @Test
  void aShortageOfDescriptorsLeavesTheRunningLoopsInUse() {
    descriptorsExhausted.set(true);
    assertThatThrownBy(transport::createScheduler).isInstanceOf(UncheckedIOException.class);
    descriptorsExhausted.set(false);
    new EchoClient("127.0.0.1").checkEcho(1);
    descriptorsExhausted.set(true);
    new EchoClient("127.0.0.1").checkEcho(1);
  }

  @Test
  void anInterruptedCloseLeavesNoThread() {
    new EchoClient("db_1").checkEcho(1);
    Thread.currentThread().interrupt();
    transport.close();
    assertThat(Thread.interrupted()).isTrue();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Thread.getAllStackTraces().keySet().stream()
                    .noneMatch(thread -> thread.getName().startsWith(THREAD_NAME)));
  }

  private Poller openPoller() throws IOException {
    if (descriptorsExhausted.get()) {
      throw new IOException("Too many open files");
    }
    return selector ? new SelectorPoller() : Poller.open();
  }

  private static Semaphore blockEventLoop(InlineScheduler scheduler) {
    Semaphore gate = new Semaphore(0);
    scheduler.getLoopExecutor().execute(gate::acquireUninterruptibly);
    await().atMost(TIMEOUT).until(gate::hasQueuedThreads);
    return gate;
  }

  private final class EchoClient implements ConnectionHandler {
    final InlineScheduler scheduler = transport.createScheduler();
    final CompletableFuture<String> closeReason = new CompletableFuture<>();
    final CompletableFuture<@Nullable Void> writableEvent = new CompletableFuture<>();
    final Connection connection;
    private final Map<Long, CompletableFuture<byte[]>> replies = new HashMap<>();
    private long lastRequestId;

    EchoClient(String host) {
      String address = host + ":" + server.getPort();
      connection = callOnScheduler(() -> transport.connect(address, scheduler, this));
    }

    <T> T callOnScheduler(Supplier<T> task) {
      return CompletableFuture.supplyAsync(task, scheduler).join();
    }

    CompletableFuture<byte[]> sendCommand(String command, byte[] body) {
      CompletableFuture<byte[]> reply = new CompletableFuture<>();
      scheduler.execute(
          () -> {
            replies.put(++lastRequestId, reply);
            connection.send(lastRequestId, new AdminRequest(command, body));
            connection.flush();
          });
      return reply;
    }

    void checkEcho(int byteCount) {
      byte[] body = new byte[byteCount];
      new Random(byteCount).nextBytes(body);
      CompletableFuture<byte[]> reply = sendCommand("echo", body);
      scheduler.pollUntilDone(reply, false);
      assertThat(reply.join()).isEqualTo(body);
      var _ = Thread.interrupted();
    }

    @Override
    public void onMessage(long requestId, Message message) {
      Objects.requireNonNull(replies.remove(requestId)).complete(((AdminReply) message).body());
    }

    @Override
    public void onWritable() {
      writableEvent.complete(null);
    }

    @Override
    public void onClosed(String reason) {
      closeReason.complete(reason);
      replies.values().forEach(reply -> reply.completeExceptionally(new IOException(reason)));
    }
  }
}
