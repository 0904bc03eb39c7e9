package dev.tidemark.operations.member;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "promote", description = "Make a read replica a voter, once it has caught up.")
final class PromoteCommand extends OnlineCommand {
  @Parameters(paramLabel = "ID", description = "The read replica.")
  private int memberId;

  @Override
  String execute(ClusterView view) throws InterruptedException {
    promoteMember(view, memberId);
    return "Server " + memberId + " is a voter.";
  }
}
