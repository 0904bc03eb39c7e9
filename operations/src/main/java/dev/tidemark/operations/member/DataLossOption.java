package dev.tidemark.operations.member;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.HistoryEnd;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The mixin for commands that override a safety rule, and so may lose saved commits. */
final class DataLossOption {
  @Option(
      names = "--accept-data-loss",
      description = "Proceed. Without it, the command only states the risk.")
  private boolean accepted;

  /** Refuses with the description {@code risk}, unless the operator has accepted it. */
  void checkAccepted(String risk, ServerConfig config, DataDirectory directory) throws IOException {
    if (!accepted) {
      HistoryEnd end = HistoryEnd.readFrom(config, directory);
      throw new CommandException(
          ExitCode.USAGE,
          "%s%nThis server's data ends at term %s, index %s and TID %s. Nothing was changed; to proceed, add --accept-data-loss."
              .formatted(risk, end.position().term(), end.position().index(), end.tid()));
    }
  }
}
