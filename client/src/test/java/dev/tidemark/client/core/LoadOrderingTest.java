package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Loads against invalidations, in every order (I1, I3, I4). */
class LoadOrderingTest extends ScriptedSession {
  @Test
  void largeBatchReachesCachedAndPendingObjectsAtEveryIndex() {
    long[] oids = LongStream.range(0, 200).map(index -> 1000 + 7 * index).toArray();
    long tid = 20;
    for (int index = 0; index + 1 < oids.length; index++, tid += 10) {
      Snapshot old = begin();
      CompletableFuture<Version[]> cached = old.load(oids[index]);
      Request<Load> cachedRequest = server.expect(Load.class);
      CompletableFuture<Version[]> pending = old.load(oids[index + 1] + 1);
      Request<Load> pendingRequest = server.expect(Load.class);
      replyOpen(cachedRequest, oids[index], 5);
      long[] changedOids = oids.clone();
      changedOids[index + 1]++;
      invalidate(tid, changedOids);
      replyOpen(pendingRequest, changedOids[index + 1], 5);

      assertLoaded(cached, oids[index], 5);
      assertThat(getResult(pending)[0].endTid()).isEqualTo(tid);
      assertThat(begin().findCachedStartTid(oids[index])).isEqualTo(Snapshot.MISS);
    }
  }

  @Test
  void replyAfterItsInvalidationServesOnlyTheOldSnapshot() {
    Snapshot old = begin();
    CompletableFuture<Version[]> load = old.load(X);
    Request<Load> request = server.expect(Load.class);
    invalidate(20, X, Y);
    replyOpen(request, X, 5);

    assertLoaded(load, X, 5);
    expectHit(old, X, 5);
    expectMiss(begin(), X, 20);
    assertThat(getStatistics().crossedReplyCount()).isEqualTo(1);
  }

  @Test
  void replyBeforeItsInvalidationIsClosedEvenIfTheCallerHasNotWoken() {
    Snapshot old = begin();
    CompletableFuture<Version[]> load = old.load(X);
    replyOpen(server.expect(Load.class), X, 5);
    invalidate(20, X);

    expectMiss(begin(), X, 20);
    assertLoaded(load, X, 5);
    expectHit(old, X, 5);
    assertThat(getStatistics().crossedReplyCount()).isZero();
  }

  @Test
  void lateReplyEndsAtTheLowestOfSeveralInvalidations() {
    CompletableFuture<Version[]> load = begin().load(X);
    Request<Load> request = server.expect(Load.class);
    invalidate(20, X);
    Snapshot between = begin();
    invalidate(30, X);
    replyOpen(request, X, 5);

    assertThat(getResult(load)[0].endTid()).isEqualTo(20);
    assertThat(between.findCachedStartTid(X)).isEqualTo(Snapshot.MISS);
  }

  @Test
  void closedReplyBeforeItsInvalidationMergesWithIt() {
    Snapshot old = begin();
    CompletableFuture<Version[]> load = old.load(X);
    replyRange(server.expect(Load.class), X, 5, 20);
    assertThat(old.getVisibleEndTid(getResult(load)[0])).isEqualTo(Version.OPEN);
    invalidate(20, X);

    assertThat(old.getVisibleEndTid(getResult(load)[0])).isEqualTo(20);
    expectHit(old, X, 5);
    expectMiss(begin(), X, 20);
  }

  @Test
  void overlappingLoadsOfOneObjectKeepTheirOwnInvalidations() {
    CompletableFuture<Version[]> first = begin().load(X);
    Request<Load> firstRequest = server.expect(Load.class);
    invalidate(20, X);
    CompletableFuture<Version[]> second = begin().load(X);
    replyOpen(server.expect(Load.class), X, 20);
    replyOpen(firstRequest, X, 5);

    assertLoaded(first, X, 5);
    assertLoaded(second, X, 20);
    assertThat(getResult(first)[0].endTid()).isEqualTo(20);
    expectHit(begin(), X, 20);
  }

  @Test
  void concurrentMissesShareOneRequest() {
    CompletableFuture<Version[]> first = begin().load(X);
    Request<Load> request = server.expect(Load.class);
    invalidate(20, Y);
    CompletableFuture<Version[]> second = begin().load(X, X);
    server.expectNothing();
    replyOpen(request, X, 5);

    assertLoaded(first, X, 5);
    assertThat(getResult(second)).extracting(Version::startTid).containsExactly(5L, 5L);
  }

  @Test
  void sharedAnswerThatMissesASnapshotIsRequestedAgain() {
    Snapshot old = begin();
    invalidate(20, X);
    CompletableFuture<Version[]> newer = begin().load(X);
    Request<Load> request = server.expect(Load.class);
    CompletableFuture<Version[]> older = old.load(X);
    server.expectNothing();
    replyOpen(request, X, 20);

    Request<Load> repeated = server.expect(Load.class);
    assertThat(repeated.message().snapshotTid()).isEqualTo(START_TID);
    replyRange(repeated, X, 5, 20);
    assertLoaded(newer, X, 20);
    assertLoaded(older, X, 5);
  }

