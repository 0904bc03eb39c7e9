package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.Reserve;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReservationsTest {
  private final LockTable lockTable = new LockTable();
  private final RecentKeys recentKeys = new RecentKeys(0, 1 << 20);
  private final Reservations reservations =
      new Reservations(
          lockTable,
          recentKeys,
          new CommitMemory(1L << 30),
          new StoppedScheduler(),
          Duration.ofSeconds(1),
          () -> 1,
          _ -> 0);
  private final Map<Long, long[]> pendingOidsById = new LinkedHashMap<>();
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

  @Test
  void reservationThatIsConsumedWhileItWaitsPinsNoKeys() {
    LockTable.Request holder =
        new LockTable.Request(createLocks(7).lockSet(), false, () -> {}, () -> {});
    lockTable.acquire(holder);
    reserve(1, 7);
    Reservations.Consumed consumed = reservations.consume(1);
    lockTable.release(holder);
    recentKeys.unpin(consumed.keyPin());

    recentKeys.recordEveryKey(2, 7);
    recentKeys.recordEveryKey(3, 7);

    assertThat(recentKeys.getFloorTid()).isEqualTo(2);
  }

  private void reserve(long id, long... oids) {
    pendingOidsById.put(id, oids);
    reservations.reserve(new Reserve(id, oids), createLocks(oids), _ -> holderIds.add(id));
  }

  private static ReservedLocks createLocks(long... oids) {
    return new ReservedLocks(new LockSet(oids, new long[0], List.of()), 0);
  }

  private void release(Long id) {
    reservations.reserve(Reserve.createRelease(id), createLocks(), _ -> {});
    pendingOidsById.remove(id);
    holderIds.remove(id);
  }

  private static final class StoppedScheduler implements Scheduler {
    @Override
    public long getNanos() {
      return 0;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }
}
