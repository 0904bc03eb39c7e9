package dev.tidemark.cli;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.DirectoryLock;
import dev.tidemark.server.directory.NewClusterOptions;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalClusterBuilder;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts and stops a {@link LocalCluster} whose servers outlive the command. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, one background process per server.",
    subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class ClusterCommand {
  private ClusterCommand() {}

  @Command(
      name = "start",
      description =
          "Create the cluster if needed, start the servers that are down and wait until all serve.")
  static final class Start implements Callable<Integer> {
    private static final int DEFAULT_SERVER_COUNT = 3;
    private static final int DEFAULT_PORT = 7400;
    private static final int MAX_FIRST_PORT = 65_530;

    record StartResult(
        String directory, String servers, List<Long> processIds, @Nullable String certificates) {}

    @Mixin private OutputOptions output;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The cluster's directory.")
    private Path directory;

    @Option(
        names = "--servers",
        paramLabel = "COUNT",
        description = "Servers of a new cluster: 1, 3, 4 or 5. Default: 3.")
    private @Nullable Integer serverCount;

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description =
            "Client port of a new cluster's server 0; the others follow it. Default: 7400.")
    private @Nullable Integer firstPort;

    @Option(
        names = "--tls",
        description = "Issue certificates for a new cluster, and require them.")
    private boolean tls;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description =
            "Set a configuration key: permanently for a new cluster, else for the servers started now. Repeatable.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
        names = "--jvm-option",
        paramLabel = "OPTION",
        description =
            "Pass an option to the servers' JVMs, after those of TIDEMARK_JAVA_OPTIONS, as in --jvm-option=-Xmx4g. Repeatable.")
    private List<String> jvmOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      LocalClusterBuilder builder = createBuilder();
      PrivateFiles.createDirectoryIfMissing(directory);
      // Two simultaneous starts would otherwise both launch a server and overwrite its pid file.
      try (DirectoryLock _ = DirectoryLock.acquire(directory);
          LocalCluster cluster = builder.create()) {
        checkFlagsMatch(cluster);
        startOrRollBack(cluster);
        List<Integer> runningIndexes =
            cluster.getServerIndexes().stream()
                .filter(index -> cluster.getProcess(index).isPresent())
                .toList();
        StartResult result =
            new StartResult(
                cluster.getDirectory().path().toString(),
                runningIndexes.stream()
                    .map(cluster::getClientAddress)
                    .collect(Collectors.joining(",")),
                runningIndexes.stream()
                    .flatMap(index -> cluster.getProcess(index).stream())
                    .map(ProcessHandle::pid)
                    .toList(),
                Objects.toString(cluster.getCertificates(Role.ADMIN), null));
        output.printResult(
            result,
            () ->
                "Serving on "
                    + result.servers()
                    + (result.certificates() == null
                        ? ""
                        : "\nUse --certificates " + result.certificates()));
      }
      return ExitCode.SUCCESS.getCode();
    }

    private LocalClusterBuilder createBuilder() throws IOException {
      int port = Objects.requireNonNullElse(firstPort, DEFAULT_PORT);
      int count = Objects.requireNonNullElse(serverCount, DEFAULT_SERVER_COUNT);
      if (port < 1 || port > MAX_FIRST_PORT) {
        throw new CommandException(
            ExitCode.USAGE, "--port: expected 1 to " + MAX_FIRST_PORT + ", not " + port);
      }
      ClusterDirectory layout = new ClusterDirectory(directory);
      layout.checkNoUnfinishedRestore();
      if (layout.listMemberIds().isEmpty()) {
        NewClusterOptions.checkVoterCount(count);
      }
      LocalClusterBuilder builder =
          LocalCluster.builder(directory)
              .serverCount(count)
              .firstPort(port)
              .tls(tls)
              .jvmOptions(_ -> listJvmOptions())
              .detached(true);
      settings.forEach(builder::setting);
      return builder;
    }

    private List<String> listJvmOptions() {
      String variable = System.getenv().getOrDefault("TIDEMARK_JAVA_OPTIONS", "");
      return Stream.concat(
              Pattern.compile("\\s+").splitAsStream(variable).filter(option -> !option.isEmpty()),
              jvmOptions.stream())
          .toList();
    }

    /** Refuses flags that an existing cluster would silently ignore. */
    private void checkFlagsMatch(LocalCluster cluster) {
      int firstIndex = cluster.getServerIndexes().getFirst();
      int actualPort = Addresses.parse(cluster.getClientAddress(firstIndex)).getPort() - firstIndex;
      if ((serverCount != null && serverCount != cluster.getServerCount())
          || (firstPort != null && firstPort != actualPort)
          || (tls && cluster.getCertificates(Role.ADMIN) == null)) {
        throw new CommandException(
            ExitCode.USAGE,
            directory
                + " already holds a cluster on "
                + cluster.getServers()
                + "; --servers, --port and --tls cannot change it");
      }
    }

    /** A failed start leaves running only the servers that ran before it. */
    private static void startOrRollBack(LocalCluster cluster) {
      List<Integer> stoppedIndexes =
          cluster.getServerIndexes().stream()
              .filter(index -> cluster.getProcess(index).isEmpty())
              .toList();
      try {
        cluster.start();
      } catch (CommandException failure) {
        stoppedIndexes.forEach(cluster::stopServer);
        throw failure;
      }
    }
  }

  @Command(
      name = "stop",
      description = "Stop the servers and wait for their exit. The data is kept.")
  static final class Stop implements Callable<Integer> {
    record StopResult(List<Integer> stoppedServers) {}

    @Mixin private OutputOptions output;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The cluster's directory.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
      if (new ClusterDirectory(directory).listMemberIds().isEmpty()) {
        throw new CommandException(ExitCode.USAGE, directory + " holds no cluster");
      }
      try (LocalCluster cluster = LocalCluster.builder(directory).detached(true).create()) {
        StopResult result =
            new StopResult(
                cluster.getServerIndexes().stream()
                    .filter(index -> cluster.getProcess(index).isPresent())
                    .toList());
        cluster.stop();
        output.printResult(
            result,
            () ->
                "Stopped "
                    + result.stoppedServers().size()
                    + " of "
                    + cluster.getServerCount()
                    + " servers");
      }
      return ExitCode.SUCCESS.getCode();
    }
  }
}