  @Test
  void reclaimedSnapshotFailsAloneAndIsNeverAnsweredWithAnotherVersion() {
    Snapshot old = begin();
    invalidate(20, X);
    CompletableFuture<Version[]> older = old.load(X);
    Request<Load> request = server.expect(Load.class);
    CompletableFuture<Version[]> newer = begin().load(X);
    server.expectNothing();
    server.reply(request, new Refused(ErrorCode.SNAPSHOT_TOO_OLD, "below the horizon"));

    assertThat(getFailure(older)).isInstanceOf(SnapshotTooOldException.class);
    replyOpen(server.expect(Load.class), X, 20);
    assertLoaded(newer, X, 20);
  }

  @Test
  void cachedAbsenceEndsWhenTheObjectIsCreated() {
    Snapshot old = begin();
    CompletableFuture<Version[]> load = old.load(X);
    server.reply(
        server.expect(Load.class), new Loaded(List.of(new Version(X, 0, Version.OPEN, null))));
    assertThat(getResult(load)[0].envelope()).isNull();
    invalidate(20, X);

    assertThat(old.findCachedStartTid(X)).isZero();
    expectMiss(begin(), X, 20);
  }

  @Test
  void openTransactionKeepsItsVersionAcrossLaterCommits() {
    WritableSnapshot transaction = begin();
    expectMiss(transaction, X, 5);
    invalidate(20, X);
    cacheVersion(X, 20);

    expectHit(transaction, X, 5);
    expectHit(begin(), X, 20);
  }

  @Test
  void watermarkIsPublishedOnlyAfterEveryRangeOfTheBatchIsClosed() {
    List<Long> watermarksDuringInvalidation = new ArrayList<>();
    var real = cache;
    var _ = core.close();
    startClient(
        new InterceptedCache(
                real, "invalidate", () -> watermarksDuringInvalidation.add(core.getWatermark()))
            .create());
    server.expect(Hello.class);
    welcome(Verdict.RESET, START_TID);
    server.answerLastPing();
    cacheVersion(X, 5);
    cacheVersion(Y, 5);
    List<Long> cachedAtPublication = new ArrayList<>();
    onWatermarkPublished =
        () -> {
          Snapshot snapshot = core.openSnapshot(core.chooseSnapshot().resultNow());
          cachedAtPublication.addAll(
              List.of(
                  snapshot.getTid(),
                  snapshot.findCachedStartTid(X),
                  snapshot.findCachedStartTid(Y)));
        };
    invalidate(20, X, Y);

    assertThat(watermarksDuringInvalidation).containsExactly(START_TID, START_TID);
    assertThat(cachedAtPublication).containsExactly(20L, Snapshot.MISS, Snapshot.MISS);
  }

  @Test
  void largeBatchIsSplitIntoBoundedRequestsAndAssembledInOrder() {
    long[] oids = LongStream.range(0, Limits.MAX_REQUEST_OIDS + 1).toArray();
    CompletableFuture<Version[]> load = begin().load(oids);
    Request<Load> first = server.expect(Load.class);
    Request<Load> second = server.expect(Load.class);
    for (Request<Load> request : List.of(second, first)) {
      for (long oid : request.message().oids()) {
        replyOpen(request, oid, 5);
      }
    }

    assertThat(Arrays.stream(getResult(load)).mapToLong(Version::oid).toArray()).isEqualTo(oids);
  }

  @Test
  void loadWithoutAdmissionLeavesTheCacheUnchanged() {
    Snapshot scan = begin();
    scan.setCacheAdmission(false);
    expectMiss(scan, X, 5);

    expectMiss(begin(), X, 5);
  }

  @Test
  void prefetchRequestsOnlyUncachedObjects() {
    cacheVersion(X, 5);
    Snapshot snapshot = begin();
    snapshot.prefetch(X, Y);
    Request<Load> request = server.expect(Load.class);
    assertThat(request.message().oids()).containsExactly(Y);
    replyOpen(request, Y, 7);

    expectHit(snapshot, Y, 7);
  }

  @Test
  void damagedReplyIsNeitherReturnedNorCached() {
    CompletableFuture<Version[]> load = begin().load(X);
    byte[] damaged = encodeVersion(X, 5);
    damaged[damaged.length - 1] ^= 1;
    ScriptedConnection first = server;
    server.reply(
        server.expect(Load.class), new Loaded(List.of(new Version(X, 5, Version.OPEN, damaged))));

    assertThat(first.isClosed()).isTrue();
    assertThat(load).isNotDone();
    assertThat(cache.contains(X, START_TID)).isFalse();
  }
}
