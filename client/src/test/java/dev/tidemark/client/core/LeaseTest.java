package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.session.SnapshotPins;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.Verdict;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The lease, pings and the choice of snapshots (P5, P6). */
class LeaseTest extends ScriptedSession {
  @Test
  void pausedClientRefusesHitsBeforeAnyTimerHasRun() {
    cacheVersion(X, 5);
    Snapshot open = begin();
    scheduler.pause(LEASE);

    assertThat(open.findCachedStartTid(X)).isEqualTo(Snapshot.MISS);
    assertThat(open.pinCached(X)).isNull();
    assertThat(open.load(X)).isNotDone();
    assertThat(core.chooseSnapshot()).isNotDone();
  }

  @Test
  void bufferedPongDoesNotReviveAPausedClient() {
    scheduler.advance(Duration.ofMillis(600));
    Pong buffered = new Pong(server.getLastPing().sendNanos());
    ScriptedConnection first = server;
    scheduler.pause(Duration.ofMinutes(1));
    server.push(buffered);
    CompletableFuture<SnapshotPoint> begin = core.chooseSnapshot();
    invalidate(20, X);
    assertThat(begin).isNotDone();
    server.answerLastPing();

    assertThat(getResult(begin).tid()).isEqualTo(20);
    assertThat(first.isClosed()).isFalse();
  }

  @Test
  void silentServerIsLeftForAnotherWellBeforeTheLeaseEnds() {
    ScriptedConnection first = server;
    scheduler.advance(Duration.ofMillis(1300));

    assertThat(first.isClosed()).isTrue();
    assertThat(server.getRemoteAddress()).isNotEqualTo(first.getRemoteAddress());
    assertThat(getStatistics().serving()).isFalse();
  }

  @Test
  void keepAlivesHoldTheConnectionThroughAnElectionButNotForever() {
    ScriptedConnection first = server;
    for (int count = 0; count < 6; count++) {
      assertThat(first.isClosed()).isFalse();
      first.push(new KeepAlive());
      scheduler.advance(Duration.ofMillis(500));
    }

    assertThat(first.isClosed()).isTrue();
  }

  @Test
  void clientStaysWhileALargeFrameArrivesButNotAfterItStalls() {
    ScriptedConnection first = server;
    first.receivingOrderedTransfer = true;
    for (int step = 0; step < 60; step++) {
      first.receivedBytes += 50_000;
      scheduler.advance(Duration.ofMillis(500));
    }
    assertThat(first.isClosed()).isFalse();

    scheduler.advance(Duration.ofMillis(1300));

    assertThat(first.isClosed()).isTrue();
  }

  @Test
  void clientThatCatchesUpStaysConnectedButRefusesReads() {
    welcome(Verdict.RESUME, breakConnection().position().tid());
    for (long tid = 11; tid < 30; tid++) {
      invalidate(tid, Y);
      scheduler.advance(Duration.ofMillis(500));
    }

    assertThat(connections).hasSize(2);
    assertThat(core.chooseSnapshot()).isNotDone();
  }

  @Test
  void invalidationsDoNotHoldAConnectionOnWhichNothingReachesTheServer() {
    welcome(Verdict.RESUME, breakConnection().position().tid());
    ScriptedConnection stalled = server;
    stalled.acknowledging = false;
    int batchCount = 0;
    for (; !stalled.isClosed() && batchCount < 100; batchCount++) {
      invalidate(core.getWatermark() + 1, Y);
      scheduler.advance(Duration.ofMillis(500));
    }

    assertThat(batchCount).isBetween(19, 21);
  }

  @Test
  void acknowledgementMayWaitBehindABacklogOnASlowLink() {
    welcome(Verdict.RESUME, breakConnection().position().tid());
    server.acknowledging = false;
    server.receivingOrderedTransfer = true;
    for (int count = 0; count < 300; count++) {
      server.receivedBytes += 1000;
      scheduler.advance(Duration.ofMillis(100));
    }

    assertThat(connections).hasSize(2);
  }

  @Test
  void latestSnapshotWaitsForAPingSentAfterTheCall() {
    scheduler.advance(Duration.ofMillis(500));
    Pong earlier = new Pong(server.getLastPing().sendNanos());
    CompletableFuture<SnapshotPoint> latest = core.chooseLatestSnapshot();
    assertThat(server.getLastPing().urgent()).isTrue();
    server.push(earlier);
    invalidate(20, X);
    assertThat(latest).isNotDone();
    server.answerLastPing();

    assertThat(getResult(latest).tid()).isEqualTo(20);
  }

