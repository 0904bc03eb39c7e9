package dev.tidemark.benchmark.torture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.admin.RangeVerifier.Entry;
import dev.tidemark.server.admin.RangeVerifier.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaComparisonTest {
  private static final Entry OBJECT = new Entry(1, 11, true);

  @Test
  void ignoresDeletionThatOneServerHasReclaimed() {
    assertThat(compareEntries(List.of(OBJECT), List.of(OBJECT, new Entry(2, 13, false))))
        .isEqualTo(new ReplicaComparison(1, List.of()));
  }

  @Test
  void reportsDifferentMissingAndDamagedObjects() {
    List<Entry> damaged = List.of(new Entry(1, 0, false));
    assertThat(compareEntries(List.of(OBJECT), List.of(new Entry(1, 13, true))).problems())
        .hasSize(1);
    assertThat(compareEntries(List.of(OBJECT), List.of()).problems()).hasSize(1);
    assertThat(compareEntries(damaged, damaged).problems()).hasSize(1);
  }

  private static ReplicaComparison compareEntries(List<Entry> first, List<Entry> second) {
    return ReplicaComparison.compareRanges(
        _ ->
            List.of(
                new Result(Long.MAX_VALUE, 0, 0, 0, first, List.of()),
                new Result(Long.MAX_VALUE, 0, 0, 0, second, List.of())));
  }
}
