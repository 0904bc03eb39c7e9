package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.RecentInvalidations;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The races of I7 and M8. The client names X, and the reply also carries Y. */
class UnnamedVersionsTest extends ScriptedSession {
  @Test
  void rangeStaysOpenIfNoInvalidationOvertookTheReply() {
    replyWithY(startFetch(begin()), START_TID);
    invalidate(20, X);

    expectHit(begin(), Y, 5);
    invalidate(30, Y);
    expectMiss(begin(), Y, 30);
  }

  @Test
  void rangeStaysOpenIfTheServerIsAheadOfTheWatermark() {
    replyWithY(startFetch(begin()), 25);
    invalidate(20, X);

    expectHit(begin(), Y, 5);
  }

  @Test
  void overtakenReplyServesOnlySnapshotsUpToItsPublishedTid() {
    Snapshot old = begin();
    Request<Fetch> request = startFetch(old);
    invalidate(15, 99);
    Snapshot atPublishedTid = begin();
    invalidate(16, Y);
    replyWithY(request, 15);

    expectHit(old, Y, 5);
    expectHit(atPublishedTid, Y, 5);
    expectMiss(begin(), Y, 16);
    expectHit(begin(), X, 5);
  }

  @Test
  void invalidationsThatLeftTheWindowProveNothing() {
    Request<Fetch> request = startFetch(begin());
    invalidate(20, LongStream.range(Y, 40_000).toArray());
    invalidate(30, 99);
    replyWithY(request, START_TID);

    expectMiss(begin(), Y, 20);
    expectMiss(begin(), X, 5);
  }

  @Test
  void gapBetweenTwoBatchesIsNotCovered() {
    RecentInvalidations recent = new RecentInvalidations();
    recent.add(new Invalidations(10, 20, new byte[0]));
    recent.add(new Invalidations(30, 40, new byte[0]));

    assertThat(recent.coversRange(30, 40)).isTrue();
    assertThat(recent.coversRange(35, 40)).isTrue();
    assertThat(recent.coversRange(15, 40)).isFalse();
    assertThat(recent.coversRange(35, 50)).isFalse();
  }

  @Test
  void summaryHidesTheInvalidationsThatItReplaces() throws IOException {
    invalidate(15, 99);
    Snapshot old = begin();
    welcome(Verdict.RESUME, breakConnection().position().tid());
    summarize(30, true, Y);
    server.answerLastPing();
    invalidate(40, 99);
    replyWithY(startFetch(old), 15);

    expectHit(old, Y, 5);
    expectMiss(begin(), Y, 25);
  }

  @Test
  void replyOfAnEarlierConnectionIsDiscardedAndTheFetchIsRepeated() {
    CompletableFuture<?> fetch = begin().preload(1, X);
    Request<Fetch> lost = server.expect(Fetch.class);
    ScriptedConnection earlier = server;
    reconnect();
    Request<Fetch> repeated = server.expect(Fetch.class);
    invalidate(20, Y);
    earlier.reply(lost, new Fetched(20, List.of(createVersion(Y))));
    assertThat(fetch).isNotDone();
    server.reply(repeated, new Fetched(20, List.of(createVersion(X))));

    assertThat(fetch).isCompleted();
    expectMiss(begin(), Y, 20);
  }

  @Test
  void predictedVersionOfALoadFollowsTheSameRule() {
    Snapshot old = begin();
    CompletableFuture<Version[]> load = old.load(X);
    Request<Load> request = server.expect(Load.class);
    invalidate(20, Y);
    server.reply(request, new Fetched(START_TID, List.of(createVersion(Y))));
    replyOpen(request, X, 5);

    assertLoaded(load, X, 5);
    expectHit(old, Y, 5);
    expectMiss(begin(), Y, 20);
  }

  @Test
  void transactionThatBypassesTheCacheStillReadsWhatItFetched() {
    Snapshot scan = begin();
    scan.setCacheAdmission(false);
    replyWithY(startFetch(scan), START_TID);

    expectHit(scan, Y, 5);
    expectMiss(begin(), Y, 5);
  }

  @Test
  void fetchedVersionIsNotServedWithoutALease() {
    Snapshot snapshot = begin();
    replyWithY(startFetch(snapshot), START_TID);
    breakConnection();

    assertThat(snapshot.findCachedStartTid(Y)).isEqualTo(Snapshot.MISS);
    CompletableFuture<?> load = snapshot.load(Y);
    scheduler.runDueTasks();
    assertThat(load).isNotDone();
  }

  @Test
  void damagedVersionEndsTheConnectionAndInstallsNothing() {
    Request<Fetch> request = startFetch(begin());
    Version damaged = createVersion(Y);
    damaged.envelope()[0] ^= 1;
    server.reply(request, new Fetched(START_TID, List.of(createVersion(X), damaged)));

    assertThat(getStatistics().serving()).isFalse();
    assertThat(cache.contains(X, START_TID)).isFalse();
  }

  @Test
  void nodeOfAnUncachedMapServesOnlyTheSnapshotThatAskedForIt() {
    byte[] node = Envelope.encode(ObjectKind.UNCACHED_NODE, new byte[1], new long[0], true);
    CompletableFuture<Version[]> earlier = begin().load(X);
    Request<Load> request = server.expect(Load.class);
    invalidate(20, 99); // Also changes X, without naming it.
    CompletableFuture<Version[]> later = begin().load(X);
    server.expectNothing();
    server.reply(request, new Loaded(List.of(new Version(X, 5, Version.OPEN, node))));

    assertThat(getResult(earlier)[0].startTid()).isEqualTo(5);
    assertThat(later).isNotDone();
    assertThat(server.expect(Load.class).message().snapshotTid()).isEqualTo(20);
    assertThat(cache.contains(X, START_TID)).isFalse();
  }

  private Request<Fetch> startFetch(Snapshot snapshot) {
    var _ = snapshot.preload(1, X);
    return server.expect(Fetch.class);
  }

  private void replyWithY(Request<Fetch> request, long publishedTid) {
    server.reply(request, new Fetched(publishedTid, List.of(createVersion(X), createVersion(Y))));
  }

  private static Version createVersion(long oid) {
    return new Version(oid, 5, Version.OPEN, encodeVersion(oid, 5));
  }
}
