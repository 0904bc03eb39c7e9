package dev.tidemark.operations.member;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description = "Drain and remove a server, provided that the rest has a majority.")
final class RemoveCommand extends OnlineCommand {
  @Parameters(paramLabel = "ID", description = "The server to remove. It may be down.")
  private int memberId;

  @Override
  String execute(ClusterView view) throws InterruptedException {
    removeMember(view, memberId);
    return "Removed server " + memberId + ". Stop it and delete its data.";
  }
}
