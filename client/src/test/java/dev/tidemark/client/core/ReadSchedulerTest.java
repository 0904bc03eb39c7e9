package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.LockRequests;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.wire.Frames;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk reads neither exceed the server's limits nor fill the client's heap. */
class ReadSchedulerTest extends ScriptedSession {
  private static final int SERVER_OID_LIMIT = 16_384;
  private static final int SERVER_REQUEST_LIMIT = 1024;
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final long[] OIDS = LongStream.range(100, 60_100).toArray();

  @Test
  void largePrefetchStaysBelowTheServersLimitAndDelaysNoLoad() {
    begin().prefetch(OIDS);

    assertThat(countOids(takeRequests())).isBetween(1, SERVER_OID_LIMIT);
    expectMiss(begin(), X, 5);
  }

  @Test
  void largeLoadCompletesWithinTheLimitAcrossAReconnection() {
    CompletableFuture<Version[]> load = begin().load(OIDS);
    answerRequest(takeRequests().getFirst());
    reconnect();
    while (!load.isDone()) {
      List<Request<Load>> requests = takeRequests();
      assertThat(countOids(requests)).isBetween(1, SERVER_OID_LIMIT);
      requests.forEach(this::answerRequest);
    }

    assertThat(Arrays.stream(getResult(load)).mapToLong(Version::oid).toArray()).isEqualTo(OIDS);
  }

