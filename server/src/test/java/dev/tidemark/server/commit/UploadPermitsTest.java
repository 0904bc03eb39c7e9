package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With a heap of 256 MiB, the pool has 8 MiB, and two larger votes share 36 MiB. */
class UploadPermitsTest {
  private final UploadPermits permits = new UploadPermits(new CommitMemory(256 << 20));
  private final List<String> grantedNames = new ArrayList<>();

  @Test
  void voteThatFitsBesideReservedVotesDoesNotWaitForTheirQueue() {
    acquirePermit("reserved 1", 9, true);
    acquirePermit("reserved 2", 9, true);
    acquirePermit("unreserved", 9, false);

    assertThat(grantedNames).containsExactly("reserved 1", "unreserved");
    assertThat(permits.isReservedUploadWaiting()).isFalse();
    acquirePermit("reserved 3", 30, true);
    assertThat(permits.isReservedUploadWaiting()).isTrue();
  }

  @Test
  void votesThatDoNotFitTogetherAlternateStartingWithTheReservedOne() {
    List<UploadPermits.Permit> acquired =
        List.of(
            acquirePermit("unreserved 1", 30, false),
            acquirePermit("unreserved 2", 30, false),
            acquirePermit("unreserved 3", 30, false),
            acquirePermit("reserved 1", 30, true),
            acquirePermit("reserved 2", 30, true),
            acquirePermit("reserved 3", 30, true));

    int expectedGrantCount = 1;
    for (int index : List.of(0, 3, 1, 4, 2)) {
      assertThat(grantedNames).hasSize(expectedGrantCount++);
      permits.release(acquired.get(index));
    }

    assertThat(grantedNames)
        .containsExactly(
            "unreserved 1",
            "reserved 1",
            "unreserved 2",
            "reserved 2",
            "unreserved 3",
            "reserved 3");
  }

  private UploadPermits.Permit acquirePermit(String name, long costMebibytes, boolean reserved) {
    return permits.acquire(costMebibytes << 20, reserved, () -> grantedNames.add(name));
  }
}
