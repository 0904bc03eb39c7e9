package dev.tidemark.cli;

import dev.tidemark.agent.Agent;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.Cluster;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.QueuedOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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

  @Override
  public Integer call() throws IOException {
    var _ = QueuedOutput.wrapStandardError();
    CompletableFuture<Boolean> clientClosed = new CompletableFuture<>();
    try (TidemarkClient client =
            Cluster.configureClient(connection)
                .name("agent " + socket)
                .cacheDirectory(cacheDirectory)
                .cacheSizeBytes(cacheSizeBytes)
                .connect();
        Agent agent = new Agent(client, socket)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAgent(agent, clientClosed)));
      output.printResult(new Result(socket.toString()), () -> "Serving on " + socket);
      agent.serve();
    } finally {
      clientClosed.complete(true);
    }
    return ExitCode.SUCCESS.getCode();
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
