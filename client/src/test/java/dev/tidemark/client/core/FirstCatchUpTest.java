package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.MemoryCacheFiles;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.OidSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code connect()} waits for the first snapshot of a client. */
class FirstCatchUpTest extends ScriptedSession {
  private static final Duration STEP = Duration.ofMillis(500);
  private static final long SUMMARY_TID = 1000;

  private interface ServerAction {
    void run() throws IOException;
  }

  @Test
  void connectOutlastsItsTimeoutWhileASummaryArrives() throws IOException {
    CompletableFuture<SnapshotPoint> snapshot = startFirstCatchUp();
    repeatAction(UNAVAILABLE_TIMEOUT.multipliedBy(2), () -> summarize(SUMMARY_TID, false, X));
    repeatAction(
        UNAVAILABLE_TIMEOUT.multipliedBy(2),
        () -> {
          server.pushChunk(0);
          server.push(new KeepAlive());
        });
    summarize(SUMMARY_TID, true, Y);
    repeatAction(UNAVAILABLE_TIMEOUT.multipliedBy(2), () -> invalidate(core.getWatermark() + 1, X));
    server.answerLastPing();

    assertThat(getResult(snapshot).tid()).isEqualTo(core.getWatermark());
  }

  @Test
  void connectWaitsUntilABackgroundThreadHasStoredTheClusterId() throws IOException {
    closeClient();
    MemoryCacheFiles files = new MemoryCacheFiles();
    Queue<Runnable> diskTasks = new ArrayDeque<>();
    startClient(
        ObjectCaches.open(files, CacheLimits.ofCapacity(1 << 20), diskTasks::add, new Random(1)));
    CompletableFuture<SnapshotPoint> snapshot = core.chooseSnapshot();
    server.expect(Hello.class);
    welcome(Verdict.RESET, START_TID);
    idle(UNAVAILABLE_TIMEOUT.multipliedBy(2));
    assertThat(files.readLineage()).isEmpty();
    assertThat(snapshot).isNotDone();

    diskTasks.remove().run();
    assertThat(server.getLastPing().urgent()).isTrue();
    server.answerLastPing();

    assertThat(files.readLineage()).contains(DATABASE.toString());
    assertThat(getResult(snapshot).tid()).isEqualTo(START_TID);
  }

  @Test
  void emptyPartsAreNoProgress() throws IOException {
    CompletableFuture<SnapshotPoint> snapshot = startFirstCatchUp();
    summarize(SUMMARY_TID, false, X);
    ChangeSummary empty =
        new ChangeSummary(START_TID, SUMMARY_TID, EPOCH, OidSet.createEmptyPart(), false);
    repeatAction(UNAVAILABLE_TIMEOUT.plus(STEP), () -> server.push(empty));

    assertThat(getFailure(snapshot)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void summaryThatWasInterruptedTwiceTimesOut() throws IOException {
    CompletableFuture<SnapshotPoint> snapshot = startFirstCatchUp();
    for (int count = 0; count < 2; count++) {
      repeatAction(UNAVAILABLE_TIMEOUT.multipliedBy(2), () -> summarize(SUMMARY_TID, false, X));
      breakConnection();
      welcome(Verdict.RESUME, START_TID);
    }
    assertThat(snapshot).isNotDone();
    repeatAction(UNAVAILABLE_TIMEOUT.plus(STEP), () -> summarize(SUMMARY_TID, false, X));

    assertThat(getFailure(snapshot)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void transactionOfAConnectedClientStillTimesOut() throws IOException {
    breakConnection();
    welcome(Verdict.RESUME, START_TID);
    CompletableFuture<SnapshotPoint> snapshot = core.chooseSnapshot();
    repeatAction(UNAVAILABLE_TIMEOUT.plus(STEP), () -> summarize(SUMMARY_TID, false, X));

    assertThat(getFailure(snapshot)).isInstanceOf(UnavailableException.class);
  }

  private CompletableFuture<SnapshotPoint> startFirstCatchUp() {
    closeClient();
    startClient(ObjectCaches.open(null, CacheLimits.ofCapacity(1 << 20), scheduler, new Random(1)));
    server.expect(Hello.class);
    welcome(Verdict.RESET, START_TID);
    return core.chooseSnapshot();
  }

  private void repeatAction(Duration duration, ServerAction action) throws IOException {
    for (long count = duration.dividedBy(STEP); count > 0; count--) {
      scheduler.advance(STEP);
      action.run();
    }
  }
}
