package dev.tidemark.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limiter in front of a model of a server with one queue, on a fake clock. */
class OverloadLimiterTest {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record Load(boolean readOnly, long startNanos, long replyNanos) {}

  private record Waiter(boolean readOnly, CompletableFuture<Void> admission) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Load> unservedLoads = new ArrayDeque<>();
  private final Queue<Load> servedLoads = new ArrayDeque<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long nowNanos;
  private final WaitQueue queue = new WaitQueue(Duration.ofMillis(5), () -> nowNanos);

  /** Whether the excess transactions wait for their admission, instead of being refused. */
  private boolean delaysExcess;

  private long roundTripNanos;
  private double capacityPerSecond = 2_000;
  private double serviceCredit;
  private long endedCount;
  private long refusedReadCount;
  private long refusedWriteCount;

  @ParameterizedTest
  @CsvSource({"100, 3, 0", "2000, 1.3, 0", "2000, 3, 0", "2000, 3, 80", "10000, 1.3, 1"})
  void overloadKeepsTheGoodputAndAShortQueue(int capacity, double factor, int roundTripMillis) {
    capacityPerSecond = capacity;
    roundTripNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
    offerLoad(5, 0.3 * capacity, 0.1 * capacity);
    offerLoad(15, 0.7 * factor * capacity, 0.3 * factor * capacity);
    clearCounts();

    offerLoad(20, 0.7 * factor * capacity, 0.3 * factor * capacity);

    assertThat(endedCount).isGreaterThan(Math.round(0.9 * 20 * capacity));
    assertThat(unservedLoads).hasSizeLessThan(capacity / 10);
    assertThat(refusedReadCount).isPositive();
    assertThat(refusedWriteCount).isPositive();
  }

  @Test
  void limitEndsWithTheOverload() {
    offerLoad(12, 4_000, 2_000);
    offerLoad(2, 300, 100);
    clearCounts();

    startBurst(10_000);
    offerLoad(10, 300, 100);

    assertNothingWasRefused();
  }

  @Test
  void limitEndsInAnIdlePeriod() {
    offerLoad(12, 4_000, 2_000);
    offerLoad(3, 0, 0);
    clearCounts();

    startBurst(10_000);

    assertNothingWasRefused();
  }

  @Test
  void loadJustBelowTheCapacityIsNeverRefused() {
    offerLoad(120, 1_400, 550);

    assertNothingWasRefused();
  }

  @Test
  void burstsAreNeverRefused() {
    for (int count = 0; count < 10; count++) {
      offerLoad(2, 10_000, 2_000);
      offerLoad(20, 400, 100);
    }

    assertNothingWasRefused();
  }

  @Test
  void burstWhoseCallersWaitForACpuIsNeverRefused() {
    // Each of the 20,000 threads is either unstarted, or runnable with its reply.
    queue.limiter.setCpuQueueLength(() -> 20_000 - endedCount);
    capacityPerSecond = 100;

    offerLoad(7, 2_500, 0);

    assertNothingWasRefused();
  }

