package dev.tidemark.server.directory;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Table;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.transport.ServerList;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a cluster's directories. */
@Command(
    name = "init",
    description = "Create the configuration, data directories and certificates of a new cluster.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class InitCommand implements Callable<Integer> {
  record Result(UUID databaseId, List<String> servers, List<String> configFiles, boolean tls) {}

  @Mixin private OutputOptions output;
  @Mixin private NewClusterOptions cluster;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to create server-0, server-1 and so on.")
  private Path directory;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory layout = new ClusterDirectory(directory);
    List<ServerConfig> configs = cluster.initialize(layout, UUID.randomUUID());
    Result result =
        new Result(
            configs.getFirst().get(Settings.DATABASE_ID),
            configs.stream().map(config -> config.getSelf().clientAddress()).toList(),
            configs.stream()
                .map(config -> layout.getConfigFile(config.getSelf().id()).toString())
                .toList(),
            configs.getFirst().findCertificateDirectory().isPresent());
    output.printResult(result, () -> formatResult(result, layout));
    return ExitCode.SUCCESS.getCode();
  }

  private static String formatResult(Result result, ClusterDirectory layout) {
    Table table = new Table("ADDRESS", "START WITH");
    for (int index = 0; index < result.servers().size(); index++) {
      table.addRow(
          result.servers().get(index),
          "tidemark server --config " + result.configFiles().get(index));
    }
    String certificates =
        "\nCertificates for clients are in "
            + layout.getCertificateDirectory(Role.WRITE).getParent()
            + ".";
    return "Created the database "
        + result.databaseId()
        + ".\n"
        + table
        + (result.tls()
            ? certificates
            : "\nClients connect to "
                + new ServerList(result.databaseId(), result.servers()).formatText());
  }
}
