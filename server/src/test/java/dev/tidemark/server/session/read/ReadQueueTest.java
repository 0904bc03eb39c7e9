package dev.tidemark.server.session.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.transport.socket.ServerTransport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** One thread runs the reads, in virtual time. Results wait until the test delivers them. */
class ReadQueueTest {
  private final Queue<Runnable> threadTasks = new ArrayDeque<>();
  private final Queue<Runnable> results = new ArrayDeque<>();
  private final ReadQueue queue = new ReadQueue(threadTasks::add, 1000);
  private final List<String> startedReads = new ArrayList<>();
  private long nowNanos;

  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long getNanos() {
          return nowNanos;
        }

        @Override
        public void execute(Runnable task) {
          results.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          throw new AssertionError("The queue needs no timer");
        }
      };

  @Test
  void singleReadPassesAnotherClientsBacklog() {
    submitReads("job", 100, 1, 1_000_000);
    runReads(10);
    submitReads("page", 1, 1, 1_000_000);
    runReads(2);

    assertThat(startedReads).contains("page");
  }

  @Test
  void clientsGetEqualTimeWhateverTheirReadsCost() {
    submitReads("costly", 100, 1, 10_000_000);
    submitReads("cheap", 1000, 1, 1_000_000);
    runReads(220);

    assertThat(Collections.frequency(startedReads, "costly")).isBetween(19, 21);
  }

  @Test
  void undeliveredResultsBoundTheReadsAndNoneIsLost() {
    submitReads("small", 10, 300, 0);
    submitReads("oversized", 1, 5000, 0);
    while (!threadTasks.isEmpty()) {
      while (!threadTasks.isEmpty()) {
        threadTasks.remove().run();
      }
      assertThat(queue.getUsedBytes()).isIn(300L, 600L, 900L, 5000L);
      deliverResults();
    }

    assertThat(startedReads).hasSize(11);
    assertThat(queue.getUsedBytes()).isZero();
  }

  @Test
  void readsThatWaitForASlowPeerDelayNoLoadAndNoCatchUp() {
    CompletableFuture<Boolean> peerReply = new CompletableFuture<>();
    try (ExecutorService loadThreads = Executors.newFixedThreadPool(4);
        ExecutorService catchUpThread = Executors.newSingleThreadExecutor();
        ServerTransport transport = new ServerTransport("test", 1)) {
      ReadQueues queues = ReadQueues.create(256 << 20, loadThreads, catchUpThread);
      CompletableFuture<String> load = new CompletableFuture<>();
      CompletableFuture<String> catchUp = new CompletableFuture<>();
      try {
        for (int index = 0; index < 30; index++) {
          queues
              .openClients(transport.getNextScheduler())
              .peers()
              .submitRead(ReadQueues.PEER_READ_BYTES, peerReply::join, _ -> {});
        }
        ReadQueues.Clients other = queues.openClients(transport.getNextScheduler());
        other.objects().submitRead(100_000, () -> "object", load::complete);
        other.changes().submitRead(100_000, () -> "changes", catchUp::complete);

        assertThat(CompletableFuture.allOf(load, catchUp)).succeedsWithin(Duration.ofMinutes(1));
      } finally {
        peerReply.complete(true);
      }
    }
  }

  private void submitReads(String name, int readCount, int sizeBytes, long costNanos) {
    ReadQueue.Client client = queue.openClient(scheduler);
    for (int index = 0; index < readCount; index++) {
      client.submitRead(
          sizeBytes,
          () -> {
            nowNanos += costNanos;
            return startedReads.add(name);
          },
          _ -> {});
    }
  }

  private void runReads(int readCount) {
    for (int index = 0; index < readCount; index++) {
      threadTasks.remove().run();
      deliverResults();
    }
  }

  private void deliverResults() {
    while (!results.isEmpty()) {
      results.remove().run();
    }
  }
}