  @Test
  void overloadBesideAShortCpuQueueIsRefused() {
    queue.limiter.setCpuQueueLength(() -> 100);

    offerLoad(7, 4_000, 2_000);

    assertThat(refusedReadCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20_000})
  void fixedNumberOfCallersIsNeverRefused(int callerCount) {
    for (int step = 0; step < 60_000; step++) {
      startBurst(callerCount - unservedLoads.size() - servedLoads.size());
      advanceClock();
    }

    assertNothingWasRefused();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void outageAndItsBacklogAreNeverRefused(int outageSeconds) {
    offerLoad(5, 1_000, 600);
    capacityPerSecond = 0;
    offerLoad(outageSeconds, 1_000, 600);
    capacityPerSecond = 500;
    offerLoad(1, 1_000, 600);
    capacityPerSecond = 2_000;
    offerLoad(60, 1_000, 600);

    assertNothingWasRefused();
  }

  @Test
  void stallAfterASlowRiseOfTheLoadIsNeverRefused() {
    roundTripNanos = TimeUnit.MILLISECONDS.toNanos(80);
    for (int rate = 200; rate <= 1_400; rate += 100) {
      offerLoad(2, rate, 100);
    }
    capacityPerSecond = 0;
    offerLoad(1, 1_400, 100);
    capacityPerSecond = 2_000;
    offerLoad(10, 1_400, 100);

    assertNothingWasRefused();
  }

  @Test
  void overloadThatStopsTheServiceIsRefused() {
    offerLoad(2, 4_000, 2_000);
    capacityPerSecond = 0;
    offerLoad(2, 4_000, 2_000);

    assertThat(refusedReadCount).isPositive();
  }

  @Test
  void floodOfWritersRefusesNoReader() {
    offerLoad(5, 700, 200);
    offerLoad(15, 700, 4_000);

    assertThat(refusedReadCount).isZero();
    assertThat(refusedWriteCount).isPositive();
    assertThat(unservedLoads).hasSizeLessThan(200);
  }

  @Test
  void floodOfReadersRefusesNoWriter() {
    offerLoad(5, 700, 200);
    offerLoad(15, 4_000, 200);

    assertThat(refusedWriteCount).isZero();
    assertThat(unservedLoads).hasSizeLessThan(200);
  }

  @ParameterizedTest
  @CsvSource({"100, 3, 0", "2000, 1.3, 0", "2000, 3, 0", "2000, 3, 80", "10000, 1.3, 1"})
  void delayedTransactionsKeepTheQueueShortAndAllEnd(
      int capacity, double factor, int roundTripMillis) {
    delaysExcess = true;
    capacityPerSecond = capacity;
    roundTripNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
    offerLoad(5, 0.3 * capacity, 0.1 * capacity);
    offerLoad(15, 0.7 * factor * capacity, 0.3 * factor * capacity);
    clearCounts();

    offerLoad(20, 0.7 * factor * capacity, 0.3 * factor * capacity);

    assertThat(endedCount).isGreaterThan(Math.round(0.9 * 20 * capacity));
    assertThat(unservedLoads.size()).isLessThan(capacity / 10);

    int drainSeconds = (int) (waiters.size() / (0.9 * 0.8 * capacity));
    offerLoad(drainSeconds / 2, 0.15 * capacity, 0.05 * capacity);
    assertThat(unservedLoads.size()).isLessThan(capacity / 10);
    offerLoad(drainSeconds / 2 + 2, 0.15 * capacity, 0.05 * capacity);
    assertThat(waiters.size()).isZero();
  }

  @Test
  void outageAdmitsAllWaitersWithinThreeSeconds() {
    delaysExcess = true;
    offerLoad(12, 4_000, 2_000);
    assertThat(waiters).isNotEmpty();

    capacityPerSecond = 0;
    offerLoad(3, 0, 0);

    assertThat(waiters.size()).isZero();
  }

  @Test
  void callersThatKeepTheQueueFullStarveNoWaiter() {
    delaysExcess = true;
    offerLoad(12, 4_000, 2_000);

    for (int step = 0; step < 30_000; step++) {
      while (unservedLoads.size() < 1_000) {
        startLoad(true);
      }
      advanceClock();
    }

    assertThat(waiters.size()).isZero();
  }

  @Test
  void shortStallAdmitsFewWaiters() {
    delaysExcess = true;
    offerLoad(5, 700, 200);
    offerLoad(20, 4_000, 2_000);

    capacityPerSecond = 0;
    offerLoad(1, 4_000, 2_000);

    assertThat(unservedLoads.size()).isLessThan(200);
  }

  @Test
  void floodOfWritersDelaysNoReader() {
    delaysExcess = true;
    offerLoad(5, 700, 200);
    offerLoad(15, 700, 4_000);

    assertThat(waiters).isNotEmpty().noneMatch(Waiter::readOnly);
    assertThat(unservedLoads.size()).isLessThan(200);
  }

  private void assertNothingWasRefused() {
    assertThat(refusedReadCount + refusedWriteCount).as("refusals").isZero();
  }

  private void clearCounts() {
    endedCount = 0;
    refusedReadCount = 0;
    refusedWriteCount = 0;
  }

  private void offerLoad(int seconds, double readsPerSecond, double writesPerSecond) {
    double totalRate = readsPerSecond + writesPerSecond;
    double arrivalMillis = 1000 * random.nextExponential() / totalRate;
    for (int millis = 1; millis <= 1000 * seconds; millis++) {
      while (arrivalMillis < millis) {
        startTransaction(random.nextDouble(totalRate) < readsPerSecond);
        arrivalMillis += 1000 * random.nextExponential() / totalRate;
      }
      advanceClock();
    }
  }

  private void startBurst(int count) {
    for (int index = 0; index < count; index++) {
      startTransaction(index % 2 == 0);
    }
  }

  private void startTransaction(boolean readOnly) {
    if (queue.limiter.tryAdmitTransaction(readOnly, true, nowNanos)) {
      startLoad(readOnly);
    } else if (delaysExcess) {
      waiters.add(new Waiter(readOnly, queue.limiter.addWaiter()));
      queue.limiter.admitWaiters(() -> nowNanos);
    } else {
      refusedReadCount += readOnly ? 1 : 0;
      refusedWriteCount += readOnly ? 0 : 1;
    }
  }

  private void startLoad(boolean readOnly) {
    queue.startWait(nowNanos);
    unservedLoads.add(new Load(readOnly, nowNanos, 0));
  }

  /** Only the oldest waiter is checked, so an admission out of order would stop the model. */
  private void resumeAdmittedWaiters() {
    if (nowNanos % (250 * STEP_NANOS) == 0) {
      queue.limiter.admitWaiters(() -> nowNanos);
    }
    while (!waiters.isEmpty() && waiters.element().admission().isDone()) {
      Waiter waiter = waiters.remove();
      queue.limiter.endWait(waiter.admission());
      startLoad(waiter.readOnly());
    }
  }

  private void advanceClock() {
    nowNanos += STEP_NANOS;
    resumeAdmittedWaiters();
    serviceCredit = Math.min(serviceCredit, 1) + capacityPerSecond / 1000;
    for (; serviceCredit >= 1 && !unservedLoads.isEmpty(); serviceCredit--) {
      Load load = unservedLoads.remove();
      servedLoads.add(new Load(load.readOnly(), load.startNanos(), nowNanos + roundTripNanos));
    }
    while (!servedLoads.isEmpty() && servedLoads.element().replyNanos() <= nowNanos) {
      Load load = servedLoads.remove();
      queue.endWait(true, nowNanos - load.startNanos());
      queue.limiter.recordWork(load.readOnly(), 10);
      endedCount++;
    }
  }
}
