package dev.tidemark.server.commit.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockTableTest {
  private record Holder(long ticket, long[] exclusiveOids, long[] sharedOids) {
    boolean conflictsWith(Holder other) {
      return intersect(exclusiveOids, other.exclusiveOids)
          || intersect(exclusiveOids, other.sharedOids)
          || intersect(sharedOids, other.exclusiveOids);
    }

    private static boolean intersect(long[] first, long[] second) {
      return Arrays.stream(first).anyMatch(oid -> Arrays.binarySearch(second, oid) >= 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingVoteIsPassedByOneReservationAtMost(boolean isShared) {
    LockTable table = new LockTable();
    List<String> grants = new ArrayList<>();
    long[] oids = {1};
    LockSet exclusive = new LockSet(oids, new long[0], List.of());
    LockSet waiterLocks = isShared ? new LockSet(new long[0], oids, List.of()) : exclusive;
    BiFunction<String, LockSet, LockTable.Request> createRequest =
        (name, locks) ->
            new LockTable.Request(locks, name.startsWith("R"), () -> grants.add(name), () -> {});
    LockTable.Request firstVote = createRequest.apply("V1", exclusive);
    LockTable.Request reservation = createRequest.apply("R2", exclusive);
    LockTable.Request secondVote = createRequest.apply("V2", exclusive);
    table.acquire(firstVote);
    table.acquire(createRequest.apply("waiter", waiterLocks));
    table.acquire(reservation);

    table.markLogged(firstVote, 10);
    table.replace(reservation, secondVote);
    table.acquire(createRequest.apply("R3", exclusive));
    assertThat(grants).containsExactly("V1", "R2");
    table.release(firstVote);
    table.markLogged(secondVote, 11);
    assertThat(grants).containsExactly("V1", "R2", "V2");
    table.release(secondVote);

    assertThat(grants).containsExactly("V1", "R2", "V2", "waiter");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5})
  void grantsExactlyTheReservationsThatConflictWithNoEarlierOne(double packedShare) {
    SplittableRandom random = new SplittableRandom(1);
    LockTable table = new LockTable();
    Map<Holder, LockTable.Request> requests = new LinkedHashMap<>();
    Set<Holder> granted = new HashSet<>();
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(12) >= requests.size()) {
        long[] oids = random.longs(4, 0, 16).distinct().toArray();
        int split = random.nextInt(oids.length + 1);
        Holder holder =
            new Holder(
                step,
                Arrays.stream(oids, 0, split).sorted().toArray(),
                Arrays.stream(oids, split, oids.length).sorted().toArray());
        LockSet locks = new LockSet(holder.exclusiveOids(), holder.sharedOids(), List.of());
        LockTable.Request request =
            new LockTable.Request(
                random.nextDouble() < packedShare ? locks.toPackedLocks() : locks,
                true,
                () -> granted.add(holder),
                () -> {});
        requests.put(holder, request);
        table.acquire(request);
      } else {
        Holder holder = List.copyOf(requests.keySet()).get(random.nextInt(requests.size()));
        table.release(requests.remove(holder));
      }
      for (Holder holder : requests.keySet()) {
        boolean blocked =
            requests.keySet().stream()
                .anyMatch(other -> other.ticket() < holder.ticket() && other.conflictsWith(holder));
        assertThat(granted.contains(holder)).isEqualTo(!blocked);
      }
    }
  }
}
