package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Catch-up, gaps and history verdicts (I5, P5). */
class ReconnectionTest extends ScriptedSession {
  @Test
  void disconnectedClientRefusesHitsBeginsAndCommits() {
    cacheVersion(X, 5);
    WritableSnapshot reader = begin();
    WritableSnapshot writer = begin();
    writer.write(Y, WritableSnapshot.AS_READ, encodeVersion(Y, 20));
    WritableSnapshot empty = begin();
    breakConnection();

    assertThat(reader.findCachedStartTid(X)).isEqualTo(Snapshot.MISS);
    assertThat(reader.pinCached(X)).isNull();
    List<CompletableFuture<?>> calls =
        List.of(reader.load(X), core.chooseSnapshot(), writer.commit(), empty.commit());
    scheduler.advance(UNAVAILABLE_TIMEOUT.plusSeconds(1));
    assertThat(calls)
        .allSatisfy(call -> assertThat(getFailure(call)).isInstanceOf(UnavailableException.class));
  }

  @Test
  void readsWaitUntilCatchUpHasJoinedTheLiveStream() {
    cacheVersion(X, 5);
    cacheVersion(Y, 5);
    assertThat(breakConnection().position())
        .isEqualTo(new HistoryPosition(DATABASE, EPOCH, START_TID));
    CompletableFuture<SnapshotPoint> begin = core.chooseSnapshot();
    welcome(Verdict.RESUME, START_TID);
    invalidate(20, X);
    assertThat(begin).isNotDone();
    server.answerLastPing();

    assertThat(getResult(begin).tid()).isEqualTo(20);
    expectMiss(begin(), X, 20);
    expectHit(begin(), Y, 5);
    assertThat(getStatistics().reconnectionCount()).isEqualTo(1);
    assertThat(getStatistics().cacheResetCount()).isZero();
  }

  @Test
  void omittedInvalidationStopsServingAndVerifiesAgain() {
    cacheVersion(X, 5);
    ScriptedConnection first = server;
    server.push(new Invalidations(20, 30, InvalidationRecords.encodeCommit(30, new long[] {Y})));

    assertThat(first.isClosed()).isTrue();
    assertThat(core.chooseSnapshot()).isNotDone();
    assertThat(server.expect(Hello.class).message().position().tid()).isEqualTo(START_TID);
  }

  @Test
  void replyFromAnEarlierConnectionIsDiscardedAndTheLoadIsRepeated() {
    CompletableFuture<Version[]> load = begin().load(X);
    ScriptedConnection first = server;
    Request<Load> stale = server.expect(Load.class);
    breakConnection();
    welcome(Verdict.RESUME, START_TID);
    invalidate(20, X);
    server.answerLastPing();
    first.reply(stale, new Loaded(List.of(new Version(X, 5, Version.OPEN, encodeVersion(X, 5)))));
    first.push(new Invalidations(20, 30, InvalidationRecords.encodeCommit(30, new long[] {Y})));

    assertThat(load).isNotDone();
    assertThat(core.getWatermark()).isEqualTo(20);
    replyRange(server.expect(Load.class), X, 5, 20);
    assertLoaded(load, X, 5);
    expectMiss(begin(), X, 20);
  }

  @Test
  void repeatedChangesOfOneObjectInACatchUpEndItsRangeAtTheFirst() {
    cacheVersion(X, 5);
    breakConnection();
    welcome(Verdict.RESUME, START_TID);
    byte[] first = InvalidationRecords.encodeCommit(20, new long[] {X});
    byte[] second = InvalidationRecords.encodeCommit(30, new long[] {X});
    server.push(
        new Invalidations(
            START_TID,
            30,
            ByteBuffer.allocate(first.length + second.length).put(first).put(second).array()));
    server.answerLastPing();

    expectHit(core.openSnapshot(getResult(core.chooseSnapshotAt(19))), X, 5);
    assertThat(cache.contains(X, 20)).isFalse();
  }

