package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RemoteLogHoldsTest {
  private long nowNanos;
  private int requestCount;
  private final RemoteLogHolds holds =
      new RemoteLogHolds(
          1,
          new PeerConnections(_ -> null),
          () -> {
            requestCount++;
            return List.of();
          },
          () -> nowNanos);

  /** Bug 886. */
  @Test
  void renewsOnlyWhileTheCopyOrApplyMakesProgress() {
    holds.acquireHolds(100);
    for (int minute = 0; minute < 20; minute++) {
      assertThat(sendsRenewal(0, true)).isTrue();
    }
    for (int minute = 1; minute <= 20; minute++) {
      assertThat(sendsRenewal(100 + minute, false)).isTrue();
    }
    for (int minute = 0; minute < 5; minute++) {
      assertThat(sendsRenewal(120, false)).isTrue();
    }
    assertThat(sendsRenewal(120, false)).isFalse();
  }

  private boolean sendsRenewal(long appliedIndex, boolean copying) {
    nowNanos += TimeUnit.MINUTES.toNanos(1);
    int previousCount = requestCount;
    holds.renewHolds(appliedIndex, /* current= */ false, copying);
    return requestCount > previousCount;
  }
}
