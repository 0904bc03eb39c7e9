package dev.tidemark.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.UnavailableException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class VoteMemoryTest {
  private static final long MIB = 1 << 20;
  private static final long HEAP_BYTES = 160 * MIB;

  private final VoteMemory memory = new VoteMemory(HEAP_BYTES, Duration.ZERO);

  @Test
  void commitAboveTheLimitRunsAloneBesideSmallOnes() throws InterruptedException {
    VoteMemory.Charge earlier = addCharge(2 * MIB);
    earlier.markComplete();
    assertMustWait(120 * MIB);

    earlier.releaseAbove(0);
    VoteMemory.Charge large = addCharge(120 * MIB);
    large.markComplete();
    assertMustWait(2 * MIB);
    addCharge(MIB);

    large.releaseAbove(0);
    addCharge(2 * MIB);
  }

  @Test
  void onlyOneIncompleteCommitExceedsTheSharedPart() throws InterruptedException {
    VoteMemory.Charge first = addCharge(20 * MIB);
    addCharge(10 * MIB);
    assertMustWait(2 * MIB);

    first.markComplete();
    addCharge(20 * MIB);
  }

  @Test
  void uploadsKeepTheirDataOnlyWithinTheSharedPart() throws InterruptedException {
    assertThat(memory.createCharge().addUploadBytes(400, 6 * MIB)).isTrue();
    assertThat(memory.createCharge().addUploadBytes(400, 6 * MIB)).isFalse();
    assertThat(memory.createCharge().addUploadBytes(400, 3 * MIB)).isTrue();

    // No upload has the priority, or counts as a commit that will soon end.
    addCharge(120 * MIB);
  }

  @Test
  void repetitionPassesCompleteCommitsWithinTheHeap() throws InterruptedException {
    addCharge(120 * MIB).markComplete();
    VoteMemory.Charge priorityHolder = memory.createCharge();
    assertThatThrownBy(() -> priorityHolder.addBytes(2 * MIB))
        .isInstanceOf(UnavailableException.class);

    VoteMemory.Charge repetition = memory.createCharge();
    repetition.markAsRepetition();
    repetition.addBytes(20 * MIB);
    assertThatThrownBy(() -> repetition.addBytes(1)).isInstanceOf(UnavailableException.class);

    repetition.releaseAbove(0);
    assertThatThrownBy(() -> repetition.addBytes(2 * MIB)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void waitingRepetitionTakesThePriorityBeforeOtherCommits() throws Exception {
    VoteMemory waitingMemory = new VoteMemory(HEAP_BYTES, Duration.ofMinutes(2));
    VoteMemory.Charge priorityHolder = waitingMemory.createCharge();
    priorityHolder.addBytes(30 * MIB);
    VoteMemory.Charge repetition = waitingMemory.createCharge();
    repetition.markAsRepetition();
    VoteMemory.Charge competitor = waitingMemory.createCharge();
    BlockingQueue<VoteMemory.Charge> admittedCharges = new LinkedBlockingQueue<>();
    for (VoteMemory.Charge charge : List.of(competitor, repetition)) {
      Callable<Boolean> worker =
          () -> {
            charge.addBytes(30 * MIB);
            return admittedCharges.add(charge);
          };
      Thread thread = Thread.ofPlatform().daemon().start(new FutureTask<>(worker));
      while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
    }

    priorityHolder.releaseAbove(0);
    assertThat(admittedCharges.take()).isSameAs(repetition);
    repetition.markComplete();
    assertThat(admittedCharges.take()).isSameAs(competitor);
  }

  @Test
  void commitThatCannotFitIsRefused() {
    assertThatThrownBy(() -> addCharge(129 * MIB))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("heap of 160 MiB");
  }

  @Test
  void concurrentCommitsAllEndWithinTheHeap() throws Exception {
    VoteMemory waitingMemory = new VoteMemory(HEAP_BYTES, Duration.ofMinutes(2));
    AtomicLong usedBytes = new AtomicLong();
    Callable<Void> worker =
        () -> {
          VoteMemory.Charge charge = waitingMemory.createCharge();
          for (int commitMebibytes = 1; commitMebibytes < 128; commitMebibytes += 7) {
            for (int count = 0; count < commitMebibytes; count++) {
              charge.addBytes(MIB);
              assertThat(usedBytes.addAndGet(MIB)).isLessThan(HEAP_BYTES);
            }
            charge.markComplete();
            usedBytes.addAndGet(-commitMebibytes * MIB);
            charge.releaseAbove(0);
          }
          return null;
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(8, worker))) {
        result.get();
      }
    }
  }

  private VoteMemory.Charge addCharge(long sizeBytes) throws InterruptedException {
    VoteMemory.Charge charge = memory.createCharge();
    charge.addBytes(sizeBytes);
    return charge;
  }

  private void assertMustWait(long sizeBytes) {
    VoteMemory.Charge charge = memory.createCharge();
    assertThatThrownBy(() -> charge.addBytes(sizeBytes)).isInstanceOf(UnavailableException.class);
    charge.releaseAbove(0);
  }
}
