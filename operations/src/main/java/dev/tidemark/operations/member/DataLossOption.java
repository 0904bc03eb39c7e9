package dev.tidemark.operations.member;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.node.DataDirectory;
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
      long lastTid =
          directory.getState().readCheckpoint(config.get(Settings.DATABASE_ID)).getLastTid();
      throw new CommandException(
          ExitCode.USAGE,
          "%s%nThis server's checkpoint is at TID %s, and its log may hold more. Nothing was changed; to proceed, add --accept-data-loss."
              .formatted(risk, lastTid));
    }
  }
}
