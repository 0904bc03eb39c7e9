package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.AmbiguousTimeException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.replication.Member;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.node.TidemarkServer;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testing.FreePorts;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Below format level 4, the servers do not record the backward steps of their clock. */
class UnrecordedClockStepTest {
  private static final int LEVEL_OF_RELEASE_0_4 = 3;
  private static final Duration CLOCK_ERROR = Duration.ofHours(2);

  private record Environment(int maxFormatLevel, Duration clockOffset)
      implements TidemarkServer.Interceptor {
    @Override
    public ConnectionHandler accept(
        Connection connection, Function<Connection, ConnectionHandler> core) {
      return core.apply(connection);
    }

    @Override
    public InstantSource getClock() {
      return InstantSource.offset(InstantSource.system(), clockOffset);
    }

    @Override
    public int getMaxFormatLevel() {
      return maxFormatLevel;
    }
  }

  private ServerConfig config;

  @Test
  @ExpectedFailure(bug = 1420, message = "the snapshot after the backward step")
  void timeWithinAStepOfRelease04IsRightOrRefused(@TempDir Path path) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    Map<String, String> settings = Map.of("storage.min_free_space", "16MiB");
    Member member = new Member(0, FreePorts.findAddress(), FreePorts.findAddress(), true);
    directory.initialize(UUID.randomUUID(), List.of(member), false, _ -> settings);
    config = ServerConfig.read(directory.getConfigFile(0), settings);

    // The system's clock stands in for a fast one, which the client shares. These commits exceed
    // the page that a search checks after its result.
    saveCommits(new Environment(LEVEL_OF_RELEASE_0_4, Duration.ZERO), 3, 200 << 10);
    long expectedTid =
        saveCommits(new Environment(LEVEL_OF_RELEASE_0_4, CLOCK_ERROR.negated()), 1, 0);
    Instant time = Instant.now().minus(CLOCK_ERROR).plusSeconds(5);
    // This offset stands in for the hours in which the clock catches up with the TIDs.
    Environment upgraded = new Environment(FormatLevels.MAX, CLOCK_ERROR);
    saveCommits(upgraded, 1, 0);

    long tid = callWithServer(upgraded, client -> findTidAt(client, time, expectedTid));

    assertThat(tid).as("the snapshot after the backward step").isGreaterThanOrEqualTo(expectedTid);
  }

  /** Returns the TID of the last commit. */
  private long saveCommits(Environment environment, int commitCount, int metadataBytes)
      throws IOException {
    return callWithServer(
        environment,
        client -> {
          for (int index = 0; index < commitCount; index++) {
            client.run(
                (Transaction transaction) ->
                    transaction.setMetadata(new byte[metadataBytes]).create(new byte[1]));
          }
          return client.getLastTid();
        });
  }

  private static long findTidAt(TidemarkClient client, Instant time, long tidIfRefused) {
    try {
      return client.getHistory().findTidAt(time);
    } catch (AmbiguousTimeException _) {
      return tidIfRefused;
    }
  }

  private long callWithServer(Environment environment, Function<TidemarkClient, Long> action)
      throws IOException {
    try (TidemarkServer server = TidemarkServer.start(config, environment)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  server.isServing()
                      && server.getCore().getState().getFormatLevel()
                          == environment.maxFormatLevel());
      try (TidemarkClient client =
          TidemarkClient.builder()
              .servers(config.getSelf().clientAddress())
              .inMemoryCache()
              .cacheSizeBytes(4 << 20)
              .connect()) {
        return action.apply(client);
      }
    }
  }
}
