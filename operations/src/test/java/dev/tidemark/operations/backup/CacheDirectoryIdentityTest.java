package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.MachineFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A restarted client treats a replaced server as a running one does, whichever slot it gets. */
class CacheDirectoryIdentityTest {
  private static final long OID = TidemarkClient.ROOT_OID;
  private static final long CACHE_BYTES = 4 << 20;

  /** What answers at the address after the client has committed. */
  enum Replacement {
    SAME_SERVER(null),
    RESTORED_CLUSTER(null),
    ROLLED_BACK_SERVER(HistoryDivergedException.class),
    ANCESTOR(UnavailableException.class),
    OTHER_DATABASE(UnavailableException.class);

    final Class<? extends RuntimeException> expectedFailure;

    Replacement(Class<? extends RuntimeException> expectedFailure) {
      this.expectedFailure = expectedFailure;
    }
  }

  enum ClientState {
    RUNNING,
    RESTARTED,
    IN_OLDER_SLOT,
    IN_NEW_SLOT
  }

  @TempDir Path directory;
  private final String address = FreePorts.findAddress();

  static Stream<Arguments> listCombinations() {
    return Stream.of(Replacement.values())
        .flatMap(
            replacement ->
                Stream.of(ClientState.values()).map(state -> Arguments.of(replacement, state)));
  }

  @ParameterizedTest
  @MethodSource("listCombinations")
  void outcomeDependsOnlyOnTheServer(Replacement replacement, ClientState state)
      throws IOException {
    createHistoryAndTwoSlots();
    TidemarkClient first;
    try (EmbeddedServer _ =
        startServer(replacement == Replacement.ANCESTOR ? "restored" : "original")) {
      first = awaitOutcome().until(this::connectClient, _ -> true);
      awaitOutcome().untilAsserted(() -> storeValue(first, 2));
      if (state != ClientState.RUNNING) {
        first.close();
      }
    }

    // The slot of the first client is the warmest, so each open cache takes away the next choice.
    try (first;
        ObjectCache _ = state.compareTo(ClientState.IN_OLDER_SLOT) >= 0 ? lockNextSlot() : null;
        ObjectCache _ = state == ClientState.IN_NEW_SLOT ? lockNextSlot() : null;
        EmbeddedServer _ = startReplacement(replacement)) {
      Callable<Integer> load =
          () -> {
            if (state == ClientState.RUNNING) {
              return loadValue(first);
            }
            try (TidemarkClient restarted = connectClient()) {
              return loadValue(restarted);
            }
          };
      if (replacement.expectedFailure == null) {
        assertThat(awaitOutcome().until(load, _ -> true))
            .isEqualTo(replacement == Replacement.SAME_SERVER ? 2 : 1);
      } else {
        // On a busy host, the timeout may pass before the server has answered.
        Throwable failure =
            awaitOutcome()
                .until(
                    () -> catchThrowable(load::call),
                    thrown ->
                        thrown == null || thrown.getMessage().contains("empty cache directory"));
        assertThat(failure).isInstanceOf(replacement.expectedFailure);
      }
    }
  }

  /** Leaves the value 1 in "original", in its copy "snapshot", and in "restored". */
  private void createHistoryAndTwoSlots() throws IOException {
    try (EmbeddedServer _ = startServer("original");
        TidemarkClient writer =
            TidemarkClient.builder().servers(address).inMemoryCache().connect()) {
      storeValue(writer, 1);
      try (TidemarkClient _ = awaitOutcome().until(this::connectClient, _ -> true);
          TidemarkClient _ = awaitOutcome().until(this::connectClient, _ -> true)) {
        CommandOutcome.runCommand(
                new BackupCommand(), "--servers", address, "--output", directory.resolve("backup"))
            .assertSuccess();
      }
    }
    CommandOutcome.runCommand(
            new RestoreCommand(),
            "--input",
            directory.resolve("backup"),
            "--directory",
            directory.resolve("restored"))
        .assertSuccess();
    Path original = directory.resolve("original");
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("snapshot").resolve(original.relativize(path)));
      }
    }
  }

  private EmbeddedServer startReplacement(Replacement replacement) throws IOException {
    if (replacement == Replacement.ROLLED_BACK_SERVER) {
      Path original = directory.resolve("original");
      MachineFaults.rollBackInPlace(directory.resolve("snapshot"), original);
      MachineFaults.deleteMarker(
          ServerConfig.read(new ClusterDirectory(original).getConfigFile(0), Map.of()));
    }
    return startServer(
        switch (replacement) {
          case SAME_SERVER, ROLLED_BACK_SERVER, ANCESTOR -> "original";
          case RESTORED_CLUSTER -> "restored";
          case OTHER_DATABASE -> "other";
        });
  }

  private EmbeddedServer startServer(String name) {
    return EmbeddedServer.start(
        directory.resolve(name),
        Map.of("network.listen", address, "network.peer_listen", FreePorts.findAddress()));
  }

  private TidemarkClient connectClient() {
    return TidemarkClient.builder()
        .servers(address)
        .cacheDirectory(directory.resolve("cache"))
        .cacheSizeBytes(CACHE_BYTES)
        .unavailableTimeout(Duration.ofSeconds(1))
        .retryTimeout(Duration.ofMillis(1))
        .connect();
  }

  private ObjectCache lockNextSlot() {
    return ObjectCaches.openInDirectory(
        directory.resolve("cache"), CacheLimits.ofCapacity(CACHE_BYTES));
  }

  private static ConditionFactory awaitOutcome() {
    return await().pollDelay(Duration.ZERO).atMost(Duration.ofMinutes(1)).ignoreExceptions();
  }

  private static void storeValue(TidemarkClient client, int value) {
    client.run(transaction -> transaction.store(OID, new byte[] {(byte) value}));
  }

  private static int loadValue(TidemarkClient client) {
    try (ReadTransaction transaction = client.beginLatest()) {
      return transaction.load(OID)[0];
    }
  }
}
