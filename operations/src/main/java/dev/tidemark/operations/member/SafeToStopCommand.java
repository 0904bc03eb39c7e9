package dev.tidemark.operations.member;

import dev.tidemark.server.status.ServerStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "safe-to-stop",
    description =
        "Exit with 0 if a majority of the voters serves without this server, and with 3 if not.")
final class SafeToStopCommand extends OnlineCommand {
  @Parameters(paramLabel = "ID", description = "The server to check.")
  private int memberId;

  @Override
  String execute(ClusterView view) {
    view.checkSafeToStop(memberId);
    ServerStatus status = view.statuses().get(memberId);
    boolean hasOnlyCopy = status != null && status.hasOnlyCopyOfHistory(view.statuses().values());
    return "Server "
        + memberId
        + " is safe to stop."
        + (hasOnlyCopy ? " Keep its data: no other running member has the oldest history." : "");
  }
}
