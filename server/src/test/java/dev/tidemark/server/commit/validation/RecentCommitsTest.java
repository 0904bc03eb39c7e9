package dev.tidemark.server.commit.validation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentCommitsTest {
  @Test
  void everyReferenceAboveTheFloorIsFound() {
    SplittableRandom random = new SplittableRandom(1);
    RecentCommits recentCommits = new RecentCommits(1024);
    Map<Long, Long> expectedTids = new HashMap<>();
    int foundCount = 0;
    for (long tid = 1; tid <= 2000; tid++) {
      long[] targets = random.longs(random.nextInt(tid % 50 == 0 ? 30 : 5), 0, 100).toArray();
      recentCommits.recordReferences(tid, targets);
      for (long oid : targets) {
        expectedTids.put(oid, tid);
      }
      for (Map.Entry<Long, Long> expected : expectedTids.entrySet()) {
        if (expected.getValue() > recentCommits.getFloorTid()) {
          assertThat(recentCommits.findReferenceTid(expected.getKey()))
              .isEqualTo(expected.getValue());
          foundCount++;
        }
      }
    }
    assertThat(foundCount).isGreaterThan(10_000);
    assertThat(recentCommits.getFloorTid()).isGreaterThan(1900);
  }
}
