package dev.tidemark.client.core;

import static dev.tidemark.protocol.Message.ReadReport.MISS_FLAG;
import static dev.tidemark.protocol.Message.ReadReport.SEPARATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.ReadReporter;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.ObjectDescriptions;
import dev.tidemark.protocol.Message.PopularOids;
import dev.tidemark.protocol.Message.ReadReport;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The client's part of I8. */
class PopularObjectsTest extends ScriptedSession {
  private static final Duration PING_INTERVAL = Duration.ofMillis(500);

  @Test
  void pushReplacesTheInvalidatedVersionWithoutAMiss() {
    cacheVersion(X, 5);
    pushVersion(X, 20, START_TID);
    Snapshot old = begin();
    invalidate(20, X);

    expectHit(old, X, 5);
    expectHit(begin(), X, 20);
    assertThat(getStatistics().pushedCount()).isEqualTo(1);
    invalidate(30, X);
    expectMiss(begin(), X, 30);
  }

  @Test
  void pushThatALaterInvalidationOvertookIsClosed() {
    invalidate(20, X);
    invalidate(30, X);
    pushVersion(X, 20, START_TID);

    expectMiss(begin(), X, 30);
  }

  @Test
  void pushWhoseInvalidationNeverArrivedIsDroppedAtTheNextHandshake() {
    pushVersion(X, 20, START_TID);
    reconnect();
    invalidate(25, Y);

    expectMiss(begin(), X, 5);
  }

  @Test
  void reportListsTheReadsOfClosedTransactionsWithTheirMisses() {
    cacheVersion(X, 5);
    Snapshot snapshot = begin();
    expectHit(snapshot, X, 5);
    expectMiss(snapshot, Y, 5);
    snapshot.close();
    server.expectNothing();

    idle(PING_INTERVAL);

    ReadReport report = server.expect(ReadReport.class).message();
    assertThat(report.oids()).containsExactly(X, Y | MISS_FLAG, SEPARATOR);
    assertThat(report.readCount()).isEqualTo(2);
    idle(PING_INTERVAL);
    server.expectNothing();
  }

  @Test
  void scansAreNotReported() {
    cacheVersion(X, 5);
    cacheVersion(Y, 5);
    Snapshot bypassing = begin();
    bypassing.setCacheAdmission(false);
    expectHit(bypassing, X, 5);
    bypassing.close();
    Snapshot large = begin();
    for (int count = 0; count <= ReadReporter.MAX_TRANSACTION_READS; count++) {
      expectHit(large, count % 2 == 0 ? X : Y, 5);
    }
    large.close();

    idle(PING_INTERVAL);

    server.expectNothing();
  }

  @Test
  void busyClientReportsABoundedSampleAndItsTotal() {
    cacheVersion(X, 5);
    for (int count = 0; count < 5000; count++) {
      Snapshot snapshot = begin();
      expectHit(snapshot, X, 5);
      snapshot.close();
    }

    idle(PING_INTERVAL);

    ReadReport report = server.expect(ReadReport.class).message();
    assertThat(report.oids()).hasSize(ReadReport.MAX_OIDS);
    assertThat(report.readCount()).isEqualTo(5000);
  }

  @Test
  void preloadSkipsCachedObjectsAndRespectsAnOvertakingInvalidation() {
    cacheVersion(X, 5);
    server.push(new PopularOids(new long[] {X, Y, 3}, false));
    answerDescription(_ -> 100);
    Request<Load> request = server.expect(Load.class);
    assertThat(request.message().oids()).containsExactly(Y, 3);
    invalidate(20, Y);
    answerLoad(request);

    expectHit(begin(), 3, 5);
    expectMiss(begin(), Y, 20);
    assertThat(getStatistics().preloadedCount()).isEqualTo(2);
    assertThat(getStatistics().readRequestCount()).isEqualTo(2);
  }

  @Test
  void preloadsArePacedAndTheirEndAsksForMore() {
    server.push(new PopularOids(LongStream.range(100, 164).toArray(), true));
    for (int batch = 0; batch < 2; batch++) {
      answerDescription(_ -> 100);
      Request<Load> request = server.expect(Load.class);
      server.expectNothing();
      answerLoad(request);
      scheduler.advance(Duration.ofMillis(4));
      server.expectNothing();
      scheduler.advance(Duration.ofMillis(1));
    }

    ReadReport report = server.expect(ReadReport.class).message();
    assertThat(report.preloading()).isFalse();
    assertThat(report.preloadedBytes()).isGreaterThan(64 * ReadReport.PRELOAD_OVERHEAD_BYTES);
  }

  @Test
  void objectThatHasGrownSinceItsAnnouncementIsNotPreloaded() {
    server.push(new PopularOids(new long[] {X, Y}, false));
    answerDescription(oid -> oid == X ? 30 << 20 : 100);

    assertThat(server.expect(Load.class).message().oids()).containsExactly(Y);
  }

  @Test
  void preloadsContinueAfterABatchOfGrownObjects() {
    server.push(new PopularOids(LongStream.rangeClosed(100, 132).toArray(), false));
    answerDescription(_ -> 30 << 20);
    server.expectNothing();
    scheduler.advance(Duration.ofMillis(5));
    answerDescription(_ -> 100);

    assertThat(server.expect(Load.class).message().oids()).containsExactly(132);
  }

  @Test
  void noReportIsQueuedWithoutCredit() {
    cacheVersion(X, 5);
    server.creditBytes = 0;
    for (int count = 0; count < 10; count++) {
      Snapshot snapshot = begin();
      expectHit(snapshot, X, 5);
      snapshot.close();
      idle(PING_INTERVAL);
    }
    server.expectNothing();

    server.creditBytes = 1;
    idle(PING_INTERVAL);

    assertThat(server.expect(ReadReport.class).message().readCount()).isEqualTo(10);
  }

  private void answerDescription(LongToIntFunction sizes) {
    Request<DescribeObjects> request = server.expect(DescribeObjects.class);
    server.reply(
        request,
        new ObjectDescriptions(
            Arrays.stream(request.message().oids())
                .mapToObj(
                    oid -> new ObjectDescription(oid, 5, ObjectKind.PLAIN, sizes.applyAsInt(oid)))
                .toList()));
  }

  private void pushVersion(long oid, long startTid, long publishedTid) {
    server.push(new Fetched(publishedTid, List.of(createOpenVersion(oid, startTid))));
  }

  private void answerLoad(Request<Load> request) {
    server.reply(
        request,
        new Loaded(
            Arrays.stream(request.message().oids())
                .mapToObj(oid -> createOpenVersion(oid, 5))
                .toList()));
  }

  private static Version createOpenVersion(long oid, long startTid) {
    return new Version(oid, startTid, Version.OPEN, encodeVersion(oid, startTid));
  }
}
