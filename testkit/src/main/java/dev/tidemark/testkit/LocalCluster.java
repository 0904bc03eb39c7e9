package dev.tidemark.testkit;

import dev.tidemark.base.Units;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.socket.SocketTransport;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine with one process per server, run from the current class path. Its files
 * are a {@link ClusterDirectory}. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  /** The two ports of a server. */
  public enum PortKind {
    CLIENT,
    PEER
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final LocalClusterBuilder options;
  private final Map<Integer, ServerProcess> servers = new ConcurrentHashMap<>();
  private final SocketTransport transport = new SocketTransport("tidemark-local-cluster", 1);

  LocalCluster(LocalClusterBuilder options) {
    this.options = options;
  }

  public static LocalClusterBuilder builder(Path directory) {
    return new LocalClusterBuilder(directory);
  }

  public ClusterDirectory getDirectory() {
    return options.directory;
  }

  /** Returns the indexes of the servers, which are also their member IDs. */
  public List<Integer> getServerIndexes() {
    try {
      return options.directory.listMemberIds();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public int getServerCount() {
    return getServerIndexes().size();
  }

  /** Returns the advertised client addresses, comma-separated, for a client builder. */
  public String getServers() {
    return getServerIndexes().stream().map(this::getClientAddress).collect(Collectors.joining(","));
  }

  /** Returns the advertised client address. */
  public String getClientAddress(int index) {
    return getConfig(index).getSelf().clientAddress();
  }

  public String getListenAddress(int index, PortKind kind) {
    return kind == PortKind.CLIENT
        ? getConfig(index).getListenAddress()
        : getConfig(index).getPeerListenAddress();
  }

  public ServerConfig getConfig(int index) {
    return getServer(index).readConfig();
  }

  public Path getDataDirectory(int index) {
    return getConfig(index).getDataDirectory();
  }

  public Path getLogFile(int index) {
    return getServer(index).getLogFile();
  }

  /** Returns the certificate directory for a client with {@code role}, or null without TLS. */
  public @Nullable Path getCertificates(Role role) {
    Path directory = options.directory.getCertificateDirectory(role);
    return Files.isDirectory(directory) ? directory : null;
  }

  /** Returns the server's process, or nothing while it is down. */
  public Optional<ProcessHandle> getProcess(int index) {
    return getServer(index).findProcess();
  }

  /** Starts the members that are down, and returns when all serve. Removed servers stay down. */
  public LocalCluster start() {
    runStep(new ClusterStartup(this)::startMembers);
    return this;
  }

  /** Starts a server unless it runs, without waiting for it. */
  public void startServer(int index) {
    runStep(getServer(index)::startIfDown);
  }

  /**
   * Waits until a server serves.
   *
   * @throws CommandException with the server's output, if it exits or two minutes pass
   */
  public void awaitServing(int index) {
    long startNanos = System.nanoTime();
    runStep(
        () -> {
          while (findStatus(index).filter(ServerStatus::serving).isEmpty()) {
            if (getProcess(index).isEmpty()) {
              throw getServer(index).createStartFailure("has exited");
            }
            awaitNextPoll(index, startNanos);
          }
        });
  }

  /** Stops a server with SIGTERM, or after 30 s with SIGKILL, and waits for its exit. */
  public void stopServer(int index) {
    stopServers(List.of(index));
  }

  public void stop() {
    stopServers(getServerIndexes());
  }

  /** Stops a server with SIGKILL, and waits for its exit. */
  public void killServer(int index) {
    getProcess(index).ifPresent(ProcessHandle::destroyForcibly);
    runStep(
        () -> {
          if (!awaitExit(index)) {
            throw new CommandException(
                ExitCode.FAILURE, "Server " + index + " has not exited after SIGKILL");
          }
        });
  }

  public void pauseServer(int index) {
    runStep(() -> getServer(index).sendSignal("STOP"));
  }

  public void resumeServer(int index) {
    runStep(() -> getServer(index).sendSignal("CONT"));
  }

  /**
   * Opens a control connection to a server's listen address, with that server's own certificate.
   */
  public ControlClient connect(int index, Duration timeout) {
    ServerConfig config = getConfig(index);
    Connector connector =
        transport.createConnector(
            ConnectionOptions.loadCredentials(config.findCertificateDirectory().orElse(null)));
    return ControlClient.connect(
        connector, transport.createScheduler(), config.getListenAddress(), null, timeout);
  }

  /** Returns a server's status, or nothing if it does not answer within two seconds. */
  public Optional<ServerStatus> findStatus(int index) {
    if (getProcess(index).isEmpty()) {
      return Optional.empty();
    }
    try (ControlClient client = connect(index, STATUS_TIMEOUT)) {
      // Another cluster's server may hold the port.
      UUID databaseId = getConfig(index).get(Settings.DATABASE_ID);
      return Optional.of(ServerStatus.fetch(client))
          .filter(status -> status.databaseId().equals(databaseId));
    } catch (ControlException _) {
      return Optional.empty();
    }
  }

  /** Returns the index of the primary, or nothing during an election. */
  public OptionalInt findPrimary() {
    return getServerIndexes().stream()
        .flatMap(index -> findStatus(index).stream())
        .filter(ServerStatus::primary)
        .sorted(Comparator.comparingLong(ServerStatus::term).reversed())
        .mapToInt(ServerStatus::memberId)
        .findFirst();
  }

  /** Kills the servers unless they are detached. Keeps the directory. */
  @Override
  public void close() {
    try (transport) {
      if (!options.detached) {
        servers.keySet().forEach(this::killServer);
      }
    }
  }

  ServerProcess getServer(int index) {
    return servers.computeIfAbsent(
        index,
        _ -> {
          try {
            return new ServerProcess(index, options);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  /** Fails with the output of server {@code index} once a start has exceeded its timeout. */
  void awaitNextPoll(int index, long startNanos) throws IOException, InterruptedException {
    if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
      throw getServer(index)
          .createStartFailure("does not serve after " + Units.formatDuration(START_TIMEOUT));
    }
    Thread.sleep(POLL_INTERVAL);
  }

  private void stopServers(List<Integer> indexes) {
    for (int index : indexes) {
      getProcess(index).ifPresent(ProcessHandle::destroy);
      resumeServer(index);
    }
    for (int index : indexes) {
      runStep(
          () -> {
            if (!awaitExit(index)) {
              killServer(index);
            }
          });
    }
  }

  private boolean awaitExit(int index) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (getProcess(index).isPresent()) {
      if (System.nanoTime() - startNanos > STOP_TIMEOUT.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    getServer(index).deletePidFile();
    return true;
  }

  private static void runStep(Step step) {
    try {
      step.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new CommandException(
          ExitCode.FAILURE, "Interrupted while waiting for a server", interrupted);
    }
  }
}
