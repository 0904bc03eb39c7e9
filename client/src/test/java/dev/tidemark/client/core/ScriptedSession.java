package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.client.session.SessionObserver;
import dev.tidemark.client.session.SessionOptions;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identify;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.Version;
import dev.tidemark.transport.Connector;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The real core and cache against a server that each test plays message by message. The client
 * starts out serving at TID 10. A version's bytes are the text {@code oid@startTid}.
 */
public abstract class ScriptedSession {
  public static final long X = 1;
  public static final long Y = 2;
  public static final long START_TID = 10;
  public static final UUID DATABASE = new UUID(1, 1);
  public static final UUID EPOCH = new UUID(2, 2);
  public static final Identity IDENTITY =
      new Identity(ClusterIdentity.createInitial(DATABASE), false, List.of());
  public static final Duration LEASE = Duration.ofSeconds(3);
  public static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(10);
  static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);
  static final Duration AUDIT_INTERVAL = Duration.ofMinutes(10);

  public final ManualScheduler scheduler = new ManualScheduler();
  public final List<ScriptedConnection> connections = new ArrayList<>();
  public final List<String> observedEvents = new ArrayList<>();
  Runnable onWatermarkPublished = () -> {};
  Runnable onCacheReset = () -> {};
  public ObjectCache cache;
  public ClientCore core;

  /** The most recent connection. */
  public ScriptedConnection server;

  @BeforeEach
  void connectClient() {
    startClient(ObjectCaches.open(null, CacheLimits.ofCapacity(1 << 20), scheduler, new Random(1)));
    server.expect(Hello.class);
    welcome(Verdict.RESET, START_TID);
    server.answerLastPing();
    observedEvents.clear();
  }

  @AfterEach
  void closeClient() {
    var _ = core.close();
    scheduler.runDueTasks();
    cache.close();
  }

  void startClient(ObjectCache clientCache) {
    cache = clientCache;
    SessionOptions options =
        new SessionOptions(
            "test",
            "",
            List.of("a:1", "b:1"),
            null,
            true,
            getLease(),
            UNAVAILABLE_TIMEOUT,
            COMMIT_TIMEOUT,
            Duration.ofHours(8),
            AUDIT_INTERVAL,
            getRebalanceInterval());
    Connector connector =
        (address, _, handler) -> {
          server = new ScriptedConnection(address, scheduler, handler);
          connections.add(server);
          return server;
        };
    SessionObserver observer =
        new SessionObserver() {
          @Override
          public void onInvalidations(Invalidations batch) {
            onWatermarkPublished.run();
          }

          @Override
          public void onReset(long cacheGeneration, long lastTid) {
            onCacheReset.run();
            observedEvents.add("reset to " + lastTid);
          }
        };
    core = new ClientCore(options, scheduler, connector, new Random(1), cache, observer);
    answerSurvey(IDENTITY, IDENTITY);
  }

  /** Answers the survey that opened the last two connections, and removes them from the list. */
  void answerSurvey(Identity... answers) {
    scheduler.runDueTasks();
    List<ScriptedConnection> surveyed = List.of(connections.removeLast(), connections.removeLast());
    surveyed.forEach(connection -> connection.expect(Identify.class));
    for (int index = 0; index < answers.length; index++) {
      surveyed.get(index).push(answers[index]);
    }
  }

  /** Returns the identity of a cluster that was restored from a backup of {@link #DATABASE}. */
  static Identity createRestoredIdentity() {
    Ancestor ancestor = new Ancestor(DATABASE, 5, 7, new OidRange(100, 200));
    return new Identity(
        new ClusterIdentity(DATABASE, new UUID(3, 3), List.of(ancestor)), false, List.of());
  }

  Duration getLease() {
    return LEASE;
  }

  Duration getRebalanceInterval() {
    return Duration.ZERO;
  }

  void welcome(Verdict verdict, long tid) {
    server.push(
        new Welcome(
            verdict,
            new HistoryPosition(DATABASE, EPOCH, tid),
            IDENTITY,
            Duration.ofHours(6).toMillis()));
  }

  /** Breaks the connection, and returns the next one's hello. */
  Hello breakConnection() {
    server.close();
    return expectNextHello();
  }

  /** Advances until the client has replaced its closed connection, and returns the hello. */
  Hello expectNextHello() {
    for (int millis = 0; server.isClosed() && millis < 60_000; millis++) {
      scheduler.advance(Duration.ofMillis(1));
    }
    return server.expect(Hello.class).message();
  }

  /** Breaks the connection and verifies the next one without any missed commit. */
  void reconnect() {
    welcome(Verdict.RESUME, breakConnection().position().tid());
    server.answerLastPing();
  }

  /** Returns the session's latest connection. A probe of another server sends no ping. */
  ScriptedConnection getSessionConnection() {
    scheduler.runDueTasks();
    return connections.stream().filter(each -> each.getLastPing() != null).toList().getLast();
  }

  /** Lets time pass while the server answers pings and nothing else. */
  void idle(Duration duration) {
    Duration step = Duration.ofMillis(250);
    for (long count = duration.dividedBy(step); count > 0; count--) {
      scheduler.advance(step);
      getSessionConnection().answerLastPing();
    }
  }

  void invalidate(long tid, long... oids) {
    server.push(
        new Invalidations(core.getWatermark(), tid, InvalidationRecords.encodeCommit(tid, oids)));
  }

  void summarize(long lastTid, boolean last, long... oids) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Roaring64NavigableMap.bitmapOf(oids).serializePortable(new DataOutputStream(bytes));
    server.push(new ChangeSummary(core.getWatermark(), lastTid, EPOCH, bytes.toByteArray(), last));
  }

  WritableSnapshot begin() {
    return core.openTransaction(getResult(core.chooseSnapshot()));
  }

  /** Makes the client load and cache the open version {@code oid@startTid}. */
  void cacheVersion(long oid, long startTid) {
    expectMiss(begin(), oid, startTid);
  }

  /** Asserts that a read of {@code oid} asks the server, and answers with an open version. */
  void expectMiss(Snapshot snapshot, long oid, long startTid) {
    CompletableFuture<Version[]> load = snapshot.load(oid);
    Request<Load> request = server.expect(Load.class);
    assertThat(request.message().snapshotTid()).isEqualTo(snapshot.getTid());
    assertThat(request.message().oids()).containsExactly(oid);
    replyOpen(request, oid, startTid);
    assertLoaded(load, oid, startTid);
  }

  void expectHit(Snapshot snapshot, long oid, long startTid) {
    CompletableFuture<Version[]> load = snapshot.load(oid);
    server.expectNothing();
    assertLoaded(load, oid, startTid);
  }

  void replyOpen(Request<Load> request, long oid, long startTid) {
    replyRange(request, oid, startTid, Version.OPEN);
  }

  void replyRange(Request<Load> request, long oid, long startTid, long endTid) {
    server.reply(
        request,
        new Loaded(List.of(new Version(oid, startTid, endTid, encodeVersion(oid, startTid)))));
  }

  void assertLoaded(CompletableFuture<Version[]> load, long oid, long startTid) {
    Version version = getResult(load)[0];
    assertThat(version.startTid()).isEqualTo(startTid);
    assertThat(version.envelope()).isEqualTo(encodeVersion(oid, startTid));
  }

  <T> T getResult(CompletableFuture<T> future) {
    scheduler.runDueTasks();
    return future.resultNow();
  }

  Throwable getFailure(CompletableFuture<?> future) {
    scheduler.runDueTasks();
    return future.exceptionNow();
  }

  ClientStatistics getStatistics() {
    return core.getStatistics(Instant.EPOCH);
  }

  static byte[] encodeVersion(long oid, long startTid) {
    return Envelope.encode((oid + "@" + startTid).getBytes(StandardCharsets.UTF_8), new long[0]);
  }
}
