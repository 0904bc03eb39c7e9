package dev.tidemark.server.commit.budget;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitLimitsTest {
  private static final long MIB = 1 << 20;

  private final CommitLimits limits = new CommitLimits(4096 * MIB);

  @Test
  void smallestHeapOfAMemberLimitsCommits() {
    Member first = new Member(0, "client-0", "peer-0", true);
    Member second = new Member(1, "client-1", "peer-1", false);
    limits.recordHeap(1, 280 * MIB, List.of(first, second));
    limits.recordHeap(0, 4096 * MIB, List.of(first, second));
    assertThat(limits.findHeapRefusal(139 * MIB)).isNull();
    assertThat(limits.findHeapRefusal(141 * MIB).reason()).contains("141MiB", "140MiB", "-Xmx328m");

    limits.recordHeap(0, 4096 * MIB, List.of(first));
    assertThat(limits.findHeapRefusal(141 * MIB)).isNull();
  }
}
