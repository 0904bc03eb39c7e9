package dev.tidemark.cli;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Text;
import dev.tidemark.server.session.ClientStatus;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Groups the commands that act on connected clients. */
@Command(
    name = "client",
    description = "Act on the clients that status lists.",
    subcommands = ClientCommand.Disconnect.class)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ClientCommand {
  @Command(
      name = "disconnect",
      description =
          "End a client's open snapshots and its connection. It reconnects with its cache.")
  static final class Disconnect implements Callable<Integer> {
    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Parameters(paramLabel = "CLIENT", description = "A name or an address, as status shows it.")
    private String nameOrAddress;

    @Override
    public Integer call() {
      List<ClientStatus> clients = new ArrayList<>();
      for (String server : listServers()) {
        try (ControlClient control = connection.connect(server)) {
          byte[] reply =
              control.runCommand(
                  ServerStatus.DISCONNECT_COMMAND, nameOrAddress.getBytes(StandardCharsets.UTF_8));
          clients.addAll(List.of(Json.decode(reply, ClientStatus[].class)));
        }
      }
      if (clients.isEmpty()) {
        throw new CommandException(
            ExitCode.FAILURE,
            "No connected client has the name or address '%s'. List them with 'tidemark status --all-clients'"
                .formatted(nameOrAddress));
      }
      output.printResult(
          clients,
          () -> clients.stream().map(Disconnect::formatClient).collect(Collectors.joining("\n")));
      return ExitCode.SUCCESS.getCode();
    }

    /**
     * Returns the servers that have the client now, so that it is not disconnected again from the
     * one to which it moves. If status lists none, every server is asked, and may refuse the role.
     */
    private List<String> listServers() {
      ClusterStatus status = ClusterStatus.fetch(connection);
      List<String> servers =
          status.clients().stream()
              .filter(
                  client ->
                      nameOrAddress.equals(client.name()) || nameOrAddress.equals(client.address()))
              .map(ClusterStatus.Client::server)
              .distinct()
              .toList();
      return servers.isEmpty()
          ? status.servers().stream()
              .filter(server -> server.status() != null)
              .map(ClusterStatus.Server::address)
              .toList()
          : servers;
    }

    private static String formatClient(ClientStatus client) {
      return "Disconnected %s at %s; its oldest snapshot was %s"
          .formatted(Text.escape(client.name()), client.address(), client.oldestSnapshotTid());
    }
  }
}
