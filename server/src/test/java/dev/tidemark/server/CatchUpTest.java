package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a client that is behind may cost the others. */
class CatchUpTest {
  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client writer = server.connect();
  private final ScriptedServer.Client lagging = server.connect();

  @BeforeEach
  void allocateOids() {
    writer.call(new AllocateOids(1000, 0));
  }

  @Test
  void otherTasksRunBetweenTheBatchesOfACatchUp() {
    lagging.setWritable(false);
    long startTid = lagging.watermark;
    long tid = Write.CREATE;
    for (int count = 0; count < 40_000; count++) {
      tid = writer.commit(write(1, tid));
    }
    server.scheduler.runFor(Duration.ofMillis(100));
    long[] observedTid = new long[1];
    server.scheduler.execute(() -> observedTid[0] = lagging.watermark);

    lagging.setWritable(true);

    assertThat(observedTid[0]).isStrictlyBetween(startTid, tid);
    assertThat(lagging.watermark).isEqualTo(tid);
  }

  @Test
  void returningClientsGetTheirLeasesBeforeTheFirstOnesLoadsAreServed() {
    server.setCommitting(false);
    List<ScriptedServer.Client> returning = Stream.generate(server::connect).limit(50).toList();
    returning.forEach(client -> client.submit(new Ping(0, 0, Long.MAX_VALUE, true)));
    List<Long> leaseCounts = new ArrayList<>();
    returning.getFirst().onPong =
        () ->
            server.scheduler.executeAfterInput(
                () ->
                    leaseCounts.add(
                        returning.stream()
                            .flatMap(client -> client.received.stream())
                            .filter(Pong.class::isInstance)
                            .count()));

    server.setCommitting(true);

    assertThat(leaseCounts).containsExactly(50L);
  }

  @Test
  void singleLoadWaitsForOneReplyOfAnEarlierBatch() {
    byte[] envelope = Envelope.encode(new byte[40 << 10], new long[0]);
    long tid = writer.commit(new Write(1, Write.CREATE, envelope), write(2, Write.CREATE));
    writer.setWritable(false);
    writer.submit(new Load(tid, new long[] {1, 1, 1}));
    writer.submit(new Load(tid, new long[] {2}));
    writer.received.clear();

    writer.setWritable(true);

    assertThat(writer.received)
        .extracting(reply -> ((Loaded) reply).versions().getFirst().oid())
        .containsExactly(1L, 2L, 1L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "1, 8, 16", "100, 20, 30"})
  void sliceOfABatchGrowsWithItsWaitUpToALimit(
      int waitMillis, int minReplyCount, int maxReplyCount) {
    long tid = writer.commit(write(1, Write.CREATE));
    writer.setWritable(false);
    writer.submit(new Load(tid, LongStream.generate(() -> 1).limit(1000).toArray()));
    writer.received.clear();
    server.scheduler.clockReadNanos = 5_000;
    List<Integer> replyCounts = new ArrayList<>();
    occupyLoop(Duration.ofMillis(waitMillis), 4, () -> replyCounts.add(writer.received.size()));

    writer.setWritable(true);
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(writer.received.stream().map(Loaded.class::cast))
        .flatMap(Loaded::versions)
        .hasSize(1000);
    assertThat(replyCounts.get(3) - replyCounts.get(2)).isBetween(minReplyCount, maxReplyCount);
  }

  @Test
  void batchesDoNotLengthenEachOthersSlices() {
    long tid = writer.commit(write(1, Write.CREATE));
    List<ScriptedServer.Client> readers = Stream.generate(server::connect).limit(20).toList();
    Load batch = new Load(tid, LongStream.generate(() -> 1).limit(300).toArray());
    server.scheduler.clockReadNanos = 5_000;

    readers.forEach(reader -> reader.deliver(batch));
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(readers.stream().flatMap(reader -> reader.received.stream()))
        .filteredOn(Loaded.class::isInstance)
        .extracting(reply -> ((Loaded) reply).versions().size())
        .hasSizeGreaterThan(20 * 15)
        .allMatch(versionCount -> versionCount < 20);
  }

