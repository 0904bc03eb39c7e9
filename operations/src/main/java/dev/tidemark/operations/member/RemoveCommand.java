package dev.tidemark.operations.member;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description =
        "Drain and remove servers, provided that at least three voters stay and all serve.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class RemoveCommand extends OnlineCommand {
  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      description = "The servers to remove. They may be down.")
  private List<Integer> memberIds;

  @Override
  String execute(ClusterView view) throws InterruptedException {
    changeMembers(view, new MemberChange(null, memberIds.stream().map(view::getMember).toList()));
    return "Removed server %s. Delete the data; a removed server must never start again."
        .formatted(String.join(", ", memberIds.stream().map(Object::toString).toList()));
  }
}
