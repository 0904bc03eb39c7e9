package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentOverwritesTest {
  private final RecentOverwrites overwrites = new RecentOverwrites();

  @Test
  void commitsBeforeTheCheckpointAreUnknown() {
    overwrites.startAfter(10);

    assertThat(overwrites.hasOnlyAdditionsAfter(1, 9)).isFalse();
    assertThat(overwrites.hasOnlyAdditionsAfter(1, 10)).isTrue();
  }

  @Test
  void evictedOverwriteStillCounts() {
    overwrites.startAfter(0);
    for (long tid = 1; tid <= RecentOverwrites.MAX_MAP_COUNT + 2; tid++) {
      overwrites.recordOverwrite(/* rootOid= */ tid, tid);
    }

    assertThat(overwrites.hasOnlyAdditionsAfter(2, 1)).isFalse();
    assertThat(overwrites.hasOnlyAdditionsAfter(2, 2)).isTrue();
    assertThat(overwrites.hasOnlyAdditionsAfter(3, 2)).isFalse();
  }
}
