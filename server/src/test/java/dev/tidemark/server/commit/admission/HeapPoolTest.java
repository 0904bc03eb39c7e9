package dev.tidemark.server.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HeapPoolTest {
  private final AdmissionStatistics statistics = new AdmissionStatistics();
  private final HeapPool pool = new HeapPool(() -> 100, statistics);

  @Test
  void smallRequestsPassALargeOneWithoutStarvingIt() {
    Queue<HeapPool.Grant> holders = new ArrayDeque<>();
    for (int count = 0; count < 10; count++) {
      holders.add(acquireBytes(2));
    }
    HeapPool.Grant large = new HeapPool.Grant();
    assertThat(pool.tryAcquire(large, 96)).isFalse();

    int passingCount = 0;
    for (int step = 0; step < 10; step++) {
      pool.release(holders.remove());
      HeapPool.Grant small = new HeapPool.Grant();
      if (pool.tryAcquire(small, 2)) {
        holders.add(small);
        passingCount++;
      }
    }

    assertThat(passingCount).isEqualTo(2);
    assertThat(pool.tryAcquire(large, 96)).isTrue();
    assertThat(statistics.peakPoolBytes).hasValue(100);
  }

  @Test
  void withdrawnWaiterDelaysNobody() {
    acquireBytes(50);
    HeapPool.Grant waiter = new HeapPool.Grant();
    assertThat(pool.tryAcquire(waiter, 96)).isFalse();
    assertThat(pool.tryAcquire(new HeapPool.Grant(), 20)).isFalse();

    pool.release(waiter);

    acquireBytes(20);
  }

  @Test
  void boundsShareTheirRoomAndYieldToAWaiter() {
    HeapPool.Grant first = acquireBytes(1);
    HeapPool.Grant second = acquireBytes(1);
    assertThat(pool.tryShareBound(first, 60)).isTrue();
    assertThat(pool.tryShareBound(second, 70)).isTrue();
    assertThat(statistics.poolBytes).hasValue(72);
    HeapPool.Grant waiter = new HeapPool.Grant();
    assertThat(pool.tryAcquire(waiter, 90)).isFalse();
    assertThat(pool.tryShareBound(acquireBytes(1), 10)).isFalse();

    pool.release(first);
    pool.release(second);

    assertThat(pool.tryAcquire(waiter, 90)).isTrue();
  }

  private HeapPool.Grant acquireBytes(long sizeBytes) {
    HeapPool.Grant grant = new HeapPool.Grant();
    assertThat(pool.tryAcquire(grant, sizeBytes)).isTrue();
    return grant;
  }
}
