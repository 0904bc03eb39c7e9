package dev.tidemark.server.directory;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.EntryCodec;
import dev.tidemark.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The last command that a recovery would keep of a stopped server. As in an election, the highest
 * position has every saved commit of the others. The highest TID need not: a deposed primary may
 * have assigned it.
 */
public record HistoryEnd(LogPosition position, long tid) {
  /** Reads the checkpoint and the intact entries after it. */
  public static HistoryEnd readFrom(ServerConfig config, DataDirectory directory)
      throws IOException {
    directory.checkNoInterruptedRecovery();
    if (!Files.isDirectory(directory.getLogDirectory())) {
      return readCheckpoint(config, directory);
    }
    try (OfflineLog log = directory.openOfflineLog(config)) {
      AtomicReference<HistoryEnd> end = new AtomicReference<>(readCheckpoint(config, directory));
      log.replayCommands(
          (position, entry) -> end.updateAndGet(last -> last.appendEntry(position, entry)));
      return end.get();
    }
  }

  private static HistoryEnd readCheckpoint(ServerConfig config, DataDirectory directory)
      throws IOException {
    ReplicatedState state = directory.getState().readCheckpoint(config.get(Settings.DATABASE_ID));
    return new HistoryEnd(state.getPosition(), state.getLastTid());
  }

  private HistoryEnd appendEntry(LogPosition entryPosition, byte[] entry) {
    long lastTid = tid;
    for (Command command : EntryCodec.decode(entry).commands()) {
      lastTid =
          switch (command) {
            case Command.StartEpoch epoch -> Math.max(epoch.minimumTid(), lastTid + 1);
            case Command.StartCluster start -> start.startTid();
            case Command.Commit commit -> commit.tid();
            case Command.CommitStaged commit -> commit.tid();
            default -> lastTid;
          };
    }
    return new HistoryEnd(entryPosition, lastTid);
  }
}
