package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.context.SpaceLimits;
import dev.tidemark.server.state.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Each second has one commit, whose TID is that second and which supersedes 12.6 MB. */
class HorizonPolicyTest {
  private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();
  private static final long BYTES_PER_SECOND = 12_600_000;
  private static final long AMPLE_BYTES = 1L << 50;
  private static final SpaceLimits LIMITS =
      new SpaceLimits(ServerSettings.DEFAULTS.minFreeBytes(), 512 << 20);

  private final HorizonPolicy policy = new HorizonPolicy(ServerSettings.DEFAULTS, 0);
  private Timeline timeline = new Timeline(List.of(new Timeline.Sample(0, 0)));
  private DiskSpace disk = new DiskSpace(AMPLE_BYTES, AMPLE_BYTES);
  private long pinnedTid = Long.MAX_VALUE;
  private long lastTid;
  private long horizonTid;

  @Test
  void keepsMoreThanADayByDefault() {
    runTicks(2 * DAY_SECONDS);
    assertThat(getHistorySeconds()).isBetween(25 * 3600L, 27 * 3600L);
  }

  @Test
  void keepsTheDefaultHistoryOnADiskThatItAlmostFills() {
    disk = new DiskSpace(100_000_000_000L, 3_000_000_000_000L);
    runTicks(2 * DAY_SECONDS);
    assertThat(getHistorySeconds()).isBetween(25 * 3600L, 27 * 3600L);
  }

  @Test
  void shortensHistoryOnlyToItsMultipleOfTheFreeSpace() {
    runTicks(DAY_SECONDS);
    long allowedSeconds = DAY_SECONDS / 2;
    disk = new DiskSpace(BYTES_PER_SECOND * allowedSeconds / 16, AMPLE_BYTES);
    runTicks(10);
    assertThat(getHistorySeconds()).isGreaterThan(DAY_SECONDS * 9 / 10);

    runTicks(300);
    for (int tick = 0; tick < DAY_SECONDS; tick++) {
      runTicks(1);
      assertThat(getHistorySeconds())
          .isBetween(allowedSeconds * 9 / 10, allowedSeconds * 108 / 100);
    }
  }

  @Test
  void shortensHistoryWhileFreeSpaceIsLowAndThenLetsItGrow() {
    runTicks(DAY_SECONDS);
    disk = new DiskSpace(0, AMPLE_BYTES);
    runTicks(140);
    assertThat(getHistorySeconds()).isBetween(DAY_SECONDS * 45 / 100, DAY_SECONDS * 55 / 100);
    runTicks(3600);
    assertThat(getHistorySeconds()).isBetween(10L, 12L);

    disk = new DiskSpace(AMPLE_BYTES, AMPLE_BYTES);
    runTicks(1000);
    assertThat(getHistorySeconds()).isGreaterThan(1000);
  }

  @Test
  void endOfAPinDoesNotDropHistoryAtOnce() {
    runTicks(3600);
    pinnedTid = 1;
    disk = new DiskSpace(0, AMPLE_BYTES);
    runTicks(1800);
    assertThat(horizonTid).isLessThanOrEqualTo(pinnedTid);

    pinnedTid = Long.MAX_VALUE;
    runTicks(20);
    assertThat(getHistorySeconds()).isGreaterThan(3000);
  }

  @Test
  void pinHoldsItsVersionsForMaxSnapshotAgeBeyondTheRetention() {
    pinnedTid = 1;
    runTicks(30 * 3600L);
    assertThat(horizonTid).isLessThanOrEqualTo(pinnedTid);

    runTicks(DAY_SECONDS);
    assertThat(getHistorySeconds()).isBetween(31 * 3600L, 34 * 3600L);

    disk = new DiskSpace(0, AMPLE_BYTES);
    runTicks(3600);
    assertThat(getHistorySeconds()).isBetween(6 * 3600L, 9 * 3600L);
  }

  @Test
  void onlyVotersThatAMajorityNeedsShortenHistory() {
    List<Integer> voterIds = List.of(0, 1, 2);
    long laterNanos = TimeUnit.SECONDS.toNanos(10);
    policy.recordSpaceReport(2, true, 0);
    policy.recordSpaceReport(3, true, 0);
    assertThat(policy.isMajorityUnderPressure(voterIds, 0)).isFalse();

    policy.recordSpaceReport(1, true, 0);
    assertThat(policy.isMajorityUnderPressure(voterIds, 0)).isTrue();

    policy.recordSpaceReport(0, false, laterNanos);
    assertThat(policy.isMajorityUnderPressure(voterIds, laterNanos))
        .as("two voters are down")
        .isFalse();

    policy.recordSpaceReport(2, true, laterNanos);
    assertThat(policy.isMajorityUnderPressure(voterIds, laterNanos))
        .as("one voter is down")
        .isTrue();

    policy.recordSpaceReport(1, false, laterNanos);
    assertThat(policy.isMajorityUnderPressure(voterIds, laterNanos)).isFalse();
  }

  private void runTicks(long tickCount) {
    for (long tick = 0; tick < tickCount; tick++) {
      timeline = timeline.advance(1000, ++lastTid);
      long nowNanos = TimeUnit.SECONDS.toNanos(lastTid);
      policy.pin(pinnedTid, nowNanos);
      horizonTid =
          Math.max(
              horizonTid,
              policy.computeHorizon(
                  timeline,
                  horizonTid,
                  LIMITS.isSpaceLow(disk.freeBytes(), BYTES_PER_SECOND * getHistorySeconds()),
                  nowNanos));
    }
  }

  private long getHistorySeconds() {
    return lastTid - horizonTid;
  }
}
