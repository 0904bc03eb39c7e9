package dev.tidemark.server.commit.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys, ranges and whole maps in the {@link LockTable}. */
class RangeLocksTest {
  private static final long[] NONE = {};

  private static final class Holder {
    final RandomMapWrite write;
    final LockTable.Request request;
    boolean granted;

    Holder(RandomMapWrite write, boolean reserving, boolean packed) {
      this.write = write;
      LockSet locks = LockSet.createFromOids(NONE, NONE, NONE, NONE, List.of(write.footprint()));
      this.request =
          new LockTable.Request(
              packed ? locks.toPackedLocks() : locks, reserving, () -> granted = true, () -> {});
    }

    boolean excludes(Holder other) {
      return !equals(other)
          && (write.conflictsWith(other.write) || other.write.conflictsWith(write));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 0.5", "true, 0.5", "true, 1"})
  void holdersAreCompatibleAndNobodyWaitsWithoutAReason(boolean reserving, double packedShare) {
    SplittableRandom random = new SplittableRandom(1);
    LockTable table = new LockTable();
    List<Holder> holders = new ArrayList<>();
    for (int step = 0; step < 30_000; step++) {
      if (random.nextInt(16) >= holders.size()) {
        holders.add(
            new Holder(
                RandomMapWrite.create(random), reserving, random.nextDouble() < packedShare));
        table.acquire(holders.getLast().request);
      } else if (reserving || random.nextBoolean()) {
        table.release(holders.remove(random.nextInt(holders.size())).request);
      }
      for (int index = 0; index < holders.size(); index++) {
        Holder holder = holders.get(index);
        boolean excluded =
            holders.stream().anyMatch(other -> other.granted && other.excludes(holder));
        boolean behind = holders.subList(0, index).stream().anyMatch(holder::excludes);
        assertThat(holder.granted ? !excluded : excluded || behind).as("step %s", step).isTrue();
        if (reserving) {
          assertThat(holder.granted).as("step %s", step).isEqualTo(!behind);
        }
      }
    }
  }
}
