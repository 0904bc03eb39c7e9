package dev.tidemark.operations.member;

import dev.tidemark.server.node.MemberRequests;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = "Move a server's clients and primary role to the others, if it is safe to stop.")
final class DrainCommand extends OnlineCommand {
  @Parameters(paramLabel = "ID", description = "The server to drain.")
  private int memberId;

  @Option(names = "--undo", description = "Take clients again. A restart does the same.")
  private boolean undo;

  @Override
  String execute(ClusterView view) throws InterruptedException {
    if (undo) {
      sendRequest(
          view.getMember(memberId), MemberRequests.DRAIN_COMMAND, new MemberRequests.Drain(false));
      return "Server " + memberId + " takes clients again.";
    }
    view.checkSafeToStop(memberId);
    drainMember(view.getMember(memberId));
    return "Server " + memberId + " is drained and safe to stop.";
  }
}
