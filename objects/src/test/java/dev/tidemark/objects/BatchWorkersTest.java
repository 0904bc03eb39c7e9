package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.internal.TransactionCaller;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class BatchWorkersTest {
  @Test
  void everyWorkerNamesTheCallerOfTheJob() {
    Queue<Integer> batches = new ConcurrentLinkedQueue<>(List.of(1, 2, 3));
    Queue<String> callers = new ConcurrentLinkedQueue<>();
    Phaser barrier = new Phaser(batches.size());

    new BatchWorkers(batches.size())
        .processBatches(
            batches::poll,
            _ -> {
              barrier.arriveAndAwaitAdvance();
              callers.add(TransactionCaller.findCaller());
            });

    assertThat(callers).hasSize(3).containsOnly(TransactionCaller.findCaller());
  }
}
