package dev.tidemark.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.MemoryCacheFiles;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.session.SessionObserver;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.StoreSnapshot;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Simulates clusters with small, unequal disks, under a load that overwrites a few objects. */
class SmallDiskTest {
  private static final int OBJECT_BYTES = 8000;
  private static final int OBJECT_COUNT = 12;
  private static final long MIN_FREE_BYTES = 128 << 10;
  private static final long LOW_SPACE_BYTES = 4 * MIN_FREE_BYTES;

  private final List<Long> commitTids = new ArrayList<>();
  private Simulator simulator;
  private SimulatedCluster cluster;
  private ClientCore client;
  private long firstOid;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("tidemark.smallDiskSeedCount", 6));
  }

  @AfterEach
  void closeResources() {
    simulator.closeResources();
  }

  /** Bugs 844 and 884. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyMemberServesAgainAfterATrim(long seed) {
    startCluster(seed);
    SeededRandom random = simulator.random;
    List<SimulatedServer> followers = new ArrayList<>(cluster.servers);
    followers.remove(getLeader());
    int smallCount = random.nextInt(1, followers.size() + 1);
    for (SimulatedServer server : followers.subList(0, smallCount)) {
      server.getDisk().setStoreCapacity(random.nextInt(1 << 20, 2 << 20));
    }
    long initialHorizonTid = getHorizonTid();
    int pausedCommitIndex = random.nextInt(600);

    boolean isRefused = false;
    for (int index = 0; index < 400 && !isRefused; index++) {
      if (index == pausedCommitIndex) {
        followers
            .getFirst()
            .findProcess()
            .orElseThrow()
            .pause(random.nextDurationNanos(1000, 9000));
      }
      isRefused = !tryCommit();
      simulator.runUntil(SeededRandom.toNanos(50), () -> false);
    }

    if (2 * smallCount < cluster.servers.size() - 1
        || (smallCount == 1 && pausedCommitIndex >= 400)) {
      assertThat(isRefused).as("a full minority refuses commits").isFalse();
      assertThat(getHorizonTid())
          .as("the horizon beside a full minority")
          .isEqualTo(initialHorizonTid);
    }
    long lastTid = commitTids.getLast();
    runUntil(
        "the trim",
        () -> getHorizonTid() >= lastTid,
        () -> {
          var _ = awaitResult(client.trimHistory(lastTid));
        });
    runUntil("every member serves", cluster::isReplicated, () -> {});
    runUntil("a commit", this::tryCommit, () -> {});
    runUntil("every member has that commit", cluster::isReplicated, () -> {});
    cluster.checkStores();
    assertThat(simulator.getViolation()).isNull();
  }

  /**
   * Bug 885. The space is lacking on the primary or on a majority, which may be a copy's source.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void historyShortensByAboutTheLackingSpace(long seed) {
    startCluster(seed);
    for (int index = 0; index < 300; index++) {
      assertThat(tryCommit()).isTrue();
      simulator.runUntil(SeededRandom.toNanos(200), () -> false);
    }
    List<SimulatedServer> lowServers = new ArrayList<>(cluster.servers);
    boolean isPrimaryLow = seed % 2 == 0;
    SimulatedServer leader = getLeader();
    lowServers.removeIf(server -> server.equals(leader) != isPrimaryLow);
    long lackingBytes = simulator.random.nextInt(100 << 10, 300 << 10);
    List<StoreSnapshot> copies = new ArrayList<>();
    for (SimulatedServer server : lowServers) {
      SegmentObjectStore store = server.getDisk().getState().getStore();
      server.getDisk().setStoreCapacity(store.getSizeBytes() + LOW_SPACE_BYTES - lackingBytes);
      if (seed % 3 != 2) {
        copies.add(store.openSnapshot(0, store.getLastTid(), Long.MAX_VALUE));
      }
    }

    simulator.runUntil(SeededRandom.toNanos(150_000), () -> false);
    copies.forEach(StoreSnapshot::close);
    runUntil(
        "the space is free",
        () ->
            lowServers.stream()
                .anyMatch(server -> server.getDisk().getSpace().freeBytes() >= LOW_SPACE_BYTES),
        () -> {});

    long horizonTid = getHorizonTid();
    long lostBytes = commitTids.stream().filter(tid -> tid <= horizonTid).count() * OBJECT_BYTES;
    assertThat(lostBytes).isLessThan(lackingBytes + commitTids.size() * OBJECT_BYTES / 5);
  }

  private void startCluster(long seed) {
    simulator = new Simulator(seed, SmallDiskTest::createScenario, null);
    cluster = new SimulatedCluster(simulator, this::adjustSettings);
    simulator.heal();
    cluster.servers.forEach(SimulatedServer::start);
    SimulatedProcess process = new SimulatedProcess(simulator, "client");
    client =
        new ClientCore(
            simulator.scenario.createSessionOptions(
                "client", cluster.getAddresses(), simulator.random),
            process.createThread(),
            cluster.network::connect,
            simulator.random,
            ObjectCaches.open(
                new MemoryCacheFiles(),
                new CacheLimits(16_384, 100, 2048),
                process.createThread(),
                simulator.random),
            new SessionObserver() {});
    runUntil(
        "every member serves",
        () -> cluster.servers.stream().allMatch(SimulatedServer::isCurrent),
        () -> {});
    runUntil(
        "the OIDs",
        () -> firstOid > 0,
        () -> {
          CompletableFuture<Long> oid = awaitResult(client.allocateOids(OBJECT_COUNT));
          firstOid = oid.isCompletedExceptionally() ? 0 : oid.join();
        });
  }

  private static Scenario createScenario(SeededRandom random) {
    return new Scenario(
        RunKind.FAULTS,
        random.choose(3, 3, 5),
        /* clientCount= */ 0,
        /* workersPerClient= */ 0,
        OBJECT_COUNT,
        /* meanThinkNanos= */ 0,
        /* faultPhaseNanos= */ 0,
        /* meanFaultGapNanos= */ 0,
        List.of(),
        Duration.ofSeconds(3),
        /* retentionShort= */ false,
        new FlowScenario(16 << 10, 1 << 20, 16 << 20),
        /* latencyNanos= */ 500_000,
        /* slowProbability= */ 0,
        /* preemptionProbability= */ 0,
        /* diskLoadProbability= */ 0,
        /* wallClockFrozen= */ false,
        random.choose(1 << 20, 16 << 20),
        /* collectsGarbage= */ false,
        /* writesBodies= */ false);
  }

  private ServerSettings adjustSettings(ServerSettings settings) {
    return new ServerSettings(
        settings.historyRetention(),
        settings.maxSnapshotAge(),
        /* pinGrace= */ Duration.ofSeconds(2),
        settings.exactChangeRetention(),
        settings.summaryRetention(),
        settings.commitIdLifetime(),
        settings.voteTimeout(),
        settings.reservationTimeout(),
        settings.maxFanOutDelay(),
        settings.checkpointInterval(),
        settings.checkpointBytes(),
        MIN_FREE_BYTES,
        settings.changeTailBytes(),
        /* maxInlineCommitBytes= */ simulator.random.choose(3000, 100_000),
        ServerSettings.DEFAULTS.heapBytes(),
        settings.site());
  }

  /** Overwrites a random object, and returns false if the commit is refused for lack of space. */
  private boolean tryCommit() {
    while (true) {
      CompletableFuture<SnapshotPoint> point = awaitResult(client.chooseLatestSnapshot());
      if (point.isCompletedExceptionally()) {
        continue;
      }
      WritableSnapshot transaction = client.openTransaction(point.join());
      Attempt attempt = cluster.getHistory().createAttempt(point.join().tid());
      byte[] data = new byte[OBJECT_BYTES];
      simulator.random.nextBytes(data);
      byte[] envelope =
          Envelope.encode(ByteBuffer.wrap(data).putInt(attempt.id).array(), new long[0]);
      long oid = firstOid + simulator.random.nextInt(OBJECT_COUNT);
      attempt.writes.put(oid, envelope);
      attempt.finishRequested = true;
      transaction.write(oid, Write.BLIND, envelope);
      CompletableFuture<Long> tid = awaitResult(transaction.commit());
      transaction.close();
      checkDisks();
      if (!tid.isCompletedExceptionally()) {
        commitTids.add(tid.join());
        return true;
      }
      if (String.valueOf(tid.exceptionNow().getMessage()).contains("DISK_FULL")) {
        return false;
      }
    }
  }

  /** A write to a full disk would block its server, which then reclaims nothing. */
  private void checkDisks() {
    for (SimulatedServer server : cluster.servers) {
      assertThat(server.getDisk().getSpace().freeBytes())
          .as("the free bytes of %s", server.name)
          .isPositive();
    }
  }

  private <T> CompletableFuture<T> awaitResult(CompletableFuture<T> result) {
    simulator.runUntil(SeededRandom.toNanos(60_000), result::isDone);
    assertThat(simulator.getViolation()).isNull();
    assertThat(result).isDone();
    return result;
  }

  private void runUntil(String description, BooleanSupplier condition, Runnable step) {
    long deadlineNanos = simulator.getNanos() + SeededRandom.toNanos(120_000);
    while (!condition.getAsBoolean()) {
      step.run();
      simulator.runUntil(SeededRandom.toNanos(100), () -> false);
      checkDisks();
      assertThat(simulator.getViolation()).isNull();
      assertThat(simulator.getNanos())
          .as("the time until " + description)
          .isLessThan(deadlineNanos);
    }
  }

  private SimulatedServer getLeader() {
    return cluster.getServer(cluster.findLeader().orElseThrow().process.name);
  }

  private long getHorizonTid() {
    return cluster
        .findLeader()
        .map(leader -> leader.getCore().getState().getHorizonTid())
        .orElse(0L);
  }
}
