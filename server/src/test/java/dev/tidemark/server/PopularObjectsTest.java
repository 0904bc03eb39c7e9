package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.PopularOids;
import dev.tidemark.protocol.Message.ReadReport;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.ScriptedServer.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server's part of I8. Each client reports four times a second. */
class PopularObjectsTest {
  private static final int OBJECT_COUNT = 3000;
  private static final long HEAP_BYTES = 256 << 20;
  private static final long HOT_OID = 1;
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);

  private final ScriptedServer server = new ScriptedServer(HEAP_BYTES, 1 << 20);
  private final Client writer = server.connect();
  private final List<Client> readers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long retentionBytes = 16 << 20;

  @BeforeEach
  void createObjects() {
    writer.call(new AllocateOids(OBJECT_COUNT, 0));
    writer.commit(
        LongStream.rangeClosed(1, OBJECT_COUNT)
            .mapToObj(oid -> ScriptedServer.write(oid, Write.CREATE))
            .toArray(Write[]::new));
    Stream.generate(server::connect).limit(8).forEach(readers::add);
  }

  @Test
  void sharedObjectIsAnnouncedOnceAndPushedBeforeItsInvalidation() {
    reportReads(2, _ -> repeatOid(HOT_OID, 10));
    Client reader = readers.getFirst();
    assertThat(listAnnouncedOids(reader)).containsExactly(HOT_OID);
    long previousTid = reader.watermark;

    long tid = updateObjects(HOT_OID, 2);

    List<Message> messages = reader.received;
    assertThat(messages.getLast()).isInstanceOf(Invalidations.class);
    Fetched push = (Fetched) messages.get(messages.size() - 2);
    assertThat(push.publishedTid()).isEqualTo(previousTid);
    assertThat(push.versions()).extracting(Version::oid).containsExactly(HOT_OID);
    assertThat(push.versions().getFirst().startTid()).isEqualTo(tid);
    assertThat(listVersions(readers.getLast()).getFirst()).isSameAs(push.versions().getFirst());
    assertThat(listVersions(writer)).isEmpty();
  }

  @Test
  void objectThatIsStoredAsADeltaCountsWithItsCompressedSize() {
    byte[] data = new byte[40_000];
    for (int offset = 0; offset < data.length / 2; offset++) {
      data[offset] = (byte) random.nextInt();
    }
    for (int revision = 0; revision < 3; revision++) {
      if (revision == 2) {
        reportReads(2, _ -> repeatOid(HOT_OID, 10));
      }
      data[0]++;
      byte[] envelope = Compression.compress(Envelope.encode(data, new long[0]));
      writer.commit(new Write(HOT_OID, Write.BLIND, envelope));
      server.scheduler.runFor(Duration.ofMillis(5));
    }

    assertThat(server.store.load(HOT_OID, writer.watermark).envelope())
        .as("a delta loads expanded")
        .hasSizeGreaterThan(data.length);
    assertThat(listAnnouncedOids(readers.getFirst())).containsExactly(HOT_OID);
    assertThat(listVersions(readers.getFirst())).extracting(Version::oid).containsExactly(HOT_OID);
  }

  @Test
  void announcementIsRepeatedBeforeItsRetentionEnds() {
    reportReads(PopularOids.REPEAT_SECONDS + 2, _ -> repeatOid(HOT_OID, 10));

    assertThat(listAnnouncedOids(readers.getFirst())).containsExactly(HOT_OID, HOT_OID);
  }

  @Test
  void privateWorkingSetsAreNotCounted() {
    reportReads(5, index -> sampleOids(1 + 100L * index, 100, 200));
    updateObjects(1, 101, 201);

    assertThat(server.core.getCounters().popularityBytes).isLessThan(256 << 10);
    assertThat(readers).allMatch(reader -> listAnnouncedOids(reader).isEmpty());
    assertThat(readers).allMatch(reader -> listVersions(reader).isEmpty());
  }

  @Test
  void scansByTwoClientsAreNotAnnounced() {
    long[] nextOids = {2, 2};
    reportReads(
        5,
        index ->
            index >= nextOids.length
                ? repeatOid(HOT_OID, 10)
                : LongStream.generate(() -> nextOids[index]++).limit(100).toArray());

    assertThat(readers.subList(0, 2)).allMatch(reader -> listAnnouncedOids(reader).isEmpty());
    assertThat(listAnnouncedOids(readers.getLast())).containsExactly(HOT_OID);
  }

  @Test
  void clientsThatReadDifferentObjectsGetOnlyTheirOwnAndTheCommonOne() {
    IntFunction<long[]> reads =
        index ->
            LongStream.concat(
                    Arrays.stream(repeatOid(HOT_OID, 20)),
                    Arrays.stream(sampleOids(index < 5 ? 1000 : 2000, 500, 100)))
                .toArray();
    reportReads(30, reads);
    readers.forEach(reader -> reader.received.clear());
    updateObjects(HOT_OID, 1000, 2000);
    reportReads(PopularOids.REPEAT_SECONDS, reads);

    for (int index = 0; index < readers.size(); index++) {
      long firstOid = index < 5 ? 1000 : 2000;
      assertThat(listVersions(readers.get(index)))
          .extracting(Version::oid)
          .containsExactlyInAnyOrder(HOT_OID, firstOid);
      // The counts from before the groups were told apart take minutes to vanish completely.
      assertThat(listAnnouncedOids(readers.get(index)).stream().distinct())
          .containsAll(LongStream.range(firstOid, firstOid + 500).boxed().toList())
          .hasSizeLessThan(550);
    }
  }

  @Test
  void rankingFollowsAShiftWithinSeconds() {
    reportReads(60, _ -> sampleOids(100, 10, 100));
    Client reader = readers.getFirst();
    reader.received.clear();

    reportReads(1, _ -> sampleOids(200, 10, 100));
    assertThat(listAnnouncedOids(reader)).contains(200L, 205L, 209L);
    reportReads(5, _ -> sampleOids(200, 10, 100));
    updateObjects(100, 200);

    assertThat(listVersions(reader)).extracting(Version::oid).containsExactly(200L);
  }

  @Test
  void newClientLearnsTheWholeRankingAtItsFirstReports() {
    reportReads(20, _ -> sampleOids(1, 1000, 200));
    readers.add(server.connect());

    reportReads(2, _ -> sampleOids(1, 1000, 200));

    assertThat(listAnnouncedOids(readers.getLast()).stream().distinct()).hasSize(1000);
  }

  @Test
  void smallCacheGetsOnlyTheMostReadObjects() {
    byte[] data = new byte[2000];
    random.nextBytes(data);
    byte[] envelope = Envelope.encode(data, new long[0]);
    writer.commit(
        LongStream.rangeClosed(1, OBJECT_COUNT)
            .mapToObj(oid -> new Write(oid, Write.BLIND, envelope))
            .toArray(Write[]::new));
    retentionBytes = 200_000;
    IntFunction<long[]> reads =
        _ ->
            LongStream.concat(
                    Arrays.stream(sampleOids(1, 10, 10)), Arrays.stream(sampleOids(11, 2900, 200)))
                .toArray();
    reportReads(20, reads);
    readers.add(server.connect());

    reportReads(2, reads);

    assertThat(listAnnouncedOids(readers.getLast()).stream().distinct())
        .contains(1L, 10L)
        .hasSizeLessThanOrEqualTo(115);
  }

  @Test
  void largeAndAbsentObjectsAreNotAnnounced() {
    byte[] data = new byte[40_000];
    random.nextBytes(data);
    writer.commit(new Write(2, Write.BLIND, Envelope.encode(data, new long[0])));
    writer.commit(new Write(3, Write.BLIND, null));

    reportReads(3, _ -> new long[] {1, 2, 3, OBJECT_COUNT + 1, 1, 2, 3, OBJECT_COUNT + 1});

    assertThat(listAnnouncedOids(readers.getFirst())).containsExactly(HOT_OID);
  }

  @Test
  void objectThatHasGrownInOneWriteIsNoLongerAnnounced() {
    reportReads(2, _ -> new long[] {1, 2, 1, 2, 1, 2});
    assertThat(listAnnouncedOids(readers.getFirst())).contains(2L);
    byte[] data = new byte[40_000];
    random.nextBytes(data);
    writer.commit(new Write(2, Write.BLIND, Envelope.encode(data, new long[0])));
    reportReads(2, _ -> new long[] {1, 2, 1, 2, 1, 2});

    readers.add(server.connect());
    reportReads(3, _ -> new long[] {1, 2, 1, 2, 1, 2});

    assertThat(listAnnouncedOids(readers.getLast())).containsExactly(HOT_OID);
  }

  @Test
  void objectThatIsWrittenFarMoreOftenThanReadIsNotPushed() {
    for (int second = 0; second < 10; second++) {
      boolean rareRead = second < 2;
      reportReads(1, index -> repeatOid(rareRead && index < 2 ? 2 : HOT_OID, index < 2 ? 1 : 10));
      IntStream.range(0, 50).forEach(_ -> updateObjects(2));
    }
    readers.forEach(reader -> reader.received.clear());

    updateObjects(HOT_OID, 2);

    assertThat(listVersions(readers.getLast())).extracting(Version::oid).containsExactly(HOT_OID);
  }

  @Test
  void slowClientGetsEveryInvalidationAndNoBacklogOfPushes() {
    reportReads(2, _ -> repeatOid(HOT_OID, 10));
    Client slow = readers.getFirst();
    slow.setWritable(false);
    long lastTid = 0;
    for (int count = 0; count < 100; count++) {
      lastTid = updateObjects(HOT_OID);
    }
    assertThat(listVersions(readers.getLast())).hasSize(100);

    slow.setWritable(true);

    assertThat(slow.watermark).isEqualTo(lastTid);
    assertThat(listVersions(slow)).extracting(Version::startTid).containsExactly(lastTid);
  }

  @Test
  void pushesToOneClientHaveABoundedRate() {
    reportReads(2, _ -> repeatOid(HOT_OID, 1000));
    byte[] data = new byte[30_000];
    random.nextBytes(data);
    for (int millis = 0; millis < 1000; millis += 3) {
      writer.commit(new Write(HOT_OID, Write.BLIND, Envelope.encode(data, new long[0])));
      server.scheduler.runFor(Duration.ofMillis(3));
    }

    assertThat(listVersions(readers.getFirst()).size() * data.length).isBetween(3 << 20, 6 << 20);
    assertThat(server.core.getCounters().droppedPushes.sum()).isPositive();
  }

  @Test
  void announcementsPauseWhileTheFleetHasPreloadedItsShare() {
    writer.submit(new ReadReport(new long[0], 0, retentionBytes, 1 << 30, false));

    reportReads(3, _ -> repeatOid(HOT_OID, 10));
    assertThat(listAnnouncedOids(readers.getFirst())).isEmpty();
    reportReads(2, _ -> repeatOid(HOT_OID, 10));
    assertThat(listAnnouncedOids(readers.getFirst())).containsExactly(HOT_OID);
  }

  @Test
  void busyServerAllowsFewerPreloads() {
    server.cpuLoad = 0.9;
    reportReads(2, _ -> repeatOid(HOT_OID, 10));
    writer.submit(new ReadReport(new long[0], 0, retentionBytes, 256 << 20, false));

    reportReads(6, _ -> sampleOids(1, 2, 10));
    assertThat(listAnnouncedOids(readers.getFirst())).containsExactly(HOT_OID);
    server.cpuLoad = 0.1;
    reportReads(1, _ -> sampleOids(1, 2, 10));
    assertThat(listAnnouncedOids(readers.getFirst())).contains(2L);
  }

  @Test
  void announcementsAreChargedAtOnceAndRefundedIfNothingWasLoaded() {
    server.cpuLoad = 0.9;
    reportReads(4, _ -> sampleOids(1, 600, 600));
    List<Client> newReaders = Stream.generate(server::connect).limit(40).toList();
    readers.addAll(newReaders);
    reportReads(2, _ -> sampleOids(1, 600, 300), /* preloading= */ true);

    for (Client reader : newReaders) {
      reader.submit(new ReadReport(new long[0], 0, retentionBytes, 0, false));
    }
    // A burst is 8 MiB, and a full announcement costs 2 MiB.
    assertThat(newReaders)
        .filteredOn(reader -> !listAnnouncedOids(reader).isEmpty())
        .hasSizeBetween(1, 5);

    // No time passes, so only refunds can pay for the others.
    for (Client reader : newReaders) {
      for (int count = 0; count < 3; count++) {
        reader.submit(new ReadReport(new long[0], 0, retentionBytes, 0, false));
      }
    }
    assertThat(newReaders).map(reader -> listAnnouncedOids(reader).size()).doesNotContain(0);
  }

  @Test
  void clientThatHasPreloadedMoreThanItsSelectionEarnsFurtherPreloadsByReading() {
    reportReads(2, _ -> repeatOid(HOT_OID, 10));
    Client reader = readers.getFirst();
    reader.submit(new ReadReport(new long[0], 0, retentionBytes, 100_000, false));

    reportReads(3, _ -> sampleOids(1, 2, 10));
    assertThat(listAnnouncedOids(readers.getLast())).contains(2L);
    assertThat(listAnnouncedOids(reader)).containsExactly(HOT_OID);
    reportReads(3, _ -> sampleOids(1, 2, 10));
    assertThat(listAnnouncedOids(reader)).contains(2L);
  }

  @Test
  void manySmallSetsOfClientsGetOnlyTheObjectThatAllRead() {
    Stream.generate(server::connect).limit(120).forEach(readers::add);
    IntFunction<long[]> reads =
        index ->
            LongStream.concat(
                    Arrays.stream(repeatOid(HOT_OID, 5)),
                    Arrays.stream(sampleOids(2 + index / 2 * 40L, 40, 20)))
                .toArray();
    reportReads(20, reads);
    readers.forEach(reader -> reader.received.clear());

    updateObjects(HOT_OID, 2, 1000, 2000);
    server.scheduler.runFor(Duration.ofMillis(50));

    for (Client reader : readers) {
      assertThat(listVersions(reader)).extracting(Version::oid).containsExactly(HOT_OID);
    }
  }

  @Test
  void countsStayWithinTheirShareOfTheHeap() {
    long shareBytes = HeapShare.POPULARITY.getBytes(HEAP_BYTES);
    long peakBytes = 0;
    for (int second = 0; second < 10; second++) {
      reportReads(1, index -> index < 2 ? repeatOid(HOT_OID, 10) : sampleOids(2, 100_000, 2000));
      peakBytes = Math.max(peakBytes, server.core.getCounters().popularityBytes);
    }

    assertThat(peakBytes).isBetween(shareBytes / 2, shareBytes);
    assertThat(listAnnouncedOids(readers.getFirst())).contains(HOT_OID);
  }

  @Test
  void invalidValuesInAReportAreIgnored() {
    long[] oids = {Long.MIN_VALUE, Long.MAX_VALUE, 1L << 41, -7, HOT_OID, Long.MAX_VALUE};
    for (int count = 0; count < 8; count++) {
      readers.getFirst().submit(new ReadReport(oids, -1, Long.MIN_VALUE, Integer.MIN_VALUE, false));
      server.scheduler.runFor(REPORT_INTERVAL);
    }
    reportReads(2, _ -> repeatOid(HOT_OID, 10));

    assertThat(readers.getFirst().received).noneMatch(Goodbye.class::isInstance);
    assertThat(listAnnouncedOids(readers.getFirst())).containsExactly(HOT_OID);
  }

  @Test
  void successorIsPredictedAfterOneReadOnlyWhileSuchPredictionsHold() {
    reportChains(1000, 1, 1);
    assertThat(listPredictedOids(1000)).isEmpty();

    reportChains(100, 100, 1);
    reportChains(100, 100, 1);
    assertThat(listPredictedOids(1000)).containsExactly(1001L);

    reportChains(2000, 200, 1);
    reportChains(2000, 200, 3);
    assertThat(listPredictedOids(1000)).isEmpty();
    assertThat(listPredictedOids(100)).containsExactly(101L);
  }

  @Test
  void successorThatIsNoLongerReadIsForgotten() {
    IntStream.range(0, 3).forEach(_ -> reportChains(900, 1, 1));
    assertThat(listPredictedOids(900)).containsExactly(901L);

    IntStream.range(2, 5).forEach(step -> reportChains(900, 1, step));

    assertThat(listPredictedOids(900)).isEmpty();
  }

  /** Reports {@code chainCount} chains, each of two misses whose OIDs differ by {@code step}. */
  private void reportChains(long firstOid, int chainCount, int step) {
    long[] reads =
        LongStream.iterate(firstOid, oid -> oid + 2)
            .limit(chainCount)
            .flatMap(
                oid ->
                    LongStream.of(
                        oid | ReadReport.MISS_FLAG,
                        (oid + step) | ReadReport.MISS_FLAG,
                        ReadReport.SEPARATOR))
            .toArray();
    writer.submit(new ReadReport(reads, 2 * chainCount, retentionBytes, 0, false));
    server.scheduler.runFor(Duration.ofSeconds(1));
  }

  private List<Long> listPredictedOids(long oid) {
    writer.received.clear();
    writer.submit(new Load(writer.watermark, new long[] {oid}));
    return listVersions(writer).stream().map(Version::oid).toList();
  }

  /** {@code reads} returns the next report's OIDs for the index of a reader. */
  private void reportReads(int seconds, IntFunction<long[]> reads) {
    reportReads(seconds, reads, /* preloading= */ false);
  }

  private void reportReads(int seconds, IntFunction<long[]> reads, boolean preloading) {
    for (long count = Duration.ofSeconds(seconds).dividedBy(REPORT_INTERVAL); count > 0; count--) {
      for (int index = 0; index < readers.size(); index++) {
        long[] oids = reads.apply(index);
        readers.get(index).submit(new ReadReport(oids, oids.length, retentionBytes, 0, preloading));
      }
      server.scheduler.runFor(REPORT_INTERVAL);
    }
  }

  private long updateObjects(long... oids) {
    long tid =
        writer.commit(
            Arrays.stream(oids)
                .mapToObj(oid -> ScriptedServer.write(oid, Write.BLIND))
                .toArray(Write[]::new));
    server.scheduler.runFor(Duration.ofMillis(5));
    return tid;
  }

  private long[] sampleOids(long firstOid, int objectCount, int readCount) {
    return random.longs(readCount, firstOid, firstOid + objectCount).toArray();
  }

  private static long[] repeatOid(long oid, int readCount) {
    return LongStream.generate(() -> oid).limit(readCount).toArray();
  }

  private static List<Long> listAnnouncedOids(Client client) {
    return client.received.stream()
        .filter(PopularOids.class::isInstance)
        .flatMap(message -> Arrays.stream(((PopularOids) message).oids()).boxed())
        .toList();
  }

  private static List<Version> listVersions(Client client) {
    return client.received.stream()
        .filter(Fetched.class::isInstance)
        .flatMap(message -> ((Fetched) message).versions().stream())
        .toList();
  }
}
