package dev.tidemark.server.state;

import java.util.List;

/**
 * The commands of one log entry.
 *
 * @param term the term of the primary that validated the commands
 * @param sequence counts that primary's entries from 0
 */
public record Entry(long term, long sequence, List<Command> commands) {
  /** Returns whether it has a commit or a part of one. */
  public boolean hasCommit() {
    for (Command command : commands) {
      if (command instanceof Command.Commit || command instanceof Command.Stage) {
        return true;
      }
    }
    return false;
  }
}
