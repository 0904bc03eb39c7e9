package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.ChangeLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standalone server with a client that sends no clock readings, as release 0.2 does. */
class PingClockTest {
  private static final Duration PING_INTERVAL = Duration.ofMillis(500);
  private static final Duration PAUSE = Duration.ofSeconds(8);

  private final ScriptedServer server = new ScriptedServer();
  private ScriptedServer.Client client = server.connect();
  private long clientNanos = Long.MAX_VALUE - 1_000_000_000;

  @BeforeEach
  void establishBaseline() {
    assertThat(commitAndGetLagMillis()).isZero();
    advanceClocks(PING_INTERVAL);
    sendPing(clientNanos);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausesAreRecordedUntilTheWallClockIsCorrected(boolean reconnects) {
    for (int pauseCount = 1; pauseCount <= 2; pauseCount++) {
      clientNanos += PAUSE.toNanos();
      client = reconnects ? server.connect() : client;
      for (int commitIndex = 0; commitIndex < 3; commitIndex++) {
        assertThat(commitAndGetLagMillis())
            .isEqualTo(pauseCount * PAUSE.toMillis() - PING_INTERVAL.toMillis());
        advanceClocks(PING_INTERVAL);
      }
    }

    server.wallTime = server.wallTime.plus(PAUSE.multipliedBy(2));
    advanceClocks(Duration.ofMinutes(11));

    assertThat(commitAndGetLagMillis()).isZero();
  }

  @Test
  void delayedPingIsNoPause() {
    assertThat(commitAndGetLagMillis()).isZero();
    long sendNanos = clientNanos;
    advanceClocks(PAUSE);
    sendPing(sendNanos);

    assertThat(commitAndGetLagMillis()).isZero();
  }

  @Test
  void driftIsNoPause() {
    for (int hour = 0; hour < 3; hour++) {
      advanceClocks(Duration.ofMinutes(50));
      clientNanos += Duration.ofSeconds(2).toNanos();

      assertThat(commitAndGetLagMillis()).isZero();
    }
  }

  @Test
  void pauseDisputesAWallClockThatWasSetBack() {
    server.wallTime = server.wallTime.minus(Duration.ofDays(3));
    for (int commitIndex = 0; commitIndex < 3; commitIndex++) {
      advanceClocks(PING_INTERVAL);
      assertThat(commitAndGetTime().disputedByClient()).isFalse();
    }

    clientNanos += PAUSE.toNanos();

    assertThat(commitAndGetTime().disputedByClient()).isTrue();
  }

  @Test
  void pauseIsRecordedUntilSlewingHasCorrectedBothClocks() {
    clientNanos += PAUSE.toNanos();
    Duration slewPerPing = Duration.ofMillis(40);
    for (Duration lag = PAUSE; lag.isPositive(); lag = lag.minus(slewPerPing)) {
      long lagMillis = commitAndGetLagMillis();
      if (lag.toMillis() > 1000) {
        assertThat(lagMillis).isGreaterThanOrEqualTo(lag.minus(PING_INTERVAL).toMillis());
      }
      advanceClocks(PING_INTERVAL);
      clientNanos -= slewPerPing.toNanos();
    }

    assertThat(commitAndGetLagMillis()).isZero();
  }

  @Test
  void delayedPingDoesNotEndADispute() {
    clientNanos += PAUSE.toNanos();
    long lagMillis = commitAndGetLagMillis();
    long sendNanos = clientNanos;
    advanceClocks(PAUSE);
    sendPing(sendNanos);

    assertThat(commitAndGetLagMillis()).isPositive().isEqualTo(lagMillis);
  }

  @Test
  void tidFollowsTheClusterTimeWhileTheCommitTimeIsUnknown() {
    clientNanos += PAUSE.toNanos();
    long clusterMicros = commitAndGetTime().micros();
    server.wallTime = server.wallTime.minus(Duration.ofDays(3));
    advanceClocks(Duration.ofSeconds(2));

    assertThat(commitAndGetTime()).isEqualTo(CommitTime.UNKNOWN);
    assertThat(client.commit(ScriptedServer.write(0, Write.BLIND)) - clusterMicros)
        .isBetween(2_000_000L, 2_100_000L);
  }

  private void advanceClocks(Duration duration) {
    clientNanos += duration.toNanos();
    for (long stepCount = duration.dividedBy(PING_INTERVAL); stepCount > 0; stepCount--) {
      server.wallTime = server.wallTime.plus(PING_INTERVAL);
      server.scheduler.runFor(PING_INTERVAL);
    }
  }

  private void sendPing(long sendNanos) {
    client.submit(new Message.Ping(sendNanos, client.watermark, client.watermark, false));
  }

  private long commitAndGetLagMillis() {
    CommitTime time = commitAndGetTime();
    return (time.alternativeMicros() - time.micros()) / 1000;
  }

  private CommitTime commitAndGetTime() {
    sendPing(clientNanos);
    long tid = client.commit(ScriptedServer.write(0, Write.BLIND));
    List<ChangeLog.Commit> commits = new ArrayList<>();
    server.changeLog.visitCommits(tid - 1, tid, commits::add);
    return commits.getFirst().record().getTime();
  }
}
