package dev.tidemark.operations.member;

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
    return "Server " + memberId + " is safe to stop.";
  }
}
