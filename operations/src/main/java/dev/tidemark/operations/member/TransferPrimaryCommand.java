package dev.tidemark.operations.member;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.node.MemberRequests;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "transfer-primary", description = "Make a voter the primary.")
final class TransferPrimaryCommand extends OnlineCommand {
  @Parameters(paramLabel = "ID", description = "The new primary.")
  private int memberId;

  @Override
  String execute(ClusterView view) throws InterruptedException {
    if (!view.getMember(memberId).voter()) {
      throw new CommandException(
          ExitCode.USAGE, "Server " + memberId + " is a read replica; promote it first");
    }
    if (!view.isServing(memberId)) {
      throw new CommandException(ExitCode.UNAVAILABLE, "Server " + memberId + " is not serving");
    }
    int primaryId = view.primary().memberId();
    if (primaryId != memberId) {
      sendRequest(
          view.getMember(primaryId),
          MemberRequests.TRANSFER_COMMAND,
          new MemberRequests.Transfer(memberId));
      waitUntil(
          "server " + memberId + " is the primary",
          next -> {
            int currentId = next.primary().memberId();
            if (currentId != memberId) {
              repeatRequest(
                  next.getMember(currentId),
                  MemberRequests.TRANSFER_COMMAND,
                  new MemberRequests.Transfer(memberId));
            }
            return currentId == memberId;
          });
    }
    return "Server " + memberId + " is the primary.";
  }
}
