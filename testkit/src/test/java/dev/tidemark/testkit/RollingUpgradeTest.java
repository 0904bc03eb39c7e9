package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.node.TidemarkServer;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A server in this JVM differs only in its maximum format level. A child process is a {@link
 * NextRelease}.
 */
@StartsProcesses
class RollingUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int OLD_LEVEL = FormatLevels.MAX;
  private static final int NEW_LEVEL = NextRelease.FORMAT_LEVEL;
  private static final int SERVER_COUNT = 3;
  private static final int WRITER_COUNT = 3;

  private interface UpgradeSteps {
    void runSteps(List<Future<?>> writers) throws Exception;
  }

  private final Map<Integer, TidemarkServer> serversById = new HashMap<>();
  private final AtomicLongArray savedCounts = new AtomicLongArray(WRITER_COUNT);
  private volatile boolean stopping;
  private Map<String, String> settingOverrides = Map.of();
  private List<String> childJvmOptions = List.of();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.builder(directory)
            .serverCount(SERVER_COUNT)
            .jvmOptions(_ -> childJvmOptions)
            .setting("storage.min_free_space", "0")
            .setting("network.event_loops", "1")
            .create();
    for (int memberId = 0; memberId < SERVER_COUNT; memberId++) {
      startServer(memberId, OLD_LEVEL);
    }
    waitUntilServingAt(OLD_LEVEL);
  }

  @AfterEach
  void stopCluster() {
    serversById.values().forEach(TidemarkServer::close);
    cluster.close();
  }

  @Test
  void levelRisesUnderLoadOnceEveryMemberSupportsIt() throws Exception {
    runUnderLoad(
        writers -> {
          // The second restart of member 0 is a downgrade, which is possible until the level rises.
          for (int[] step :
              new int[][] {{0, NEW_LEVEL}, {1, NEW_LEVEL}, {0, OLD_LEVEL}, {2, NEW_LEVEL}}) {
            restartServer(step[0], step[1]);
            waitUntilServingAt(OLD_LEVEL);
            waitUntilEveryWriterCommits(writers);
          }
          await()
              .during(Duration.ofMillis(1500))
              .atMost(TIMEOUT)
              .until(() -> isServingAt(OLD_LEVEL));

          restartServer(0, NEW_LEVEL);
          waitUntilServingAt(NEW_LEVEL);
          waitUntilEveryWriterCommits(writers);
        });
  }

  @Test
  void nextReleaseWritesItsFormatOnlyAfterTheLevelRises(@TempDir Path classDirectory)
      throws Exception {
    childJvmOptions =
        List.of("-Xmx384m", "-XX:TieredStopAtLevel=1", NextRelease.compileServer(classDirectory));
    runUnderLoad(
        writers -> {
          for (int memberId = 0; memberId < SERVER_COUNT; memberId++) {
            assertThat(logContainsText(memberId, NextRelease.ENTRY_HEADER)).isFalse();
            if (memberId == SERVER_COUNT - 1) {
              followNextRelease(memberId, writers);
            }
            serversById.remove(memberId).close();
            startChild(memberId);
            waitUntilEveryWriterCommits(writers);
          }
          for (int memberId : cluster.getServerIndexes()) {
            await()
                .atMost(TIMEOUT)
                .ignoreException(NoSuchFileException.class)
                .until(() -> logContainsText(memberId, NextRelease.ENTRY_HEADER));
          }
          // Its replay reads both formats.
          cluster.killServer(1);
          startChild(1);

          cluster.stopServer(2);
          assertThatThrownBy(() -> startServer(2, OLD_LEVEL))
              .hasMessageContainingAll("The data directory", "has format level " + NEW_LEVEL);
          FileTrees.deleteTree(cluster.getDataDirectory(2));
          Files.createDirectory(cluster.getDataDirectory(2));
          startServer(2, OLD_LEVEL);
          assertThat(serversById.get(2).getFailure().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
              .hasMessageContainingAll("The cluster", "has format level " + NEW_LEVEL);
          serversById.remove(2).close();
          startChild(2);
          waitUntilEveryWriterCommits(writers);
        });
  }

  @Test
  void memberBelowTheLevelIsRefusedByItsDirectoryItsCheckpointAndTheLog() throws Exception {
    for (int memberId = 0; memberId < SERVER_COUNT; memberId++) {
      restartServer(memberId, NEW_LEVEL);
      await().atMost(TIMEOUT).until(serversById.get(memberId)::isServing);
    }
    waitUntilServingAt(NEW_LEVEL);
    serversById.remove(2).close();
    String level = "has format level " + NEW_LEVEL;
    String support = "supports up to " + OLD_LEVEL;
    assertThatThrownBy(() -> startServer(2, OLD_LEVEL))
        .hasMessageContainingAll("The data directory", level, support);

    Path identity = cluster.getDataDirectory(2).resolve("identity.toml");
    Files.writeString(
        identity,
        Files.readString(identity)
            .replace("format_version = " + NEW_LEVEL, "format_version = " + OLD_LEVEL));
    assertThatThrownBy(() -> startServer(2, OLD_LEVEL))
        .hasMessageContainingAll("The cluster", level, support);

    FileTrees.deleteTree(cluster.getDataDirectory(2));
    Files.createDirectory(cluster.getDataDirectory(2));
    startServer(2, OLD_LEVEL);
    assertThat(serversById.get(2).getFailure().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .hasMessageContainingAll("The cluster", level, support);

    restartServer(2, NEW_LEVEL);
    waitUntilServingAt(NEW_LEVEL);
  }

  @Test
  void memberBelowTheLevelIsRefusedByAStoreCopy() throws Exception {
    settingOverrides =
        Map.of("storage.checkpoint_interval", "200ms", "replication.retained_size", "256KiB");
    for (int memberId = 0; memberId < SERVER_COUNT; memberId++) {
      restartServer(memberId, NEW_LEVEL);
      await().atMost(TIMEOUT).until(serversById.get(memberId)::isServing);
    }
    waitUntilServingAt(NEW_LEVEL);
    serversById.remove(2).close();
    FileTrees.deleteTree(cluster.getDataDirectory(2));
    Files.createDirectory(cluster.getDataDirectory(2));
    purgeLogs();

    startServer(2, OLD_LEVEL);
    Throwable failure = serversById.get(2).getFailure().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(failure)
        .hasMessageContainingAll("has format level " + NEW_LEVEL, "supports up to " + OLD_LEVEL)
        .hasStackTraceContaining("CopyReceiver");
    assertThat(cluster.getDataDirectory(2).resolve("identity.toml"))
        .content()
        .contains("format_version = " + FormatLevels.MIN);

    restartServer(2, NEW_LEVEL);
    waitUntilServingAt(NEW_LEVEL);
  }

  /** Runs {@code steps} while the writers commit, and then checks that every commit is saved. */
  private void runUnderLoad(UpgradeSteps steps) throws Exception {
    try (TidemarkClient client = connectClient();
        ExecutorService threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
      long[] oids =
          client.run(
              transaction -> {
                return LongStream.rangeClosed(0, WRITER_COUNT)
                    .map(_ -> transaction.create(encodeCount(0)))
                    .toArray();
              });
      List<Future<?>> writers = new ArrayList<>();
      try {
        for (int index = 0; index < WRITER_COUNT; index++) {
          int writerIndex = index;
          writers.add(threads.submit(() -> runWriter(oids, writerIndex)));
        }
        steps.runSteps(writers);
      } finally {
        stopping = true;
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      try (Transaction transaction = client.beginLatest()) {
        for (int index = 0; index < WRITER_COUNT; index++) {
          assertThat(readCount(transaction, oids[index])).isEqualTo(savedCounts.get(index));
        }
      }
    }
  }

  /**
   * Makes a server of the next release the primary of {@code memberId}, which must apply its
   * entries.
   */
  private void followNextRelease(int memberId, List<Future<?>> writers) throws IOException {
    while (cluster.findPrimary().isEmpty()) {
      restartServer(memberId, OLD_LEVEL);
      waitUntilServingAt(OLD_LEVEL);
    }
    waitUntilEveryWriterCommits(writers);
    assertThat(logContainsText(memberId, NextRelease.ENTRY_HEADER)).isFalse();
    waitUntilServingAt(OLD_LEVEL);
  }

  private void startChild(int memberId) {
    cluster.startServer(memberId);
    cluster.awaitServing(memberId);
  }

  /** Commits until each running server has deleted or reused its current log segment. */
  private void purgeLogs() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] data = new byte[256 << 10];
    random.nextBytes(data);
    String firstData = new String(data, 1000, 32, StandardCharsets.ISO_8859_1);
    try (TidemarkClient client = connectClient()) {
      client.begin().store(TidemarkClient.ROOT_OID, data.clone()).commit();
      await()
          .atMost(TIMEOUT)
          .ignoreException(NoSuchFileException.class)
          .until(
              () -> {
                random.nextBytes(data);
                client.begin().store(TidemarkClient.ROOT_OID, data.clone()).commit();
                return !logContainsText(0, firstData) && !logContainsText(1, firstData);
              });
    }
  }

  private boolean logContainsText(int memberId, String text) throws IOException {
    for (Path file : FileTrees.listEntries(cluster.getDataDirectory(memberId).resolve("log"))) {
      if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
        return true;
      }
    }
    return false;
  }

  /** Increments its own count and the total, which is the last object, and checks each snapshot. */
  private void runWriter(long[] oids, int writerIndex) {
    try (TidemarkClient client = connectClient()) {
      while (!stopping) {
        client.run(
            transaction -> {
              long[] counts = LongStream.of(oids).map(oid -> readCount(transaction, oid)).toArray();
              assertThat(counts[writerIndex]).isEqualTo(savedCounts.get(writerIndex));
              assertThat(Arrays.stream(counts, 0, WRITER_COUNT).sum())
                  .isEqualTo(counts[WRITER_COUNT]);
              transaction.store(oids[writerIndex], encodeCount(counts[writerIndex] + 1));
              transaction.store(oids[WRITER_COUNT], encodeCount(counts[WRITER_COUNT] + 1));
            });
        savedCounts.incrementAndGet(writerIndex);
      }
    }
  }

  private void waitUntilEveryWriterCommits(List<Future<?>> writers) {
    for (int index = 0; index < WRITER_COUNT; index++) {
      int writerIndex = index;
      long startCount = savedCounts.get(index);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  savedCounts.get(writerIndex) > startCount + 1
                      || writers.get(writerIndex).isDone());
    }
  }

  private void waitUntilServingAt(int level) {
    await().atMost(TIMEOUT).until(() -> isServingAt(level));
  }

  private boolean isServingAt(int level) {
    return serversById.values().stream()
        .allMatch(
            server -> server.isServing() && server.getCore().getState().getFormatLevel() == level);
  }

  private void restartServer(int memberId, int maxLevel) throws IOException {
    serversById.remove(memberId).close();
    startServer(memberId, maxLevel);
  }

  private void startServer(int memberId, int maxLevel) throws IOException {
    serversById.put(
        memberId,
        TidemarkServer.start(
            ServerConfig.read(cluster.getDirectory().getConfigFile(memberId), settingOverrides),
            new TidemarkServer.Interceptor() {
              @Override
              public ConnectionHandler accept(
                  Connection connection, Function<Connection, ConnectionHandler> core) {
                return core.apply(connection);
              }

              @Override
              public int getMaxFormatLevel() {
                return maxLevel;
              }
            }));
  }

  private TidemarkClient connectClient() {
    return TidemarkClient.builder()
        .servers(cluster.getServers())
        .inMemoryCache()
        .cacheSizeBytes(32 << 20)
        .connect();
  }

  private static long readCount(Transaction transaction, long oid) {
    return ByteBuffer.wrap(transaction.load(oid)).getLong();
  }

  private static byte[] encodeCount(long count) {
    return ByteBuffer.allocate(Long.BYTES).putLong(count).array();
  }
}
