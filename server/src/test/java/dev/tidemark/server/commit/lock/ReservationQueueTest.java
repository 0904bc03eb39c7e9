package dev.tidemark.server.commit.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The queue of reservations, in front of a {@link LockTable}. */
class ReservationQueueTest {
  private final LockTable lockTable = new LockTable();
  private final ReservationQueue<Long> queue = new ReservationQueue<>(() -> 0, this::acquireLocks);
  private final Map<Long, long[]> pendingOidsById = new LinkedHashMap<>();
  private final Map<Long, LockTable.Request> lockRequestsById = new LinkedHashMap<>();
  private final List<Long> holderIds = new ArrayList<>();

  @Test
  void holdersAreDisjointAndEveryWaiterIsGrantedWhateverIsWithdrawn() {
    SplittableRandom random = new SplittableRandom(1);
    for (long id = 1; id <= 20_000; id++) {
      reserve(id, random.longs(random.nextInt(1, 14), 0, 40).distinct().toArray());
      while (pendingOidsById.size() > random.nextInt(200)) {
        List<Long> ids = random.nextInt(5) == 0 ? List.copyOf(pendingOidsById.keySet()) : holderIds;
        release(ids.get(random.nextInt(ids.size())));
        assertThat(holderIds.isEmpty()).isEqualTo(pendingOidsById.isEmpty());
        assertThat(
                holderIds.stream()
                    .flatMap(held -> Arrays.stream(pendingOidsById.get(held)).boxed()))
            .doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void queueAtOneObjectIsServedInOrder() {
    LongStream.rangeClosed(1, 50_000).forEach(id -> reserve(id, id, 0));
    for (long id = 1; id <= 50_000; id++) {
      assertThat(holderIds).containsExactly(id);
      release(id);
    }
  }

  @Test
  void smallReservationsOfOneObjectOvertakeALargeOneOnlyFourTimes() {
    long largeId = 100;
    reserve(1, 0);
    reserve(largeId, LongStream.range(0, 20).toArray());
    LongStream.rangeClosed(2, 10).forEach(id -> reserve(id, 0));
    for (long id = 1; id <= 5; id++) {
      assertThat(holderIds).containsExactly(id);
      release(id);
    }
    assertThat(holderIds).containsExactly(largeId);
  }

  private void reserve(long id, long... oids) {
    pendingOidsById.put(id, oids);
    queue.add(id, oids);
  }

  private void acquireLocks(Long id) {
    LockSet locks = new LockSet(pendingOidsById.get(id), new long[0], List.of());
    lockRequestsById.put(id, new LockTable.Request(locks, true, () -> holderIds.add(id), () -> {}));
    lockTable.acquire(lockRequestsById.get(id));
  }

  private void release(Long id) {
    queue.remove(id);
    if (lockRequestsById.containsKey(id)) {
      lockTable.release(lockRequestsById.remove(id));
    }
    pendingOidsById.remove(id);
    holderIds.remove(id);
  }
}
