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
    MemberRequests.Transfer transfer = new MemberRequests.Transfer(memberId);
    requestFromPrimary(view, MemberRequests.TRANSFER_COMMAND, transfer, this::isPrimary);
    waitUntil(
        "server " + memberId + " is the primary",
        next -> {
          if (!isPrimary(next)) {
            repeatRequest(
                next.getMember(next.primary().memberId()),
                MemberRequests.TRANSFER_COMMAND,
                transfer);
          }
          return isPrimary(next);
        });
    return "Server " + memberId + " is the primary.";
  }

  private boolean isPrimary(ClusterView view) {
    return view.primary().memberId() == memberId;
  }
}
