package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Write;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.tree.DependentReads;
import dev.tidemark.tree.EntryField;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.PrefixSet;
import dev.tidemark.tree.QueryTerm;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends each type of request, at its largest, on 32 connections to a server with the smallest heap,
 * while votes take its pool. The server must answer, and keep running.
 */
@StartsProcesses
class RequestShapesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int CONNECTION_COUNT = 32;
  private static final int MIB = 1 << 20;
  private static final String LONGEST_NAME = "n".repeat(1024);

  /** What a server sends; what opens a connection, within one frame; and what only members send. */
  private static final Set<String> TYPES_WITHOUT_SHAPE =
      Set.of(
          ("Welcome Identity Goodbye Invalidations ChangeSummary Pong KeepAlive Degraded Loaded Fetched"
                  + " PopularOids AuditResult Changes OidList ObjectDescriptions FoundTid MeasuredSize"
                  + " FoundEpoch FoundCommit CommitList Voted Reserved Saved Conflict Refused"
                  + " OutcomeUnknown OidBlock BarrierProposed Done GarbageStatus AdminReply"
                  + " SelectDatabase Hello ControlHello Identify"
                  + " Barrier ApplyProgress")
              .split(" "));

  /** {@code factory} gets the index of a connection. */
  record Shape(String name, IntFunction<Message> factory) {
    @Override
    public String toString() {
      return name;
    }
  }

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static long tid;
  private static long[] smallOids;
  private static long largeOid;
  private static long runMapOid;
  private static long treeOid;
  private static long longKeyMapOid;
  private static ExecutorService threads;
  private static Future<?> voter;
  private static volatile boolean stopping;

  @BeforeAll
  static void startServer() {
    cluster =
        LocalCluster.builder(directory)
            .serverCount(1)
            .setting("storage.min_free_space", "0")
            .jvmOptions(_ -> List.of("-Xmx256m"))
            .create()
            .start();
    client =
        TidemarkClient.builder()
            .servers(cluster.getServers())
            .inMemoryCache()
            .cacheSizeBytes(16 * MIB)
            .commitTimeout(TIMEOUT)
            .unavailableTimeout(TIMEOUT)
            .connect();
    smallOids =
        client.run(
            (Transaction transaction) ->
                LongStream.range(0, Limits.MAX_REQUEST_OIDS)
                    .map(_ -> transaction.create(createBytes(2000)))
                    .toArray());
    largeOid = client.run((Transaction transaction) -> transaction.create(createBytes(8 * MIB)));
    runMapOid = createMap(true, 4096, 24, 8, 8, 70);
    treeOid = createMap(false, 65_536, 4, 1, 8, 10_000);
    longKeyMapOid = createMap(true, 65_536, 3, 1, 8000, 0);
    tid = client.getLastTid();
    threads = Executors.newCachedThreadPool();
    voter = threads.submit(RequestShapesTest::repeatLargeVotes);
  }

  @AfterAll
  static void stopServer() {
    stopping = true;
    try {
      assertThat(voter).succeedsWithin(TIMEOUT);
    } finally {
      client.close();
      cluster.close();
      threads.close();
    }
  }

  static List<Shape> listShapes() {
    List<Shape> shapes = new ArrayList<>();
    shapes.add(new Shape("ping", _ -> new Message.Ping(0, tid, tid, true)));
    shapes.add(new Shape("load of many", _ -> new Message.Load(tid, smallOids)));
    shapes.add(new Shape("load of a large one", _ -> new Message.Load(tid, new long[] {largeOid})));
    shapes.add(
        new Shape(
            "fetch of objects",
            _ -> new Message.Fetch(tid, smallOids, Limits.MAX_REFERENCE_DEPTH, new byte[0])));
    List<byte[]> prefixes =
        IntStream.range(0, MapQuery.MAX_PREFIX_COUNT)
            .mapToObj(RequestShapesTest::createPrefix)
            .toList();
    PrefixSet listed = new PrefixSet.Listed(prefixes);
    PrefixSet bounded = new PrefixSet.Bounded(KeyInterval.ALL, EntryField.STRING);
    for (long rootOid : new long[] {runMapOid, treeOid, longKeyMapOid}) {
      MapQuery.Range range = new MapQuery.Range(KeyInterval.ALL, true, 512);
      for (MapQuery query :
          List.of(
              range,
              new MapQuery.Keys(prefixes),
              new MapQuery.FirstEntries(range, createTerm(rootOid, listed)),
              new MapQuery.Selection(range, List.of(createTerm(rootOid, listed))),
              new MapQuery.Selection(range, List.of(createTerm(rootOid, bounded))),
              new MapQuery.Selection(
                  range,
                  Collections.nCopies(MapQuery.MAX_TERM_COUNT, createTerm(rootOid, bounded))))) {
        byte[] reads =
            MapRead.encodeAll(
                List.of(new MapRead(rootOid, query, MapRead.PAGE, DependentReads.NONE)));
        shapes.add(
            new Shape(
                query.getClass().getSimpleName() + " of map " + rootOid,
                _ -> new Message.Fetch(tid, new long[0], 0, reads)));
      }
    }
    shapes.add(
        new Shape(
            "read report",
            _ ->
                new Message.ReadReport(
                    Arrays.copyOf(smallOids, Message.ReadReport.MAX_OIDS),
                    1,
                    Long.MAX_VALUE,
                    0,
                    true)));
    long[] auditedOids = Arrays.copyOf(smallOids, 1024);
    shapes.add(
        new Shape(
            "audit", _ -> new Message.Audit(tid, auditedOids, new long[1024], new int[1024])));
    shapes.add(new Shape("changes", _ -> new Message.ReadChanges(tid - 60_000_000)));
    shapes.add(new Shape("OIDs", _ -> new Message.ListOids(tid, 0, Limits.MAX_OID)));
    shapes.add(
        new Shape(
            "descriptions",
            _ ->
                new Message.DescribeObjects(
                    tid, Arrays.copyOf(smallOids, Message.DescribeObjects.MAX_OIDS))));
    shapes.add(new Shape("TID", _ -> new Message.FindTid(1)));
    shapes.add(new Shape("size", _ -> new Message.MeasureSize()));
    shapes.add(new Shape("epoch", _ -> new Message.FindEpoch(tid)));
    shapes.add(new Shape("commit", _ -> new Message.FindCommit(tid)));
    for (CommitFilter filter :
        List.of(CommitFilter.ALL, CommitFilter.ALL.withLabel(LONGEST_NAME).withOids(smallOids))) {
      shapes.add(
          new Shape("commits", _ -> new Message.ListCommits(0, tid, Integer.MAX_VALUE, filter)));
    }
    // Its version is outdated, so each of these votes is decoded and then conflicts.
    Write write = new Write(largeOid, 1, Envelope.encode(createBytes(8 * MIB), new long[0]));
    shapes.add(
        new Shape(
            "vote",
            index ->
                new Message.Vote(
                    createCommitId(index),
                    tid,
                    List.of(write),
                    new long[0],
                    new long[0],
                    new long[0],
                    false,
                    LONGEST_NAME,
                    "",
                    new byte[Limits.MAX_METADATA_BYTES],
                    0,
                    true,
                    0)));
    long[] reservedOids = LongStream.range(0, 200_000).map(index -> (1L << 30) + index).toArray();
    shapes.add(
        new Shape(
            "reservation",
            index ->
                new Message.Reserve(
                    index + 1,
                    tid,
                    new long[0],
                    reservedOids,
                    new long[0],
                    List.of(),
                    index,
                    false)));
    shapes.add(
        new Shape("renewal of a reservation", index -> new Message.RenewReservation(index + 100)));
    shapes.add(
        new Shape("renewal of a vote", index -> new Message.RenewVote(createCommitId(index))));
    shapes.add(new Shape("finish", index -> new Message.Finish(createCommitId(index), 0)));
    shapes.add(new Shape("abort", index -> new Message.Abort(createCommitId(index))));
    shapes.add(new Shape("outcome", index -> new Message.QueryOutcome(createCommitId(index))));
    shapes.add(new Shape("allocation", _ -> new Message.AllocateOids(Integer.MAX_VALUE, 0)));
    shapes.add(new Shape("horizon", _ -> new Message.TrimHistory(0)));
    shapes.add(
        new Shape(
            "collection", _ -> new Message.CollectGarbage(1, new GarbageOptions(0, true, false))));
    shapes.add(
        new Shape(
            "policy",
            _ ->
                new Message.StoreAccessPolicy(
                    1, new byte[Message.StoreAccessPolicy.MAX_POLICY_BYTES], LONGEST_NAME)));
    shapes.add(new Shape("command", _ -> new Message.AdminRequest("status", new byte[32 << 10])));
    return shapes;
  }

  @Test
  void everyMessageTypeHasAShapeOrNeedsNone() {
    Stream<String> shapedTypes =
        listShapes().stream().map(shape -> shape.factory.apply(0).getClass().getSimpleName());
    assertThat(Stream.concat(shapedTypes.distinct(), TYPES_WITHOUT_SHAPE.stream()))
        .containsExactlyInAnyOrderElementsOf(listRecordNames(Message.class).distinct().toList());
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  void serverAnswersAndKeepsRunning(Shape shape) throws InterruptedException {
    List<Callable<Object>> calls = new ArrayList<>();
    IntStream.range(0, CONNECTION_COUNT)
        .forEach(index -> calls.add(() -> sendRequest(shape.factory.apply(index))));

    List<Future<Object>> replies = threads.invokeAll(calls);

    assertThat(cluster.getLogFile(0)).content().doesNotContain("OutOfMemoryError");
    for (Future<Object> reply : replies) {
      assertThat(reply).succeedsWithin(Duration.ZERO).isNotInstanceOf(Message.Goodbye.class);
      if (shape.factory.apply(0) instanceof Message.Fetch fetch && fetch.oids().length == 0) {
        assertThat(reply.resultNow())
            .isInstanceOfSatisfying(
                Message.Fetched.class, fetched -> assertThat(fetched.pages()).hasSize(1));
      }
    }
  }

  /** Returns the first reply, or the refusal on a control connection. */
  private static Object sendRequest(Message request) throws IOException {
    if (request instanceof Message.AdminRequest || request instanceof Message.StoreAccessPolicy) {
      try (ControlClient control = cluster.connect(0, TIMEOUT)) {
        return control.call(request, Message.class);
      } catch (ControlException refusal) {
        return refusal;
      }
    }
    try (Socket socket = new Socket()) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.connect(Addresses.resolve(cluster.getServers()));
      SocketSession session = new SocketSession(socket);
      if (request instanceof Message.ReadReport) {
        session.send(0, request);
        return session.call(new Message.MeasureSize());
      }
      return session.call(request);
    }
  }

  private static void repeatLargeVotes() {
    byte[] data = createBytes(32 * MIB);
    while (!stopping) {
      try (Transaction transaction = client.begin()) {
        transaction.create(data);
        transaction.vote();
      }
    }
  }

  private static Stream<String> listRecordNames(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type.getSimpleName())
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(RequestShapesTest::listRecordNames);
  }

  /** Each commit puts {@code suffixCount} random suffixes under each of 1,024 prefixes. */
  private static long createMap(
      boolean isRunMap,
      int nodeBytes,
      int commitCount,
      int suffixCount,
      int suffixBytes,
      int valueBytes) {
    MapHandle handle =
        client.run(
            (Transaction transaction) -> {
              MapHandle created = transaction.createUncachedMap(nodeBytes);
              if (isRunMap) {
                transaction.openMap(created, NodeCache.NONE).storeAsRuns();
              }
              return created;
            });
    SplittableRandom random = new SplittableRandom(1);
    for (int commitIndex = 0; commitIndex < commitCount; commitIndex++) {
      client.run(
          (Transaction transaction) -> {
            MapWriter map = transaction.openMap(handle, NodeCache.NONE);
            for (int index = 0; index < suffixCount * MapQuery.MAX_PREFIX_COUNT; index++) {
              byte[] prefix = createPrefix(index / suffixCount);
              byte[] key = new byte[prefix.length + suffixBytes];
              random.nextBytes(key);
              ByteBuffer.wrap(key).put(prefix);
              map.put(new TreeEntry(key, new byte[valueBytes], new long[0]));
            }
          });
    }
    return handle.rootOid();
  }

  private static QueryTerm createTerm(long rootOid, PrefixSet prefixes) {
    return new QueryTerm(rootOid, prefixes, true, KeyOperations.of(List.of()));
  }

  private static byte[] createPrefix(int number) {
    return String.format(Locale.ROOT, "%04d\0", number).getBytes(StandardCharsets.US_ASCII);
  }

  private static CommitId createCommitId(int connectionIndex) {
    return new CommitId(tid, connectionIndex + 1, 1);
  }

  private static byte[] createBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }
}
