package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitMemoryTest {
  private static final long MIB = 1 << 20;

  private final CommitMemory memory = new CommitMemory(4096 * MIB);

  @Test
  void smallestHeapOfAMemberLimitsCommits() {
    Member first = new Member(0, "client-0", "peer-0", true);
    Member second = new Member(1, "client-1", "peer-1", false);
    memory.recordHeap(1, 280 * MIB, List.of(first, second));
    memory.recordHeap(0, 4096 * MIB, List.of(first, second));
    assertThat(memory.findRefusal(40 * MIB)).isNull();
    assertThat(memory.findRefusal(41 * MIB).reason()).contains("41MiB", "40MiB", "-Xmx328m");

    memory.recordHeap(0, 4096 * MIB, List.of(first));
    assertThat(memory.findRefusal(41 * MIB)).isNull();
  }

  @Test
  void oversizedUploadsRunOneAtATimeAndDelayNeitherSmallerNorReservedOnes() {
    UploadPermits permits = new UploadPermits(memory);
    List<String> granted = new ArrayList<>();
    var first = permits.acquire(256 * MIB, false, () -> granted.add("first"));
    var withdrawn = permits.acquire(256 * MIB, false, () -> granted.add("withdrawn"));
    permits.acquire(256 * MIB, false, () -> granted.add("second"));
    permits.acquire(256 * MIB, false, () -> granted.add("third"));
    permits.acquire(256 * MIB, true, () -> granted.add("reserved"));
    var pooled = permits.acquire(64 * MIB, false, () -> granted.add("pooled 1"));
    permits.acquire(64 * MIB, false, () -> granted.add("pooled 2"));
    permits.acquire(64 * MIB, false, () -> granted.add("pooled 3"));
    permits.release(withdrawn);
    assertThat(granted).containsExactly("first", "reserved", "pooled 1", "pooled 2");

    granted.clear();
    permits.release(first);
    permits.release(pooled);
    assertThat(granted).containsExactly("second", "pooled 3");
  }
}
