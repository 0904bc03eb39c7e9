package dev.tidemark.operations.member;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "promote", description = "Make a read replica a voter, once it has caught up.")
final class PromoteCommand extends OnlineCommand {
  @Parameters(paramLabel = "ID", description = "The read replica.")
  private int memberId;

  @Override
  String execute(ClusterView view) throws InterruptedException {
    changeMembers(view, new MemberChange(view.getMember(memberId).toVoter(), List.of()));
    return "Server " + memberId + " is a voter.";
  }
}
