package dev.tidemark.operations.member;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace",
    description = "Promote an added server once it has caught up, then remove a voter.")
final class ReplaceCommand extends OnlineCommand {
  @Parameters(paramLabel = "ID", description = "The voter to remove. It may be down.")
  private int oldId;

  @Option(
      names = "--with",
      required = true,
      paramLabel = "ID",
      description = "The server that takes its role.")
  private int newId;

  @Override
  String execute(ClusterView view) throws InterruptedException {
    if (oldId == newId || !view.getMember(oldId).voter()) {
      throw new CommandException(
          ExitCode.USAGE, "Server " + oldId + " must be a voter other than --with " + newId);
    }
    changeMembers(
        view, new MemberChange(view.getMember(newId).toVoter(), List.of(view.getMember(oldId))));
    return "Server "
        + newId
        + " has replaced server "
        + oldId
        + ". Delete the data of the latter, which must never start again.";
  }
}