  @Test
  void summaryClosesChangedEntriesAboveTheOldWatermarkAndKeepsTheRest() throws IOException {
    cacheVersion(X, 5);
    cacheVersion(Y, 5);
    Snapshot old = begin();
    breakConnection();
    welcome(Verdict.RESUME, START_TID);
    summarize(90, false, X);
    assertThat(core.getWatermark()).isEqualTo(START_TID);
    summarize(90, true, 77);
    server.answerLastPing();

    assertThat(core.getWatermark()).isEqualTo(90);
    assertThat(cache.contains(X, START_TID + 1)).isFalse();
    expectHit(old, X, 5);
    expectHit(begin(), Y, 5);
    expectMiss(begin(), X, 50);
  }

  @Test
  void summaryLargerThanTheCacheIsIntersectedWithIt() throws IOException {
    cacheVersion(X, 5);
    cacheVersion(Y, 5);
    cacheVersion(1L << 35, 5);
    breakConnection();
    welcome(Verdict.RESUME, START_TID);
    summarize(90, false, X, 70, 71, 72, 73);
    summarize(90, true, 1L << 34, 1L << 35);
    server.answerLastPing();

    expectMiss(begin(), X, 50);
    expectHit(begin(), Y, 5);
    expectMiss(begin(), 1L << 35, 50);
  }

  @Test
  void summaryAfterTheFirstPongDropsTheConnection() throws IOException {
    ScriptedConnection first = server;
    summarize(90, true, X);

    assertThat(first.isClosed()).isTrue();
    assertThat(core.getWatermark()).isEqualTo(START_TID);
  }

  @Test
  void handshakePresentsTheEpochOfTheWatermark() {
    UUID nextEpoch = new UUID(3, 3);
    server.push(
        new Invalidations(START_TID, 20, InvalidationRecords.encodeEpochStart(20, nextEpoch)));

    assertThat(breakConnection().position())
        .isEqualTo(new HistoryPosition(DATABASE, nextEpoch, 20));
  }

  @Test
  void rangeAboveTheWatermarkIsNotTrustedInTheNextServersHistory() {
    CompletableFuture<Version[]> load = begin().load(X);
    replyRange(server.expect(Load.class), X, 5, 40);
    assertLoaded(load, X, 5);
    // The next server was restored to TID 10. Its history changes X at 20, not at 40.
    reconnect();
    invalidate(20, X);

    expectMiss(begin(), X, 20);
  }

  @Test
  void resetReachesTheCacheOpenTransactionsAndObservers() {
    cacheVersion(X, 5);
    Snapshot old = begin();
    CompletableFuture<Version[]> inFlight = begin().load(Y);
    server.expect(Load.class);
    breakConnection();
    welcome(Verdict.RESET, 90);
    server.answerLastPing();

    assertThat(observedEvents).containsExactly("reset to 90");
    assertThat(core.getCacheGeneration()).isGreaterThan(old.getCacheGeneration());
    assertThatThrownBy(() -> old.findCachedStartTid(X)).isInstanceOf(SnapshotTooOldException.class);
    assertThat(getFailure(inFlight)).isInstanceOf(SnapshotTooOldException.class);
    expectMiss(begin(), X, 50);
  }

  @Test
  void lostCommitsStopARunningClient() {
    breakConnection();
    welcome(Verdict.DIVERGED, 90);
    int connectionCount = connections.size();
    scheduler.advance(Duration.ofMinutes(1));

    assertThat(getFailure(core.chooseSnapshot())).isInstanceOf(HistoryDivergedException.class);
    assertThat(connections).hasSize(connectionCount);
  }

  @Test
  void unusedOidsAreDroppedAtReconnection() {
    CompletableFuture<Long> first = core.allocateOids(1);
    Request<AllocateOids> request = server.expect(AllocateOids.class);
    server.reply(request, new OidBlock(100, request.message().count()));
    assertThat(getResult(first)).isEqualTo(100);
    assertThat(getResult(core.allocateOids(2))).isEqualTo(101);
    reconnect();

    CompletableFuture<Long> next = core.allocateOids(1);
    server.reply(server.expect(AllocateOids.class), new OidBlock(500, 32));
    assertThat(getResult(next)).isEqualTo(500);
  }

  @Test
  void closedClientFailsWaitingAndLaterCalls() {
    CompletableFuture<Version[]> load = begin().load(X);
    var _ = core.close();

    assertThat(getFailure(load)).isInstanceOf(IllegalStateException.class);
    assertThat(getFailure(core.chooseSnapshot())).hasMessage("The client is closed");
  }
}