  @Test
  void snapshotAboveTheDatabasesLastTidIsRefused() {
    CompletableFuture<SnapshotPoint> reachable = core.chooseSnapshotAtLeast(20);
    CompletableFuture<SnapshotPoint> future = core.chooseSnapshotAtLeast(21);
    invalidate(20, X);
    server.answerLastPing();

    assertThat(getResult(reachable).tid()).isEqualTo(20);
    assertThat(getFailure(future)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void clientThatIsBehindPinsOnlyItsOpenSnapshots() {
    Snapshot old = begin();
    for (long tid = 11; tid < 30; tid++) {
      invalidate(tid, Y);
      scheduler.advance(Duration.ofMillis(500));
    }
    assertThat(server.getLastPing().oldestSnapshotTid()).isEqualTo(START_TID);

    old.close();
    scheduler.advance(Duration.ofMillis(500));

    assertThat(server.getLastPing().oldestSnapshotTid()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void pinLastsAsLongAsTheServersLimit() {
    SnapshotPins pins = new SnapshotPins();
    pins.setMaxAge(Duration.ofDays(2).toMillis());
    SnapshotPoint point = core.chooseSnapshot().join();
    pins.add(point, 0);

    assertThat(pins.findOldestTid(point.generation(), Duration.ofHours(47).toNanos()))
        .isEqualTo(point.tid());
    assertThat(pins.findOldestTid(point.generation(), Duration.ofHours(49).toNanos()))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void pingsReportTheOldestOpenSnapshot() {
    Snapshot old = begin();
    invalidate(20, X);
    idle(Duration.ofSeconds(1));
    assertThat(server.getLastPing().oldestSnapshotTid()).isEqualTo(START_TID);
    old.close();
    idle(Duration.ofSeconds(1));

    assertThat(server.getLastPing().oldestSnapshotTid()).isEqualTo(20);
  }

  @Test
  void suspendedMachineChoosesNoSnapshotUntilItIsVerifiedAgain() {
    scheduler.advance(Duration.ofMillis(600));
    Pong buffered = new Pong(server.getLastPing().sendNanos());
    ScriptedConnection first = server;
    scheduler.suspend(Duration.ofHours(1));

    CompletableFuture<SnapshotPoint> begin = core.chooseSnapshot();
    first.push(buffered);
    scheduler.advance(Duration.ofMillis(200));
    assertThat(begin).isNotDone();
    assertThat(first.isClosed()).isTrue();

    welcome(Verdict.RESUME, START_TID);
    invalidate(20, X);
    server.answerLastPing();
    assertThat(getResult(begin).tid()).isEqualTo(20);
  }

  @Test
  void openTransactionReadsNothingBetweenASuspendAndTheNextTick() {
    cacheVersion(X, 5);
    WritableSnapshot open = begin();
    scheduler.suspend(Duration.ofSeconds(6));

    assertThat(open.pinCached(X)).isNull();
    assertThat(open.commit()).isNotDone();
  }

  /** A limit of the failure model. */
  @Test
  void pauseOfAllClocksLeavesOnlyTheDefaultSnapshotStale() {
    // A pause of any length leaves the scheduler's clocks as they are. The commit at TID 20
    // was saved more than one lease before its end, and arrives only after the calls.
    CompletableFuture<SnapshotPoint> begin = core.chooseSnapshot();
    CompletableFuture<SnapshotPoint> beginLatest = core.chooseLatestSnapshot();
    invalidate(20, X);
    server.answerLastPing();

    assertThat(getResult(begin).tid()).isEqualTo(START_TID);
    assertThat(getResult(beginLatest).tid()).isEqualTo(20);
  }

  @Test
  void clientLeavesAServerWhosePongsArriveAfterTheirLeases() {
    ScriptedConnection lagging = server;
    Deque<Pong> delayedPongs = new ArrayDeque<>();
    for (int step = 0; step < 12; step++) {
      scheduler.advance(Duration.ofMillis(500));
      delayedPongs.add(new Pong(lagging.getLastPing().sendNanos()));
      if (!lagging.isClosed()) {
        invalidate(20 + step, X);
      }
      if (step >= 7) {
        lagging.push(delayedPongs.remove());
      }
    }

    assertThat(lagging.isClosed()).isTrue();
    assertThat(server.getRemoteAddress()).isNotEqualTo(lagging.getRemoteAddress());
  }
}