  @Test
  void queuedLoadsOutlastAReconnectionAndTheTimeoutWhileOthersAreAnswered() {
    List<CompletableFuture<Version[]>> loads =
        LongStream.range(0, 3000).mapToObj(oid -> begin().load(oid)).toList();
    takeRequests();
    reconnect();
    while (!loads.getLast().isDone()) {
      List<Request<Load>> requests = takeRequests();
      assertThat(requests.size())
          .isBetween(
              1,
              SERVER_REQUEST_LIMIT
                  - Stream.of(LockRequests.Kind.values())
                      .mapToInt(kind -> kind.maxStartedCount)
                      .sum());
      idle(Duration.ofSeconds(4));
      server = getSessionConnection();
      requests.forEach(this::answerRequest);
    }

    assertThat(loads).allSatisfy(load -> assertThat(load).isCompleted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadThatJoinsAPrefetchWaitsOnlyWhileThatIsAnswered(boolean answered) {
    long lastOid = 2 * UNAVAILABLE_TIMEOUT.toSeconds();
    ScriptedConnection serving = server;
    begin().prefetch(LongStream.rangeClosed(1, lastOid).toArray());
    Request<Load> request = server.expect(Load.class);
    CompletableFuture<Version[]> load = begin().load(lastOid);

    for (long oid = 1; oid <= lastOid; oid++) {
      scheduler.advance(Duration.ofSeconds(1));
      // An overdue read makes the client probe another server, which never answers here.
      server = serving;
      server.answerLastPing();
      if (answered) {
        replyOpen(request, oid, 5);
      }
    }

    assertThat(serving.isClosed()).isFalse();
    if (answered) {
      assertLoaded(load, lastOid, 5);
    } else {
      assertThat(getFailure(load)).isInstanceOf(UnavailableException.class);
    }
  }

  /** With {@code ticksPerChunk} above 1, most ticks receive only a part of a chunk. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void loadsDoNotTimeOutWhileALargeReplyArrives(int ticksPerChunk) {
    CompletableFuture<Version[]> largeLoad = begin().load(X);
    CompletableFuture<Version[]> smallLoad = begin().load(Y);

    List<Request<Load>> requests = takeRequests();

    receiveChunks(requests.getFirst(), UNAVAILABLE_TIMEOUT.multipliedBy(10), ticksPerChunk);

    assertThat(largeLoad).isNotDone();
    requests.forEach(this::answerRequest);
    assertLoaded(largeLoad, X, 5);
    assertLoaded(smallLoad, Y, 5);
  }

  @Test
  void loadTimesOutAfterItsChunksStop() {
    CompletableFuture<Version[]> load = begin().load(X);
    receiveChunks(server.expect(Load.class), UNAVAILABLE_TIMEOUT.multipliedBy(2), 1);

    idle(UNAVAILABLE_TIMEOUT.minusSeconds(1));
    assertThat(load).isNotDone();
    idle(Duration.ofSeconds(2));

    assertThat(getFailure(load)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void loadWaitsForALongReplyThatHasOvertakenIt() {
    CompletableFuture<Version[]> load = begin().load(X);
    Request<Load> request = server.expect(Load.class);
    idle(Duration.ofSeconds(1));
    var _ = begin().load(Y);

    receiveChunks(server.expect(Load.class), UNAVAILABLE_TIMEOUT.multipliedBy(3), 2);

    assertThat(load).isNotDone();
    answerRequest(request);
    assertLoaded(load, X, 5);
  }

  @Test
  void unansweredLoadTimesOutWhileOtherLargeRepliesComplete() {
    CompletableFuture<Version[]> load = begin().load(X);
    server.expect(Load.class);
    ScriptedConnection serving = server;
    for (int index = 0; index <= UNAVAILABLE_TIMEOUT.dividedBy(TICK_INTERVAL); index++) {
      var _ = begin().load(OIDS[index]);
      Request<Load> other = serving.expect(Load.class);
      serving.pushChunk(other.id());
      server = serving; // A probe of another server replaces this field.
      answerRequest(other);
      scheduler.advance(TICK_INTERVAL);
      serving.answerLastPing();
    }

    assertThat(getFailure(load)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void largeLoadSurvivesOneDiscardedTransferAndTimesOutAfterTheSecond() {
    CompletableFuture<Version[]> load = begin().load(X);
    for (int transferIndex = 0; transferIndex < 2; transferIndex++) {
      receiveChunks(server.expect(Load.class), UNAVAILABLE_TIMEOUT.multipliedBy(2), 1);
      assertThat(load).isNotDone();
      reconnect();
    }

    assertThat(takeRequests()).isEmpty();
    assertThat(getFailure(load)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void completedTransfersDoNotCountAfterReconnections() {
    List<CompletableFuture<Version[]>> loads =
        Arrays.stream(OIDS, 0, 4).mapToObj(oid -> begin().load(oid)).toList();
    for (int index = 0; index < loads.size(); index++) {
      Request<Load> firstRequest = takeRequests().getFirst();
      receiveChunks(firstRequest, UNAVAILABLE_TIMEOUT.multipliedBy(2), 1);
      answerRequest(firstRequest);
      reconnect();
    }

    assertThat(loads).allSatisfy(load -> assertThat(load).isCompleted());
  }

  /** The requests are answered in turn, one object per tick. Each round takes two timeouts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void concurrentLoadsDoNotTimeOutWhilePrecedingRepliesArrive(int oidsPerLoad) {
    List<CompletableFuture<Version[]>> loads = new ArrayList<>();
    for (int index = 0; index < 2 * UNAVAILABLE_TIMEOUT.dividedBy(TICK_INTERVAL); index++) {
      int startIndex = index * oidsPerLoad;
      loads.add(begin().load(Arrays.copyOfRange(OIDS, startIndex, startIndex + oidsPerLoad)));
    }
    List<Request<Load>> requests = takeRequests();

    for (int oidIndex = 0; oidIndex < oidsPerLoad; oidIndex++) {
      for (Request<Load> request : requests) {
        receiveChunks(request, TICK_INTERVAL, 1);
        replyOpen(request, request.message().oids()[oidIndex], 5);
      }
    }

    assertThat(loads).allMatch(load -> load.isDone() && !load.isCompletedExceptionally());
  }

  @Test
  void incompletePrefetchRetainsNoEnvelope() {
    begin().prefetch(X, Y);
    WeakReference<byte[]> envelope = answerFirstOid(server.expect(Load.class));
    System.gc();

    assertThat(envelope.get()).isNull();
    expectHit(begin(), X, 5);
  }

  private void receiveChunks(Request<Load> request, Duration duration, int ticksPerChunk) {
    for (long tick = 1; tick <= duration.dividedBy(TICK_INTERVAL); tick++) {
      server.receivedBytes += Frames.MAX_PAYLOAD_BYTES / ticksPerChunk;
      if (tick % ticksPerChunk == 0) {
        server.pushChunk(request.id());
        server.answerLastPing();
      }
      scheduler.advance(TICK_INTERVAL);
    }
  }

  private WeakReference<byte[]> answerFirstOid(Request<Load> request) {
    byte[] envelope = encodeVersion(X, 5);
    server.reply(request, new Loaded(List.of(new Version(X, 5, Version.OPEN, envelope))));
    return new WeakReference<>(envelope);
  }

  private List<Request<Load>> takeRequests() {
    scheduler.runDueTasks();
    List<Request<Load>> requests = new ArrayList<>();
    while (server.hasRequest()) {
      requests.add(server.expect(Load.class));
    }
    return requests;
  }

  private void answerRequest(Request<Load> request) {
    for (long oid : request.message().oids()) {
      replyOpen(request, oid, 5);
    }
  }

  private static int countOids(List<Request<Load>> requests) {
    return requests.stream().mapToInt(request -> request.message().oids().length).sum();
  }
}
