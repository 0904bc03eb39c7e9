package dev.tidemark.cli;

import dev.tidemark.agent.Agent;
import dev.tidemark.agent.BlobCache;
import dev.tidemark.agent.WorkerAccess;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.server.admin.HistoryCommands;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.QueuedOutput;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs an {@link Agent} in the foreground. */
@Command(
    name = "agent",
    description = "Share one client and its disk cache with local processes through a Unix socket.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class AgentCommand implements Callable<Integer> {
  record Result(String socket) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(
      names = "--socket",
      required = true,
      paramLabel = "PATH",
      description = "The socket to create.")
  private Path socket;

  @Option(
      names = "--cache-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to keep the disk cache.")
  private Path cacheDirectory;

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      defaultValue = "4GiB",
      converter = Commands.SizeConverter.class,
      description = "The capacity of the cache. Default: 4GiB.")
  private long cacheSizeBytes;

  @Option(
      names = "--socket-group",
      paramLabel = "GROUP",
      description = "The group whose members may use the socket. Default: only this user may.")
  private @Nullable String groupName;

  @Option(
      names = "--blob-directory",
      paramLabel = "DIRECTORY",
      description =
          "Where workers find the files of blobs. Default: blobs-USER in the cache directory.")
  private @Nullable Path blobDirectory;

  @Option(
      names = "--blob-cache-size",
      paramLabel = "SIZE",
      defaultValue = "4GiB",
      converter = Commands.SizeConverter.class,
      description = "The capacity of the blob directory. Default: 4GiB.")
  private long blobCacheSizeBytes;

  @Option(
      names = "--shared-memory-size",
      paramLabel = "SIZE",
      defaultValue = "256MiB",
      converter = Commands.SizeConverter.class,
      description =
          "The size of the file beside the socket from which workers read recently loaded records."
              + " Default: 256MiB.")
  private long sharedMemoryBytes;

  @Override
  public Integer call() throws IOException {
    WorkerAccess access = new WorkerAccess(groupName == null ? null : findGroup(groupName));
    var _ = QueuedOutput.wrapStandardError();
    // The client would create the cache directory's parents without access for the group.
    BlobCache blobCache = openBlobCache(access);
    CompletableFuture<Boolean> clientClosed = new CompletableFuture<>();
    try (TidemarkClient client =
            Cluster.configureClient(connection)
                .name("agent " + socket)
                .cacheDirectory(cacheDirectory)
                .cacheSizeBytes(cacheSizeBytes)
                .connect();
        Agent agent =
            new Agent(
                client,
                age -> findTidBefore(client, age),
                socket,
                access,
                blobCache,
                sharedMemoryBytes)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAgent(agent, clientClosed)));
      output.printResult(new Result(socket.toString()), () -> "Serving on " + socket);
      agent.serve();
    } finally {
      clientClosed.complete(true);
    }
    return ExitCode.SUCCESS.getCode();
  }

  /**
   * Asks the server of {@code client}, which may have joined the cluster after the agent's start.
   */
  private OptionalLong findTidBefore(TidemarkClient client, Duration age) {
    client.beginLatest().close();
    String address = client.getStatistics().serverAddress();
    if (address.isEmpty()) {
      throw new UnavailableException("The agent has lost the connection to its server");
    }
    try (ControlClient server =
        connection.connect(address, client.getClusterIdentity().clusterId())) {
      return HistoryCommands.findTidBefore(server, client.getLastTid(), age);
    } catch (ControlException e) {
      throw new UnavailableException(
          "No server tells the cluster's running time: " + e.getMessage());
    }
  }

  private static GroupPrincipal findGroup(String name) throws IOException {
    try {
      return FileSystems.getDefault()
          .getUserPrincipalLookupService()
          .lookupPrincipalByGroupName(name);
    } catch (UserPrincipalNotFoundException _) {
      throw new CommandException(ExitCode.USAGE, "--socket-group: there is no group " + name);
    }
  }

  private BlobCache openBlobCache(WorkerAccess access) throws IOException {
    InstantSource clock = InstantSource.system();
    return blobDirectory == null
        ? BlobCache.openInCacheDirectory(cacheDirectory, blobCacheSizeBytes, access, clock)
        : BlobCache.open(blobDirectory, blobCacheSizeBytes, access, clock);
  }

  /** Ends {@code serve}, and delays the exit until the client has checkpointed its cache. */
  private static void stopAgent(Agent agent, CompletableFuture<Boolean> clientClosed) {
    try {
      agent.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      clientClosed.join();
    }
  }
}
