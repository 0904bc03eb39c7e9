package dev.tidemark.operations.member;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.node.DataDirectory;
import dev.tidemark.server.node.ServerStatus;
import dev.tidemark.storage.FileChangeLog;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "recover",
    description =
        "After the permanent loss of a majority, or damage to the log of a single server, make a stopped server the only member. May lose saved commits.")
final class RecoverCommand extends OfflineCommand {
  @Override
  String describeRisk() {
    return "Saved commits that this server had not received are lost, and clients that saw them fail with"
        + " HistoryDivergedException. If the other servers ever start again with their data, they form a second cluster.";
  }

  @Override
  boolean isBlockedBy(ServerStatus peer) {
    return true;
  }

  @Override
  String execute(
      ServerConfig config, DataDirectory directory, LogSettings log, LogPosition checkpoint)
      throws IOException {
    // They may belong to entries that a damaged log has lost. The replay adds the others again.
    FileChangeLog.discardUnsyncedRecords(directory.getState().getChangesDirectory());
    Member self = config.getSelf();
    MicroRaftLog.forceMembers(
        log,
        checkpoint,
        List.of(new Member(self.id(), self.clientAddress(), self.peerAddress(), true)));
    return "Server "
        + self.id()
        + " is now the only member. To read diverged commits, start it and keep all other data."
        + " If a majority was lost, delete the data of all other servers, start this one,"
        + " and add voters with 'tidemark member add' and 'tidemark member promote'.";
  }
}
