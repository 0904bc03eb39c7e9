package dev.tidemark.testkit;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.replication.Member;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.node.TidemarkServer;
import dev.tidemark.testing.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A real single server inside the JVM of a test, on a free loopback port. Thread-safe.
 *
 * {@snippet :
 * try (EmbeddedServer server = EmbeddedServer.start();
 *     TidemarkClient client = server.createClientBuilder().connect()) {
 *   server.injectConflict();
 *   client.run(tx -> tx.create(data)); // runs twice
 * }
 * }
 */
public final class EmbeddedServer implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final long CLIENT_CACHE_BYTES = 32 << 20;

  /** A single voter has nobody to wait for, and a test machine's disk may be nearly full. */
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of(
          Settings.ELECTION_TIMEOUT.name(),
          "50ms",
          Settings.EVENT_LOOPS.name(),
          "1",
          Settings.MIN_FREE_SPACE.name(),
          "16MiB");

  private final FaultInjector faults = new FaultInjector();
  private final ServerConfig config;
  private final @Nullable Path temporaryDirectory;
  private TidemarkServer server;

  private EmbeddedServer(Path path, Map<String, String> settings, boolean temporary)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    Map<String, String> allSettings = new HashMap<>(DEFAULT_SETTINGS);
    allSettings.putAll(settings);
    if (directory.listMemberIds().isEmpty()) {
      Member member = new Member(0, FreePorts.findAddress(), FreePorts.findAddress(), true);
      directory.initialize(UUID.randomUUID(), List.of(member), false, _ -> allSettings);
    }
    config = ServerConfig.read(directory.getConfigFile(0), allSettings);
    temporaryDirectory = temporary ? path : null;
    server = startServer(config, faults);
  }

  /** Starts an empty database in a temporary directory, which {@link #close} deletes. */
  public static EmbeddedServer start() {
    return start(Map.of());
  }

  /** Like {@link #start()}, with configuration values by dotted key. */
  public static EmbeddedServer start(Map<String, String> settings) {
    try {
      return new EmbeddedServer(Files.createTempDirectory("tidemark-"), settings, true);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Starts the single server of a cluster directory, creating it if needed. The directory is kept.
   */
  public static EmbeddedServer start(Path directory, Map<String, String> settings) {
    try {
      return new EmbeddedServer(directory, settings, false);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public String getAddress() {
    return config.getSelf().clientAddress();
  }

  /** Returns a builder with this server's address and a small in-memory cache. */
  public TidemarkClientBuilder createClientBuilder() {
    return TidemarkClient.builder()
        .servers(getAddress())
        .inMemoryCache()
        .cacheSizeBytes(CLIENT_CACHE_BYTES);
  }

  public synchronized TidemarkServer getServer() {
    return server;
  }

  /** Makes the next commit fail with a conflict on its lowest OID. Each call affects one commit. */
  public void injectConflict() {
    faults.addFault(FaultInjector.Fault.CONFLICT);
  }

  /**
   * Makes the next commit throw {@link CommitOutcomeUnknownException}. {@code resolveCommit} then
   * reports the true outcome, which {@code saved} chooses.
   */
  public void injectUnknownOutcome(boolean saved) {
    faults.addFault(
        saved ? FaultInjector.Fault.UNKNOWN_AND_SAVED : FaultInjector.Fault.UNKNOWN_AND_NOT_SAVED);
  }

  /** Closes every connection. Clients reconnect by themselves. */
  public void disconnectClients() {
    faults.disconnectClients();
  }

  /** While unreachable, the server has no connections and closes new ones. */
  public void setReachable(boolean reachable) {
    faults.setRefusingConnections(!reachable);
    if (!reachable) {
      disconnectClients();
    }
  }

  /** While set, the server sees no free disk space. It refuses commits within a second or two. */
  public void setDiskFull(boolean full) {
    faults.setDiskFull(full);
  }

  /**
   * Moves the server's wall clock, from which it takes TIDs, to the real time plus {@code offset}.
   */
  public void setClockOffset(Duration offset) {
    faults.setClockOffset(offset);
  }

  /** Stops the server cleanly and starts it again, with the same data and address. */
  public synchronized void restart() {
    server.close();
    try {
      server = startServer(config, faults);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Stops the server.
   *
   * @throws IllegalStateException if the server had failed
   */
  @Override
  public synchronized void close() {
    CompletableFuture<Throwable> failure = server.getFailure();
    boolean failed = failure.isDone();
    server.close();
    if (temporaryDirectory != null) {
      FileTrees.deleteTree(temporaryDirectory);
    }
    if (failed) {
      throw new IllegalStateException("The embedded server failed", failure.join());
    }
  }

  private static TidemarkServer startServer(ServerConfig config, FaultInjector faults)
      throws IOException {
    TidemarkServer server = TidemarkServer.start(config, faults);
    long startNanos = System.nanoTime();
    while (!server.isServing()) {
      if (server.getFailure().isDone()
          || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        server.close();
        throw new IllegalStateException(
            "The embedded server does not serve",
            server.getFailure().isDone() ? server.getFailure().join() : null);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
    return server;
  }
}