  @ParameterizedTest
  @CsvSource({"20, 0, 6", "200, 0, 30", "200, 5, 33"})
  void fanOutWaitsLongerForMoreClientsUpToItsLimit(
      int clientCount, int clockReadMicros, int maxDelayMillis) {
    Stream.generate(server::connect).limit(clientCount).forEach(client -> client.received.clear());
    server.scheduler.clockReadNanos = clockReadMicros * 1000L;
    NavigableMap<Long, Long> tidsByNanos = new TreeMap<>();
    long maxDelayNanos = Duration.ofMillis(maxDelayMillis).toNanos();
    long endNanos = server.scheduler.getNanos() + 30 * maxDelayNanos;

    for (long oid = 1; server.scheduler.getNanos() < endNanos; oid++) {
      writer.submit(writer.createCommit(write(oid, Write.CREATE)));
      server.scheduler.runFor(Duration.ofMillis(1));
      long nowNanos = server.scheduler.getNanos();
      tidsByNanos.put(nowNanos, writer.watermark);
      assertThat(tidsByNanos.headMap(nowNanos - maxDelayNanos).values())
          .allMatch(tid -> tid <= lagging.watermark);
    }

    assertThat(lagging.received).filteredOn(Invalidations.class::isInstance).hasSizeBetween(29, 48);
  }

  @Test
  void clientWhoseRepliesCarryInvalidationsGetsNoOtherWrite() {
    Stream.generate(server::connect).limit(200).forEach(client -> client.received.clear());
    long tid = writer.commit(write(1, Write.CREATE));
    server.scheduler.runFor(Duration.ofMillis(30));
    lagging.call(new Load(tid, new long[] {1}));

    for (int count = 0; count < 20; count++) {
      tid = writer.commit(write(1, tid));
      lagging.received.clear();
      server.scheduler.runFor(Duration.ofMillis(10));
      assertThat(lagging.received).isEmpty();
      lagging.submit(new Load(lagging.watermark, new long[] {1}));
      assertThat(lagging.watermark).isEqualTo(tid);
    }
  }

  @Test
  void pauseWithinAFlushDoesNotDelayTheNextFanOut() {
    long tid = writer.commit(write(1, Write.CREATE));
    server.scheduler.runFor(Duration.ofMillis(2));
    lagging.onPong = () -> server.scheduler.consumeTime(Duration.ofMillis(20));
    lagging.submit(new Ping(0, tid, tid, false));
    server.scheduler.runFor(Duration.ofMillis(70));
    assertThat(lagging.received).last().isInstanceOf(Pong.class);

    long nextTid = writer.commit(write(1, tid));
    server.scheduler.runFor(Duration.ofMillis(5));

    assertThat(lagging.watermark).isEqualTo(nextTid);
  }

  private void occupyLoop(Duration turnDuration, int turnCount, Runnable onTurn) {
    if (turnCount > 0) {
      server.scheduler.executeAfterInput(
          () -> {
            server.scheduler.consumeTime(turnDuration);
            onTurn.run();
            occupyLoop(turnDuration, turnCount - 1, onTurn);
          });
    }
  }

  @Test
  void clientWithoutALeasePinsOnlyWhatItsPingCanMakeReadable() {
    long oldTid = writer.commit(write(1, Write.CREATE));
    writer.commit(write(1, oldTid));
    for (int seconds = 0; seconds < 4500; seconds += 10) {
      writer.submit(new Ping(seconds, writer.watermark, writer.watermark, false));
      lagging.submit(new Ping(seconds, oldTid, Long.MAX_VALUE, false));
      server.scheduler.runFor(Duration.ofSeconds(10));
    }

    assertThat(lagging.call(new Load(oldTid, new long[] {1}))).isInstanceOf(Refused.class);
    assertThat(lagging.call(new Load(lagging.watermark, new long[] {1})))
        .isInstanceOf(Loaded.class);
  }
}
